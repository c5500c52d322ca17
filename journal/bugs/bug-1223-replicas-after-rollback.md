# Bug 1223: replicas served an abandoned history after all voters returned to snapshots (fixed)

- **Found by** a model tester, with real processes.
- **Symptom.** The running replicas stayed ready, and answered linearizable reads from the abandoned history, for about as long as that had lasted.
- **Cause.** An election by unverified disks skipped revisions, but only the operator's command skipped terms. Both histories then used one term, so a replica took the new entries for its own.
- **Fix** (`startCampaign` and `recordRecovery` in `internal/consensus/raft`). Every election without a verified majority is now a recovery: it raises the term to the Unix time in microseconds, and the configuration records its first entry.
  The existing checks then apply. A member with abandoned entries uses no read index and stops, and an importer, such as a wiped voter, rejects it as a source.
  A campaign that has skipped no terms wins only with a verified majority, because a disk can be replaced between the poll and the vote.
- **Cluster version 3** compacts at each new `RecoveryEntry`. A power loss must not, so there the entry goes into `EarlierRecoveries`. Its revisions still jump only after the command.
- **Rejected.** A leader could reject responses from beyond its log, but that ends once its log is longer. A random ID for each leadership in every entry needs a format.
- **Cost.** After a reboot of most voters, or of the only one, the term is about 1.8 × 10^15. An import across such a reboot started again at its cutover, until the fix of [bug 1600](bug-1600-import-restarts-after-power-loss.md).
  The configuration grows by about 20 bytes for each of up to 65 such elections.
- **Limit.** A skip is at least 2^20 terms and at most twice that, unless the clock is further. So elections of this kind less than 2 s apart take the term ahead of the clock, by up to 2 s each.
  A rollback within that lead gets a term that differs from the lost ones, but need not exceed them. Failed campaigns add nothing to the lead.
- **Tests.** `internal/consensus/raft/restored_voters_test.go` and `faults.TestReplicaAnswersNoReadFromHistoryThatRestoredVotersAbandoned`. The model no longer exempts restored disks from "a term has one leader",
  and checks imports and learners after them. `raft.TestSlowUnverifiedDisksRarelySplitTheVote` subtracted terms, and now counts them.
