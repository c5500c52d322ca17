# Bug 672: a recovery from a copy that ended with a recovery entry lowered the revision

- **Found by** a model tester, in an attempt at the rest of bug 104.
- **Symptom.** The revision fell by 10^10, and a resumed watch silently missed writes.
- **Cause.** An entry that directly followed a recovery entry was taken for a repeated election, and skipped few revisions. A lost recovery had skipped more.
- **Fix.** That attempt is undone: every recovery entry skips at least 10^10 revisions.
- **Test.** None of its own, because the code is gone.
