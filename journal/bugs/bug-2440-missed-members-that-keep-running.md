# Bug 2440: a restored cluster that has left the reused URL keeps serving beside the old one (partly fixed)

- **Found by** a model tester of the fix of [bug 2410](bug-2410-restore-that-left-its-reused-url.md), who also proposed this fix. 0.5.0 has it too.
- **Symptom.** After a return to the old cluster, missed restored members that kept running acknowledged writes for 50 s (5 of 5 runs). A restart stopped them.
- **Cause.** They queried the backup's voters only while a listed initial member was unconnected.
- **Fix** (`detectOverride`). They also query once an initial member has moved or was removed.
- **Cost.** Such a member queries the backup's other peer URLs every second, until it has seen the source serve as a clone's does.
- **Test.** `backup.TestMissedRestoredMembersStopAfterReturnWithoutConflictFile`, running without that member.
- **Open.** Members that joined after the restore know no source, so they serve on once all restored members are replaced. `backup.TestMemberAddedAfterARestoreDoesNotServeBesideTheOldCluster` is the expected failure.
- **Left to try.** A member that joins takes over its peers' source. By reading, `IsRestoredAtListedURL`, `mayHaveLateEpoch` and `IsCloneOf` also forget an initial URL that was left.
