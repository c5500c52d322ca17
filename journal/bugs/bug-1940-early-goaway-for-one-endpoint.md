# Bug 1940: a stop cut off clients with one endpoint for 5.5 s

**Found by** a model tester, in the review of [the paced stop](../rolling-restart.md). It was never released.

**Symptom.** One member with 2,200 clients restarted, and was down for 1.5 s. Clients with only that member failed calls with a timeout of 5 s, and some lost leases of 10 s.
They named it by an alias, as kubeadm's API server does with `127.0.0.1`, or shared their address and certificate with a client that had another member.

**Cause.** `ListMovableConnections` accepted every connection that might have an alternative. A stop closes its port and spreads those over 5.5 s, busy ones first.
So these clients got the first GOAWAY, and gRPC's dials after 1, 2.6 and often 5.2 s were refused.

**Fix.** A connection is movable only with evidence about its own client: its address and certificate have one connection here and one to a peer, an endpoint check has seen it leave,
or a peer has connections from its address under the same `:authority`. All others follow at 3,000 a second, as before the paced stop.
A listener without movable connections stays open until then.

| Server | Failed calls of 20 clients at an alias | At a shared address | Longest call |
|---|---|---|---|
| Before the paced stop | 0 | 0 | 3.1 s |
| With the bug | 20 | 20, and 4 leases lost | Timeout |
| Fixed | 0 | 0 | 2.9 s |

A rolling restart under 3,200 agents failed no call, with a write p99 of 430 ms both with and without the fix. That is one run each, on four CPUs shared with tests.

**Cost.** A fleet that shares one address and one certificate, and has not passed endpoint checks, moves at 3,000 a second again. The waits for returning clients still apply to it.

**Later.** [Bug 2000](bug-2000-loopback-clients-on-every-member.md) narrowed that evidence.

**Tests.** `TestStopClosesOnlyTheListenersOfMovedConnectionsFirst`, `TestClientOfAnAliasIsNotMovable` and `TestClientOfASharedKeyIsMovableOnlyWithProof` in `internal/rpc/frontend`.
`TestClientOfABalancerIsMovableAndNotAwaited` now expects a movable connection while the peer has the balancer's connections, and no longer after that only peer has lost them all.
