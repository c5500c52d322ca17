# Bug 724: a leader with more memory than its followers never stepped down

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** The leader's large packets were dropped during a hold-down of the health policy, and nothing committed for the 61 s of the run. The leader's `--max-unsynced-bytes` was twice its followers'.

**Cause.** A peer counted as a replacement only if its free buffer exceeded three quarters of the leader's limit, not of its own.

**Fix.** A peer also counts if its free buffer exceeds both the window and three times what it has received and not synced (`hasFreeBuffer`). No message changes.
The tester's script now measures outages of 0.16 to 0.42 s.

**Test.** `raft.TestFollowersWithSmallerBuffersDoNotKeepStuckLeader`.

**Second fix.** A peer with the minimum of 16 MiB, which is also the window, looked like one with a nearly full disk, and still did not count. A follower now compares its free buffer with its own limit,
and reports the result in a flag that earlier releases ignore. With limits of 512 and 16 MiB, the script's outage fell from 61.7 s to at most 0.43 s in four faults.
`raft.TestFollowersWithMinimumBuffersDoNotKeepStuckLeader` shows it.

`model/` has no buffers or timers, and already lets any leader stop at any step. The simulator's random runs give all members one limit, so `sim.TestStuckLeaderBesideMinimumBuffersStepsDown` scripts the case. It fails without the flag.

**Limit.** A follower of an earlier release sends no such flag. With the minimum buffer, it counts only once it is upgraded.
`raft.TestEarlierReleasesWithMinimumBuffersDoNotKeepStuckLeader` is the expected failure.

**Cost.** One more flag in a follower's responses.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
