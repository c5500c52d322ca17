# Bug 2547: in cluster version 3, each failed leader repeated the wait for absent members (fixed)

- **Found by** a model, with simulator seeds 1799720004935, 1799720011590 and 1799720015261 at 9b3620e6. It was not tried on real processes. No safety check failed, and no release has the bug.
- **Symptom.** After a power loss, one member stayed unreachable, and a voter with stalled channels won the first election, after 5 s. It stepped down, and no other leader followed within the limit of 10 s.
- **Cause.** `awaitsVersionReports` counted its 5 s from the last contact with a leader, so every election waited again, also after `accept-unverified-disks`.
- **Failed attempt.** No wait once the member has seen a leader without a commit. Only the first seed then passed. That leader may also have been elected without a wait, and the rule protects a starting member of 0.4.0.
- **Fix** (`getElapsedWait`). A member records its longest period without a leader, until an entry of a later leader is committed. The part of that period in which all absent members were already silent counts toward the 5 s.
  A member that was heard after it gets a whole wait, and so does every member after a restart of a needed voter ([bug 2441](bug-2441-second-outage-ends-the-version-wait.md)).
- **Cost.** A member that starts between 5 s and 10 s after a quorum no longer gets a second chance from a failed leader.
- **Tests.** `raft.TestWaitForStartingMembersDoesNotRepeatAfterALeaderWithoutACommit` and `sim.TestFailedLeaderInClusterVersion3IsReplacedWithoutASecondWait` fail without the fix.
  `raft.TestWaitForStartingMembersFollowsALeaderWithoutACommitThatHasNotWaited` fails if the whole period counts. The model has no cluster versions.
