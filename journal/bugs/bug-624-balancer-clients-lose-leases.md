# Bug 624: behind a balancer, a cut-off member still cost leases

- **Found by** a model tester of the clients, in the fix of bug 608.
- **Symptom.** Behind HAProxy, with a password, every 10 s lease whose connection was on the cut-off member expired. Without auth, 3 of 90 did.
- **Cause.** The login before a keepalive stream was redirected or got `no leader`, and neither led to a GOAWAY. A client that the balancer returned waited 5 s for the next one.
- **Fix.** In its first 8 s without a route, a member sends GOAWAY at once for such a login or stream of a balancer's client (`api/route_blocked.go`).
- **Test.** `TestBalancerClientWithPasswordKeepsItsLease`. The tester's script lost no lease in two runs of 30 clients with a password, and one of 90 without.
- **Cost.** More reconnections in the first 8 s without a quorum.
