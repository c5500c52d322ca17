# Bug 2421: a rollback to cluster version 3 reuses revisions if a voter of 0.5.0 wins the election (open)

- **Found by** a model tester, as a remainder of [bug 2120](bug-2120-rollback-to-version-3.md) and [bug 2311](bug-2311-rollback-beside-starting-members.md).
- **Symptom.** With one voter of 0.5.0 among five, 12 of 12 rollbacks reused revisions if it booted first, and none of 8 if it booted last.
- **Cause.** That voter allows version 4, so it holds nothing, but it neither waits for the other members nor rises in its first entry. Members that wait still grant its poll.
- **Left to try.** Withhold pre-votes from a candidate of an earlier release during that wait. No fix was attempted, for lack of time.
- **Test.** `backup.TestRollbackToClusterVersion3RaisesTheRevisionUnderALeaderOfTheLatestRelease` is the expected failure. It depends on the election, so a pass is no error.
