# Bug 1942: `docker stop` killed every member behind a balancer

**Found by** a model tester, in the review of [the rolling restart](../rolling-restart.md). It was never released.

**Symptom.** With HAProxy, three members, 4,500 clients and a SIGKILL 10 s after SIGTERM, all three stops were killed, and 75 puts failed. Also, 64 connections to `127.0.0.1` delayed a stop by 7 s without any balancer.

**Cause.** The 7 s for the balancer's health check and the paced moves, up to 5.5 s, exceeded Docker's default timeout together. And any unknown `:authority` passed for a balancer's.

**Fix.** After a delay, the moves speed up to end 9 s after its start, up to the 3,000 a second of earlier releases. A loopback `:authority` that no peer has seen is no balancer's.
The example in `deploy/Dockerfile` has `--stop-timeout 30`. In the tester's case the stops then took 8.9-9.1 s, and none of 44,161 puts failed.

**Cost.** The faster moves raise latency: the longest put took 1.4 s, on four shared CPUs.

**Limit.** By calculation, the default timeout is still too short for a member with over about 8,000 balanced connections. So it is after a wait of over 9 s for a restarted peer's clients.

**Tests.** `TestDelayedStopMovesClientsWithinTheTargetDuration` in `internal/api`, and `TestLoopbackAuthorityIsNoBalancer` in `internal/rpc/frontend`.
