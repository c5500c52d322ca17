# Bug 665: a leader that heard nobody after a pause kept its followers for 20 s

**Found by** a model developer with the simulator (one seed of about 50,000), where the leader's clock jumped.

**Symptom.** The leader lost its incoming links just after the jump. It kept sending heartbeats, so nobody replaced it and no write succeeded.

**Cause.** Its timeouts grow by two round trips of up to 10 s. The last probes had measured the jump, and no later one arrived to correct them.

**Fix.** A leader that hears no peer stops sending after ten election timeouts at the latest.

**Test.** `raft.TestLeaderThatHearsNobodyAfterPauseIsReplaced`.

**Cost.** With round trips above 0.9 s, a leader that hears nobody for 2 s is replaced sooner than before.
