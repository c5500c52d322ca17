# Bug 2120: a rollback to volumes from before an upgrade reused revisions (fixed if all members allow version 4)

- **Found by** a model developer, who read the code behind a model tester's lead. One real member then showed it. By its code, 0.5.0 has it too.
- **Symptom.** The volumes returned to snapshots in cluster version 3, and the machines kept the new release. The cluster rose to version 5 at once, but continued from the snapshot's revision.
- **Cause.** Only a leader's first entry jumps, and that was still in version 3, in which a reboot skips no revision.
- **Fix** (`raiseVersionForJump`). If a leader without a verified majority has heard from every member ([bug 2311](bug-2311-rollback-beside-starting-members.md) added the wait), and all allow a higher version, its first entry is the rise, and so jumps.
- **Rejected.** A jump at the later rise would follow the first writes, which have then reused revisions.
- **Limit.** If a voter is absent for 5 s, or a member holds version 3 or runs 0.4.0, the entry must be one that 0.4.0 replays. That release skips revisions only by compacting all history, which a power loss must not do.
- **Left to try.** Rise without an absent voter, which then stops if it runs 0.4.0. Or jump again at the later rise, which shortens the wrong answer.
  `raft.TestUnverifiedElectionInClusterVersion3JumpsWithoutOneVoter` is the expected failure.
- **Tests.** `backup.TestRollbackToClusterVersion3WithoutHoldRaisesTheRevision` and `raft.TestUnverifiedElectionLeavesClusterVersion3AndJumpsIfAllMembersAllowIt`. The simulator's processes hold version 3 at random. The model has no cluster versions.
