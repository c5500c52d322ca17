# Bug 1590: a member exited as moved after two quick `member update` calls

- **Found by** a model tester, as a lead in the fix of [bug 1200](bug-1200-copied-directory.md).
- **Symptom.** The member exited with "another process runs it", although there was none.
- **Cause.** It answered its own query of the first new URL after the second update. That URL was no longer listed, so the response counted as another process's.
- **Fix.** The responses count only if the listed URLs are still the queried ones. Otherwise the next round decides, a second later.
- **Test.** `faults.TestMemberKeepsRunningAfterTwoQuickUpdates`.
