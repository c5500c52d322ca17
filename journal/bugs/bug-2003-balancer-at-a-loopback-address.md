# Bug 2003: a balancer at each client's 127.0.0.1 gets neither the delay nor the pace of a stop (open)

**Found by** a model tester, in the review of the fix of [bug 2000](bug-2000-loopback-clients-on-every-member.md). No call failed.

**Symptom.** 3,000 clients used an HAProxy in `mode tcp` at 127.0.0.1:2379, with members at other addresses. Stops took 0.3-0.8 s instead of 8.6-8.9 s, and the slowest put 288 ms instead of 59 ms.
With 1,000 clients and without `option redispatch`, it took 1.1 s instead of 41 ms. Each figure is from one run of three stops.

**Cause.** `Connection.isBalanced` takes no `:authority` of `127.0.0.1`, `::1` or `localhost` for a balancer's, whatever the source.

**Not fixed.** Requiring a loopback source too would detect this balancer. But a container's mapped port can have the same `:authority` and the same bridge source on every host.
Its clients have one endpoint, and would fail calls as in bug 2000, which is worse. That case was not run.

**Test.** `frontend.TestBalancerAtTheLoopbackAddressOfAnotherHostIsDetected` is the expected failure.
