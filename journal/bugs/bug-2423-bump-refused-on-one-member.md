# Bug 2423: following the refusal of a bump on one member formed no cluster (fixed)

- **Found by** a model tester, in the fix of [bug 2312](bug-2312-bumps-double-the-lead.md). No release has it.
- **Symptom.** One member refused the usual bump and said to omit the flag, and the next accepted it seconds later. The members then exited, because they started from different data. Nothing was lost.
- **Cause.** The largest bump depends on the time of each restore, and the error did not say that all members need the same flags.
- **Fix.** The error and docs/backup.md say to omit the flag on every member. The answers can still differ, because the restores share no clock reading.
- **Test.** `backup.TestRepeatedBumpsDoNotDoubleTheLead` checks the error.
