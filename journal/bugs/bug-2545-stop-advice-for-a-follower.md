# Bug 2545: status asked to stop a healthy member that followed a new leader (fixed)

- **Found by** a model, with simulator seed 1799710036586 at 90fcdd94. It was not tried on real processes.
- **Symptom.** After `accept-unverified-disks`, the first leader could not commit, because a voter was restarting. Another was elected. The former then reported `stop_member`, and the simulated operator stopped a voter that the quorum needed.
- **Cause.** `blocksAcceptedDisks` used the responses to that member's last poll until the next commit.
- **Fix.** It is false while the member follows another. From the fourth leader without a commit, a separate rule can still give that advice.
- **Test.** `raft.TestFailedLeaderThatFollowsAnotherDoesNotAskToBeStopped` sets that state directly, and fails without the fix. The seed passes.
