# Bug 1860: after a rollback to a lower term, an importer waited for an abandoned commit index (fixed)

- **Found by** a model developer, with real processes, while repeating [bug 1700](bug-1700-import-across-reused-term.md).
- **Symptom.** The replica finished its import, and then stayed unready with "0 revisions behind; cannot catch up", until further writes took the log past the abandoned one's end.
- **Cause.** A member forgets the highest announced commit index only if the next leader has skipped terms. This leader's term was one above the abandoned one.
- **Fix.** At the end of an import, that index becomes what the current leader has announced. It costs nothing.
- **Rejected.** Forgetting it at every election: the detection of leaders that never commit needs it across terms.
- **Test.** `faults.TestImportAcrossRollbackToLowerTermHasVotersHistory`.
