# Bug 1601: replicas answered reads from an abandoned history whose term was ahead of the clock (fixed)

- **Found by** a model tester, with real processes. Release 0.5.0 has it too. It remained after the fix of bug 1223.
- **Symptom.** Eight quick reboots took the term 8 s ahead of the clock, and the voters returned to snapshots within that time. Each replica that had been paused answered up to three linearizable reads with an abandoned value before it stopped.
- **Cause.** A replica rejected a relayed read index only if the source's term exceeded its own by a whole skip. Here it was the abandoned term plus one, and it can also be lower.
- **Fix** (`raft.Core.IsCoveredByReadIndex`). Once any term has been skipped, the source's term must equal the replica's, and the replica's committed log must have matched that term's leader.
  The leader's rule for direct queries, `HasMatchingPrefix`, was already independent of the gap. The feed that first matches repeats the replica's pending requests, so a dropped response costs no timeout.
- **Rejected.** Smaller skips would shorten the lead, but a skewed clock has the same effect.
- **Cost.** After an ordinary election in a cluster that has had a power loss, a replica's reads wait for its first feed of the new term. That was not timed.
- **Remains.** The comparisons for imports still assume that a recovery's term exceeds the abandoned ones. The model has ordered terms, so it cannot express this bug.
- **Tests.** `raft.TestLearnerUsesNoReadIndexOfRollbackNearAbandonedTerm` and `raft.TestLearnerUsesReadIndexOfNextLeaderAfterPowerLoss`. The tester's script passed in three of three runs.
