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
- **Remains.** An import still starts again if it had applied entries below cluster version 3, or if the first later chunk is from a term whose leader the importer has not heard.
  `snapshot.TestImportAfterOldClusterVersionKeepsKeysAcrossLosslessRecovery` is the expected failure for the first. The second is a case of `raft.TestRecoveryListProvesAncestry`.
- **Checks.** The tester's four triggers received 33 to 34 MB, in one run each. In the simulator, 16 of 633 imports discarded their keys before (200 seeds), and 1 of 1,215 afterwards (400 seeds).
  `model/abandoned_entries.go` checks the proof against every leader, and has a counterexample for a source of a later term. It does not model a full list.
- **Tests.** `snapshot.TestImportAcrossLosslessRecoveryDiscardsNoKeys`, `snapshot.TestRecoveryListKeepsNoImportedVersionThatRecoveryAbandoned`, `internal/consensus/raft/recovery_list_test.go` and `sim.TestImportAcrossPowerLossDiscardsNoKeys`.
