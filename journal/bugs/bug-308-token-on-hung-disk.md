# Bug 308: a stop asked a hung disk for its token

- **Found by:** the model tester `consensus`.
- **Symptom:** A clean reboot left no leader.
- **Cause:** Of two unhealthy peers the first was chosen, even if its disk was stalled.
- **Fix:** A working disk ranks before a healthy verdict.
- **Cost:** None; only the order of the peers changed.
- **Test:** `raft.TestStopPrefersDegradedHolderToHungDisk`.
