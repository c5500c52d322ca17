# Bug 307: etcd's timing flags break failover

**Found by** model testers of 04687cf.

**Symptom.** With `--election-timeout=5000`, one earlier pause makes a failover take 20 s. `--heartbeat-interval=500` alone causes two elections a second.

**Cause.** The adaptive timeout of `raft/detector.go` multiplies the configured one, and the default election timeout ignores the heartbeat interval.

**Open.** No fix has been attempted.

**Test.** `TestHeartbeatIntervalAloneKeepsTheLeader` is an expected failure.
