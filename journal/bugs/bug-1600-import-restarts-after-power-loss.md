# Bug 1600: after a power loss, a lagging voter discarded its keys and copied the whole store (fixed)

- **Found by** a model tester, with real processes. It was a regression of the fix of [bug 1223](bug-1223-replicas-after-rollback.md), and in no release.
- **Symptom.** A voter that had missed 30 MB received 225 MB, and was ready after 48 s instead of 9 s. The power loss could precede the import, interrupt it, or hit only the leader and the importer.
- **Cause.** Every election without a verified majority skips terms. An import with chunks from both sides of a skip discarded its keys at the cutover, whether or not that election had abandoned anything.
  Even a new import has such chunks, because its source applies the new leader's first entry only after the fence.
- **Fix.** Before the first later chunk, the receiver asks the leader's recovery entries whether the source's log has the imported entry (`raft.RecoveryList.ProvesAncestry`).
  If so, it logs an *ancestry* record, which advances the imported entry without marking the import. A restart replays that record, and needs no leader for it. Without a proof, the import discards its keys as before.
- **The proof** needs more than "not abandoned". A list says nothing about a later term, a full one omits entries, and one from before cluster version 3 may be incomplete.
  So either the source's entry is that leader's own and the list is complete, or listed recoveries border on both entries. [Bug 1700](bug-1700-import-across-reused-term.md) narrowed this.
- **Format.** The record is local to the importer's log. The replay of 0.5.0 skips it with a warning, and then restarts the import at its cutover, so it needs no cluster version. That was read in the code, not run.
- **Rejected.** Deciding at the cutover needs the earlier entry in the checkpoint, which is a format of the cluster version. Dropping the discard would leave only the stop on a conflict, which needs a complete list.
- **Second fix.** From cluster version 4 the import needs no such proof ([bug 1720](bug-1720-planned-reboot-restarts-import.md)). A member whose entries are from below cluster version 3 keeps them
  if the cutover's configuration has a recovery that follows them with no skip of terms between. No unrecorded recovery fits there, so that is the rule which applies without a power loss.
  The test is `snapshot.TestImportAfterOldClusterVersionDiscardsKeysOnlyAcrossUnrecordedRecovery`.
- **Remains.** Such a member still starts again if it has imported before, and no compaction has passed that cutover. Its checkpoint format has one field for that and for chunks across a recovery, so the safe reading is the second.
  `snapshot.TestSecondImportAfterOldClusterVersionKeepsKeysAcrossLosslessRecovery` is the expected failure.
- **Checks.** The tester's four triggers received 33 to 34 MB, in one run each. In the simulator, 16 of 633 imports discarded their keys before (200 seeds), and 1 of 1,215 afterwards (400 seeds).
  `model/abandoned_entries.go` checks the proof against every leader, and has a counterexample for a source of a later term. It does not model a full list.
- **Tests.** `snapshot.TestImportAcrossLosslessRecoveryDiscardsNoKeys`, `snapshot.TestRecoveryListKeepsNoImportedVersionThatRecoveryAbandoned`, `internal/consensus/raft/recovery_list_test.go` and `sim.TestImportAcrossPowerLossDiscardsNoKeys`.
