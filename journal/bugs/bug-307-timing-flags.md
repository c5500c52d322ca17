# Bug 307: etcd's timing flags break failover

**Found by** model testers of 04687cf.

**Symptom.** With `--election-timeout=5000`, one earlier pause made a failover take 20 s. `--heartbeat-interval=500` alone caused two elections a second.

**Cause.** Margins that were designed for 200 ms were multiples of the configured timeout: the adaptive limit (5 times), the margin of a
congested leader (2 times) and the wait of a degraded member (4 times). The default election timeout ignored the heartbeat interval.
In the other direction, a heartbeat interval of 1 ms slowed the clock on which silence counts, because probes still come every 10 ms.

**Fix.** The margins are multiples of at most 200 ms, and the adaptive limit is 1 s or the configured timeout. The default election timeout is at
least five heartbeat intervals. An interval below 20 ms shortens neither the silence timeout nor the steps of its clock.

**Tests.** `sim.TestFailoverTakesAtMostTwoElectionTimeouts` (all three cases fail without the fix) and `TestHeartbeatIntervalAloneKeepsTheLeader`.
`model/` has no timers.

**Cost.** With `--election-timeout` of 1 s or more, the timeout no longer adapts: each longer pause of the leader causes an election, as in etcd. The defaults are unchanged.
