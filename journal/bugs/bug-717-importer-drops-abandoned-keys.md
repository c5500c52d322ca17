# Bug 717: a resumed import drops keys that a recovery abandoned

**Found by** a model tester.

**Symptom.** A member had applied writes of new keys, and was importing when the others recovered without them. On its return it deleted those keys and became ready, instead of stopping and keeping them.

**Cause.** An importer compared its log with no recovery entry. A recovery in cluster version 3 compacts, so the source lists its keys, the importer drops the others, and the hash matches.

**Fix.** After a recovery, a leader sends each importer the start of its log and its recovery entries with every heartbeat. The importer makes the same comparison as any follower, and stops on a conflict.
Until that comparison has passed, it rejects chunks of cluster version 3 from after a recovery.

**Tests.** `raft.TestImporterWithLostWritesStops`, `raft.TestImporterWithoutLostWritesContinuesAfterRecovery` and `snapshot.TestImportAcrossRecoveryWaitsForLogComparison`.

**Cost and limits.** An import that resumes across a recovery waits until it hears a leader. No format changes, and an importer of an earlier release ignores the recovery entries.
Below cluster version 3 an importer does not wait, because an earlier release may lead. A recovery does not compact there.

## Writes that were only imported

A member that had abandoned writes only from the chunks of its unfinished import still dropped them. The comparison now includes the newest imported entry (`raft/abandoned_entry.go`), and a member without an applied entry waits for it too.
`raft.TestImporterWithOnlyImportedLostWritesStops` and `snapshot.TestResumedImportOfEmptyMemberWaitsForLogComparison` show it. Such a member now needs the operator, like any other with abandoned writes.
On processes, it became ready before this change and stops after it, in one run each.

`model/abandoned_entries.go` compares every entry that was ever committed with every leader after the command. Under a leader that has committed, exactly the abandoned entries stop an importer.
The simulator cannot reach that stop, because its oracle cannot give up a commit.
