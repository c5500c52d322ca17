# Bug 2422: after a power loss, the cluster version rose past a starting replica of 0.4.0 (fixed)

- **Found by** a model tester, in the fix of [bug 2311](bug-2311-rollback-beside-starting-members.md). No release has it.
- **Symptom.** One voter booted 7 s before the other members. The version rose at once, and the replica that had held version 3 exited, in 4 of 4 runs. Five voters that booted 1.5 s apart after a rollback reused revisions.
- **Cause.** The wait of 5 s counted from the candidate's own start, so it had ended before a quorum existed.
- **Fix** (`awaitsVersionReports`). It counts from the candidate's first poll with a quorum since its start or its last contact with a leader.
  After `accept-unverified-disks` it counts as before. A second wait after that command broke the liveness limit in seed 208 of `sim.TestSeeds`.
- **Cost.** In cluster version 3 without a hold, an election without a verified majority waits the whole 5 s for a member that is down, however early the candidate started.
- **Limit.** The wait does not begin again if the quorum is lost before any leader is elected.
- **Test.** `raft.TestWaitForStartingMembersBeginsWithTheFirstQuorum`. The model has no cluster versions.
