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

**Tests.** `raft.TestMemberWithLostWritesStopsAfterTrimInClusterVersion1` and `internal/storage/snapshot/abandoned_versions_test.go`.

**Cost and limits.** No format changes. Below cluster version 3, the first import after a recovery transfers all data. Bugs 707 to 709 corrected this fix.

## A leader that has restarted or imported

In the second case above, the member did not keep the abandoned versions of keys that had been overwritten since. Below cluster version 3, each member now stores the committed entries that skipped terms
in the file `recoveries`, which earlier releases ignore, and an import takes them over from the leader (`raft/trimmed_recoveries.go`).

**Tests.** `raft.TestMemberWithLostWritesStopsUnderRestartedLeaderInClusterVersion1`, `raft.TestMemberWithLostWritesStopsUnderLeaderThatImportedInClusterVersion1`
and `faults.TestRestartedLeaderRemembersRecoveryInClusterVersion1`.

`model/` has counterexamples for a leader that forgets its committed recovery entries, or all but the latest. It has no files, and the simulator never wrote this one. It now does, and
`sim.TestRecoveryEntriesSurviveImportAndRestartInClusterVersion1` fails if a restart or an import forgets the entries.

## A leader of an earlier release

An earlier release forgets those entries when it trims its log. If it led, or had led the present leader's import, the member still dropped overwritten versions.

**Fix.** A recovery that gave up any of a member's writes gave up its last one. Before it applies the first chunk, the member asks the source for the versions of that write's key, with requests that every release serves
(`snapshot/last_write.go`, `mvcc/transfer_comparison.go`). If the source retains the revision but not the write, the member stops with its data unchanged.

**Tests.** `internal/storage/snapshot/last_write_test.go`, in which 300 random histories also show that a kept write stops nobody. Beside two real members of 0.2.0, and of 04687cf, the returning member imported before the fix,
and now stops. A member that had merely been down still imports. Each case ran once.

**Cost.** A few more requests before such an import, and about 16 MiB at most. The bound matters because a restart repeats the comparison: one of the whole history would bring back bug 708.

**What remains.** The member still drops overwritten versions, and serves none of them, if the source has compacted that revision, refuses the history, exceeds the bound, or has the same write at the same revision.
No fix exists for the first case: that leader's log and state are then the same whether the member's last entries were kept or given up.
`snapshot.TestCompactedAbandonedWriteStopsMemberBeforeImport` and `raft.TestMemberWithLostWritesStopsUnderLeaderOfEarlierRelease` are the expected failures.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
