# Bug 2003: a balancer at each client's 127.0.0.1 got neither the delay nor the pace of a stop (partly fixed)

**Found by** a model tester, in the review of the fix of [bug 2000](bug-2000-loopback-clients-on-every-member.md). No call failed.

**Symptom.** 3,000 clients used an HAProxy in `mode tcp` at 127.0.0.1:2379, with members at other addresses. Stops took 0.3-0.8 s instead of 8.6-8.9 s, and the slowest put 288 ms instead of 59 ms.
With 1,000 clients and without `option redispatch`, it took 1.1 s instead of 41 ms. Each figure is from one run of three stops.

**Cause.** `Connection.isBalanced` takes no `:authority` of `127.0.0.1`, `::1` or `localhost` for a balancer's, whatever the source.

**Fix, for the delay.** `Connection.mayBeBalanced` takes such an `:authority` for an alias only from a loopback source. With 70 clients of each of three members, a stop was delayed if they had another source, and not otherwise. The case with HAProxy was not rerun.

**Cost.** A container with 64 connections through a port that is mapped to `127.0.0.1` stops 7 s later too. It serves meanwhile.

**Not fixed: the pace.** The clients move at 3,000 a second, as in 0.5.0. The same rule in `isBalanced` would pace them. But a container's mapped port can have the same `:authority` and the same bridge source on every host.
Its clients have one endpoint, and would fail calls as in bug 2000, which is worse. That case was not run.

**Tests.** `frontend.TestBalancerAtTheLoopbackAddressOfAnotherHostDelaysAStop` covers the fix. `TestBalancerAtTheLoopbackAddressOfAnotherHostIsDetected` is the expected failure.
