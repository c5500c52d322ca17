# Bug 1721: a new client of an isolated voter fails calls for seconds (fixed)

- **Found by** a model tester, as a cost of bug 1680's first fix. The package failed puts for 3 to 5 s in 3 of 3 runs, and the proxy in 2 of 2.
- **Cause.** The peers have restarted since the cut, so they shared no incarnation with the given voter. The client refused them until that voter had failed its probes.
- **Fix.** A member's [history of processes](../proof-for-each-connection.md) outlasts its restart, so the first connection to a peer has a proof.
- **Cost.** If all those peers have rebooted, the client now refuses them until the cut ends ([bug 1681](bug-1681-given-name-of-isolated-member.md)).
- **Test.** `failover_test.TestNewClientOfAnIsolatedVoterUsesItsRestartedPeersAtOnce` counts the connections. Without the fix, the client made 2 and 3 to the two peers, instead of at most one each.
