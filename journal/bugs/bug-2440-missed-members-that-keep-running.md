# Bug 2440: a restored cluster that has left the reused URL keeps serving beside the old one (fixed)

- **Found by** a model tester of the fix of [bug 2410](bug-2410-restore-that-left-its-reused-url.md), who also proposed this fix. 0.5.0 has it too.
- **Symptom.** After a return to the old cluster, missed restored members that kept running acknowledged writes for 50 s (5 of 5 runs). A restart stopped them.
- **Cause.** They queried the backup's voters only while a listed initial member was unconnected.
- **Fix** (`detectOverride`). They also query once an initial member has moved or was removed.
- **Cost.** Such a member queries the backup's other peer URLs every second, until it has seen the source serve as a clone's does.
- **Test.** `backup.TestMissedRestoredMembersStopAfterReturnWithoutConflictFile`, running without that member.
- **Second fix.** Members that joined after the restore knew no source. A response to a joining member now has the source, and that member records it.
  Every member that knows the source queries its other peer URLs each second, whatever its sessions are, which replaces the conditions above.
  `IsRestoredAtListedURL` and `IsCloneOf` now count an initial URL that was left. The former needs a disk generation of the backup for that, because any other cluster may use such a URL.
- **Tests.** `backup.TestMemberAddedAfterARestoreDoesNotServeBesideTheOldCluster` and `formation.TestHistoriesLeaveOneClusterAndNoDrillStopsProduction`.
- **Cost.** One query per second to each voter of the backup that the cluster does not list. A clone that has never found its source serving stops if the source adds a URL that the clone has left.
- **Not changed.** `mayHaveLateEpoch` still ignores a URL that was left. A later drill of the same file at that URL has the same inputs as an earlier restore with a fast clock.
- **Limits.** A member that joined while it or all its peers ran 0.5.0 has no source. A source that has replaced every disk of the backup is not recognized at a URL that was left. Both belong to [bug 681](bug-681-lost-machines-stop-restored-cluster.md).
