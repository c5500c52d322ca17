# Bug 1160: a long pause of all replicas delays the writes of voters (open)

- **Found by** a model, in the simulator only, with the scenario of [bug 931](bug-931-replicas-crowd-the-voters.md). Each voter can send ten copies of the writes.
- **Symptom.** If all 40 replicas pause for 1.3 s, writes through the voters have a p99 of 0.88-0.95 s and a p50 of 0.10-0.39 s over 4 s (two seeds). With a pause of 400 ms, the p99 stays below 300 ms.
- **Cause.** Mostly the clients' writes, of which 195 wait for the paused replicas and then arrive at once. That burst alone, without any pause, gives a p99 of 0.67-0.85 s (two seeds; 0.88-1.39 s with the pause).
  The leader has room for six more copies of the steady writes and sends four of the burst, which takes 0.65 s. No rule of the feed can shorten that; the leader would have to share its links among the proposers.
  It is not `FlagIsolatedFromGroup`: if sources ignore that flag, the p99 is 0.89-0.92 s. The replicas change their sources 121-190 times.
- **Test.** `sim.TestLongPauseOfAllLearnersDelaysNoCommit`.
