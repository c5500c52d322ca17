# Bug 897: a leader with stalled channels stays beside a dead and a degraded voter (fixed)

- **Found by** the simulator, in one of about 19,000 seeds: 31552 at `d8e74582`.
- **Symptom.** One of five voters is dead. The leader's entries reach only one follower, so it commits nothing, but it does not step down for 9 s.
- **Cause.** A leader steps down only if its peers are a quorum without it. A degraded peer counted once it had waited 800 ms for entries. This one had the whole log, so it never waited, and did not count until its verdict cleared. The preceding recovery played no part.
- **Fix.** A degraded peer also counts if it has synced an uncommitted entry, and nothing has committed for 800 ms.
- **Test.** `raft.TestDegradedFollowerWithWholeLogDoesNotKeepStuckLeader` fails without the fix. The seed passes with the fix applied to its commit.
