# Bug 104: a recovery reused revisions

- **Found by:** the model tester `leads`.
- **Symptom:** An open watch skipped later writes without an error.
- **Cause:** The store continued from the last surviving revision.
- **First fix:** In cluster version 3 the recovery entry skips 10^10 revisions, and 1,000 for each second since the previous recovery or the start of 2026, and compacts.
  A smaller skip for repeated elections caused bug 672, and was undone. That ended all watches even if nothing was lost, and two recoveries from one copy could still lower the revision.
- **Wrong guess:** The revision could not follow the clock, because a restore's constant would then be too small, and members that restore separately cannot agree on a clock. The restored cluster's first entry can.
- **Fix:** In cluster version 4 the revision follows the clock, and nothing is compacted. See [revision gaps](../revision-gaps.md), which also proves that no rule of recovery is right about an entry that only a minority has.
- **Test:** `faults.TestRecoveryReusesNoRevision`, `faults.TestRepeatedRecoveriesFromOneCopyRaiseTheRevision`, `faults.TestRecoveryWithoutLossKeepsHistoryAndWatches`,
  `backup.TestEachRestoreOfOneBackupExceedsAllLostRevisions`, and the simulator's check "one meaning per revision".

## An uncommitted entry beside copies (open)

[Revision gaps](../revision-gaps.md#an-entry-that-only-a-minority-has) left three designs. All three have now been built.

| Design | Closes | Result |
|---|---|---|
| A second round of syncs | Every case, with a rule of recovery that was not built | Removed. The median write took 13-14 ms instead of 9.7 ms. |
| A gap at each election that lacks a voter | Every case | Removed, because it is worse than the bug. See below. |
| Committed terms in the host record | Copies and wipes of data volumes | Removed, because it lost acknowledged writes. See below. |

- **The gap** is the commit "Prototype a revision gap at each failover (bug 104)". The stale compare failed in 3 of 3 runs, as it should. But nearly every leader change then skips revisions, a rolling restart included.
  etcd's own validator rejected the histories of both its workloads as not linearizable (`robustness.TestEtcdValidatorAcceptsHistory`), because its model adds one revision for each write. So would any client that finds missed events by counting.
  Each failover also started a new timeline of the continuous backup, and each of the three process tests of kills and restarts that were run failed on the gaps.
  A handoff could avoid its gap only if the old leader promised to append nothing more, and a crash never can. No smaller gap helps, because a count notices any.
- **The host record** is the commit "Keep revisions and terms of lost histories apart". Each machine noted where its last 64 committed terms began, and a candidate discarded the uncommitted entries that a lost term had overwritten.
  In 12 runs under load with copies of a majority, no revision had two meanings. But a record of an abandoned history made a later one discard an acknowledged write ([bug 2310](bug-2310-stale-term-record.md)).
  It also missed cluster version 4, `--force-new-cluster` and images of whole machines.
- **Left to try.** There is no proof, because the first two designs close it.
  - Use that record without discarding: the recovery keeps the disputed entries, and applies them above its gap. A stale record then costs only revisions, but changes those of acknowledged writes.
  - Give each term a random ID in its first entry, and record the previous term's ID. That excludes both cases of bug 2310, but not two histories that continue one term, as after snapshots of running VMs.
- **Tests.** `faults.TestRollbackBesideUncommittedWriteFailsStaleCompare` and `TestForcedRecoveryWithUncommittedWriteFailsStaleCompare` are the expected failures.
