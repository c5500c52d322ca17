# Bug 2421: a rollback to cluster version 3 reuses revisions if a voter of 0.5.0 wins the election (partly fixed)

- **Found by** a model tester, as a remainder of [bug 2120](bug-2120-rollback-to-version-3.md) and [bug 2311](bug-2311-rollback-beside-starting-members.md).
- **Symptom.** With one voter of 0.5.0 among five, 12 of 12 rollbacks reused revisions if it booted first, and none of 8 if it booted last.
- **Cause.** That voter allows version 4, so it holds nothing, but it neither waits for the other members nor rises in its first entry. Members that wait still grant its poll.
- **Fix** (`delaysEarlierRelease`). In cluster version 3, a voter with an unverified disk rejects the poll of an earlier release, unless that has a longer log. It gives up 10 s after that voter's first campaign ([bug 2613](bug-2613-delay-ends-before-a-quorum.md)), in case no other member can win.
  The tester's three mixed cases then reused no revision in 12 rollbacks.
- **Cost.** If the upgraded voters cannot reach each other, the election after a power loss takes up to 10 s longer.
- **What remains.** The earlier release still wins if its log is the longest, if its voters are a quorum by themselves, or after those 10 s. No rule of this release affects the second case.
  In the first, no other member may lead, because only that log may have an acknowledged write. Rejecting it for good would turn a plain power loss into an outage until that voter is upgraded.
- **Left to try.** Reject it for good only if the host record shows a rollback ([bug 2120](bug-2120-rollback-to-version-3.md)), and name the upgrade in the status. That has not been built.
- **Tests.** `backup.TestRollbackToClusterVersion3RaisesTheRevisionUnderALeaderOfTheLatestRelease` failed before the fix. `raft.TestEarlierReleaseLosesUnverifiedElectionInClusterVersion3` and `TestEarlierReleaseWinsAfterATimeoutIfNoOtherVoterCan` have the rule,
  and `TestEarlierReleaseWithTheLongestLogLosesUnverifiedElectionInClusterVersion3` is the expected failure. A rejected poll is a lost message to the model. The simulator has one release.
