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

## An uncommitted entry beside copies (fixed if the machines keep their host records)

[Revision gaps](../revision-gaps.md#an-entry-that-only-a-minority-has) left three designs. All three have now been built.

| Design | Closes | Result |
|---|---|---|
| A second round of syncs | Every case, with a rule of recovery that was not built | Removed. The median write took 13-14 ms instead of 9.7 ms. |
| A gap at each election that lacks a voter | Every case | Removed, because it is worse than the bug. See below. |
| **Committed terms in the host record** | Copies and wipes of data volumes | Kept. It costs writes nothing. |

- **The gap** is the commit "Prototype a revision gap at each failover (bug 104)". The stale compare failed in 3 of 3 runs, as it should. But nearly every leader change then skips revisions, a rolling restart included.
  etcd's own validator rejected the histories of both its workloads as not linearizable (`robustness.TestEtcdValidatorAcceptsHistory`), because its model adds one revision for each write. So would any client that finds missed events by counting.
  Each failover also started a new timeline of the continuous backup, and each of the three process tests of kills and restarts that were run failed on the gaps.
  A handoff could avoid its gap only if the old leader promised to append nothing more, and a crash never can. No smaller gap helps, because a count notices any.
- **Fix** (`raft/term_starts.go`). Each member keeps the index, term and previous term of the last 64 committed terms in the file `terms-*` of its host record. If its own log lacks one, it names that in a pre-vote response.
  The candidate discards the uncommitted entries that it excludes, before it campaigns. Their revisions then lie in the recovery's gap. A member applies its own record at its start.
- **Why it loses nothing.** An entry that conflicts with a committed one of a later term was never acknowledged. That holds within one history, so the rule applies only if no skip of terms lies between the two,
  never to an entry that the member knows to be committed, and only from cluster version 5, because 0.5.0 skips no terms after a rollback. `model/term_starts.go` checks it, and has a counterexample without the first condition. The simulator's hosts keep the record.
- **Under load**, with 3 and 5 real members, all were killed 8 to 97 ms after the new term's first write. In 12 runs with copies of a majority, no revision had two meanings. In 6 with one copy, no write was lost.
- **Cost.** One small synced file for each leader change, for which no commit waits. The message uses a field that earlier releases ignore in a poll.
- **Remains**, without a proof, because the first two designs close it:
  - The machines of the later term return to whole images or are lost. `--force-new-cluster` and an export ask no peer, so they keep such an entry too.
  - Those machines all stop within about 10 ms and one sync of that term's first commit, or 64 further terms have passed.
- **Tests.** `faults.TestRollbackBesideUncommittedWriteFailsStaleCompare` and `internal/consensus/raft/term_starts_test.go`. `faults.TestRollbackOfWholeMachinesBesideUncommittedWriteFailsStaleCompare` is the expected failure.
