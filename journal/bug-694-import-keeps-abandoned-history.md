# Bug 694: an import kept history that a recovery had abandoned

**Found by** a model tester.

**Symptom.** In cluster version 1, a member returned after a recovery had given up its writes and the cluster had overwritten the same keys.
It imported, became ready, and answered reads at old revisions with the abandoned values.

**Cause.** That version records no recovery entry, so the member saw no conflict once the leader had trimmed its log. The cutover's hash covers only
the latest versions, and the backfill starts above the member's old revision.

**Fix.**

- Below cluster version 3, a leader remembers the entries that skipped terms when it trims them, and sends them with the start of its log. The member then stops and keeps its files.
- A leader that has restarted or imported since, or runs an earlier release, may not know them. The member then imports. If the hash differs it stops as before. Otherwise it discards all keys and imports again.
  Stopping there would also stop every member that had merely been down, including one that the recovery needs for its first commit.
- The same mistake was in two more places, shown by unit tests only. An import that had received abandoned versions kept them when it resumed after a recovery, in every cluster version; it now discards them.
  A source with abandoned writes could serve a member with later state; it now refuses.

**Tests.** `raft.TestMemberWithLostWritesStopsAfterTrimInClusterVersion1` and `internal/snapshot/abandoned_versions_test.go`.

**Cost and limits.** No format changes. Below cluster version 3, the first import after a recovery transfers all data. Bugs 707 to 709 corrected this fix.

## A leader that has restarted or imported

In the second case above, the member did not keep the abandoned versions of keys that had been overwritten since. Below cluster version 3, each member now stores the committed entries that skipped terms
in the file `recoveries`, which earlier releases ignore, and an import takes them over from the leader (`raft/trimmed_recoveries.go`).

**Tests.** `raft.TestMemberWithLostWritesStopsUnderRestartedLeaderInClusterVersion1`, `raft.TestMemberWithLostWritesStopsUnderLeaderThatImportedInClusterVersion1`
and `faults.TestRestartedLeaderRemembersRecoveryInClusterVersion1`.

**What remains.** An earlier release forgets those entries when it trims its log. If it leads, or led the present leader's import, the member can still drop overwritten versions. It serves none of them.
No general fix exists: once that leader has compacted, its log and state are the same whether the member's last entries were kept or given up.
`raft.TestMemberWithLostWritesStopsUnderLeaderOfEarlierRelease` is the expected failure.

`model/` has counterexamples for a leader that forgets its committed recovery entries, or all but the latest. It has no files, and the simulator never wrote this one. It now does, and
`sim.TestRecoveryEntriesSurviveImportAndRestartInClusterVersion1` fails if a restart or an import forgets the entries.
