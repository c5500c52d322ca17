# Bug 2120: a rollback to volumes from before an upgrade reused revisions (partly fixed)

- **Found by** a model developer, who read the code behind a model tester's lead. One real member then showed it. By its code, 0.5.0 has it too.
- **Symptom.** The volumes returned to snapshots in cluster version 3, and the machines kept the new release. The cluster rose to version 5 at once, but continued from the snapshot's revision.
- **Cause.** Only a leader's first entry jumps, and that was still in version 3, in which a reboot skips no revision.
- **Fix** (`raiseVersionForJump`). If a leader without a verified majority has heard from every member ([bug 2311](bug-2311-rollback-beside-starting-members.md) added the wait), and all allow a higher version, its first entry is the rise, and so jumps.
- **Rejected.** A jump at the later rise would follow the first writes, which have then reused revisions.
- **Tests.** `backup.TestRollbackToClusterVersion3WithoutHoldRaisesTheRevision` and `raft.TestUnverifiedElectionLeavesClusterVersion3AndJumpsIfAllMembersAllowIt`. The simulator's processes hold version 3 at random. The model has no cluster versions.

## With an absent voter or a hold

The entry must then be one that 0.4.0 replays. That release skips revisions only by compacting all history, which a power loss must not do.

- **Second fix** (`findLostCommit`). The [host record](../host-record.md) has a commit index that the disk had synced, and follows each restart and change of the configuration. If the leader's log lacks that index, it is a copy, and its first entry compacts and skips as after an operator's recovery.
  If the recorded configuration has jumped, that is too little, so the leader must leave version 3. No entry is discarded. See also [bug 2610](bug-2610-handled-rollback-compacts-again.md).
- **Cost.** After a lost jump, four of five voters [wait for the fifth](bug-2611-rise-past-a-late-voter.md) or for `accept-unverified-disks`, as always from version 4. After that command, an absent voter whose release lacks the version stops until it is upgraded.
- **Tests.** `backup.TestRollbackThatStaysInClusterVersion3RaisesTheRevision` failed before it. `raft.TestUnverifiedElectionInClusterVersion3CompactsOnlyIfTheLogLacksARecordedCommit` and `TestUnverifiedElectionLeavesClusterVersion3WithoutOneVoterAfterALostJump` have the rules.
  On five real members, a lost jump and an absent voter gave revision 3 before the fix, and a higher one after it, in one run each. Neither the model nor the simulator has host records.

| Failed attempt | Result |
|---|---|
| Compact after every election without a verified majority | A plain reboot deleted the history of the directories of 0.2.0, 0.3.0 and 0.4.0 (`upgrade.TestReleasedDirectoriesOpenAfterReboot`). An importer with abandoned revisions never caught up. |
| Always rise without the absent voter | The higher version allows any number of copies, so four of five voters committed nothing after a plain power loss. A fifth voter of 0.4.0 could not have joined them. |

**What remains.** Revisions repeat if no record of the leader or [its voters](bug-2614-only-the-leaders-record.md) shows a loss: on an image of the whole machine, on a single member, or if no restart or change of members followed the snapshot.
They fall if a member holds version 3 and the lost history has jumped or has had a recovery.
On an image, the members have the inputs of a power loss, so a rule acts in both or in neither. The two entries that skip revisions are the failed attempts, and waiting is the outage of the second.
`backup.TestRollbackInAHeldClusterVersion3WithoutAHostRecordRaisesTheRevision` and `raft.TestUnverifiedElectionInClusterVersion3JumpsWithoutOneVoter` are the expected failures.

**Left to try.** Keep a record for single members, and renew it under load. Let a held member refuse to serve if its record shows a lost jump. Neither has been built.
