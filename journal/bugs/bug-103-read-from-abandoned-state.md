# Bug 103: reads from an abandoned state

- **Found by:** the model tester `consensus`.
- **Symptom:** A returning member answered linearizable reads with lost values before it stopped.
- **Cause:** Its abandoned entries had already reached the read index.
- **Fix:** After a recovery, the leader answers a read only once it knows that its log has the sender's committed entries. The member is unavailable until it knows the same.
- **Test:** `raft.TestMemberWithAbandonedEntriesGetsNoReadIndex`.
- **Cost and limits:** In a cluster that was ever recovered, a follower's first read under a new leader waits for its first append.
