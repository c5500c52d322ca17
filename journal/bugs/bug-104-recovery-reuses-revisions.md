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
| A second round of syncs | The stale compare after a rollback in cluster version 5 | Removed, because it gave an acknowledged write another revision. See below. |
| A gap at each election that lacks a voter | Every case | Removed, because it is worse than the bug. See below. |
| Committed terms in the host record | Copies and wipes of data volumes | Removed, because it lost acknowledged writes. See below. |

- **The gap** is the commit "Prototype a revision gap at each failover (bug 104)". The stale compare failed in 3 of 3 runs, as it should. But nearly every leader change then skips revisions, a rolling restart included.
  etcd's own validator rejected the histories of both its workloads as not linearizable (`robustness.TestEtcdValidatorAcceptsHistory`), because its model adds one revision for each write. So would any client that finds missed events by counting.
  Each failover also started a new timeline of the continuous backup, and each of the three process tests of kills and restarts that were run failed on the gaps.
  A handoff could avoid its gap only if the old leader promised to append nothing more, and a crash never can. No smaller gap helps, because a count notices any.
- **The host record** is the commit "Keep revisions and terms of lost histories apart". Each machine noted where its last 64 committed terms began, and a candidate discarded the uncommitted entries that a lost term had overwritten.
  In 12 runs under load with copies of a majority, no revision had two meanings. But a record of an abandoned history made a later one discard an acknowledged write ([bug 2310](bug-2310-stale-term-record.md)).
  It also missed cluster version 4, `--force-new-cluster` and images of whole machines.
- **The second round** now has its rule of recovery, in the commit "Prototype commit records with their rule of recovery (bug 104)". A command is applied only once a quorum has synced a record of its commit,
  and a leader that jumps moves the commands without a record above its gap. Dropping them instead would lose a write that a surviving disk has.
  The stale compare failed in 3 of 3 runs, as it should. But a slow disk has a write before it has the record. After the other two disks had returned to copies, a write that was acknowledged at revision 3
  had revision 32,388,023,713,185 or a later one, in 5 of 5 runs. The product answers that history rightly (`faults.TestTwoCopiesKeepRevisionOfWriteThatOnlyASlowDiskHas`; for the prototype, the test waited for the entry before the record).
  So the design moves the wrong answer to another history of the same faults. The new one is the milder kind, because a compare fails that should succeed. Every write would pay for that with a median of 13-14 ms instead of 9.7 ms.
  It did not cover `--force-new-cluster`, or a suffix with a configuration. It passed 60 seeds of the simulator, whose faults lose no write.

### Why no fix closes it

Take any protocol, with any number of rounds, and three voters. Let C's disk be the first that stores a write *e*. Nothing on it can show that *e* committed. C then stops.

1. A and B receive *e* and acknowledge it at revision *r*, because they must commit without C.
2. Or the processes of A and B crash before they store *e*. They restart, must serve without C, and acknowledge another write of that key.

In both, the machines of A and B then return to images from before *e*, and all three start. They have the same inputs, so they leave one state.
History 1 requires *e* at *r*. History 2 forbids that, unless the other write did not get *r*, which is a gap after a mere crash. Every fix therefore has one of these faults:

| Choice | Measured fault |
|---|---|
| *e* stays at *r* | This bug |
| *e* is dropped, or its key gets another revision | An acknowledged write is lost or renumbered in history 1 |
| A and B skip *r* | etcd's validator rejects histories without any loss |
| The members refuse | An ordinary power loss ends in an outage, after which the operator has the first two choices |

The cheaper proposals are cases of these:

- **A second round only at the start of a term.** The product has that: nothing of a term is acknowledged before a majority has synced its first entry. In history 2, that entry is on the disks that are lost.
- **Waiting for the absent voter.** All three voters run.
- **Compacting.** A compaction keeps the key's modification revision, so the compare still succeeds.
- **Refusing to elect a log whose uncommitted end only a minority has.** This was built as one condition in `evaluatePoll`. Three and five members then never recovered from a plain power loss under load (`faults.TestClusterRecoversFromFullPowerLoss`, one run each).

**Review.** A model reviewer found this proof sound for images of whole machines. It does not exclude a fix for rollbacks of data volumes, and covers neither wrong clocks nor evidence from clients.

### Left to try

No rule on the members' inputs closes it for images. If only data volumes return, the machines of A and B can tell the two histories apart, so that trigger can still be narrowed. Neither design has been built:

- Record each committed term's start, and apply the disputed entries above the gap. That overwrites log entries on the word of a host record, and such a record has been stale before (bug 2310).
- Give each term a random ID in its first entry, and record the previous term's ID. That excludes both cases of bug 2310, but not two histories that continue one term.

**Tests.** `faults.TestRollbackBesideUncommittedWriteFailsStaleCompare`, in cluster versions 3, 4 and 5, and `TestForcedRecoveryWithUncommittedWriteFailsStaleCompare` are the expected failures.
