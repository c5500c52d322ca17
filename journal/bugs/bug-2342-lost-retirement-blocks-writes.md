# Bug 2342: behind an HTTP/2 balancer, one frozen proxy stops all writes of a Go client (fixed)

**Found by** a model tester, on real processes, as a regression of the second fix of [bug 1562](bug-1562-proxy-beside-members.md). No release has it.

**Symptom.** One of three proxies behind HAProxy froze. After HAProxy had removed it, every put of 12 of 12 clients still failed, for 20 s or until the end of the run.

**Cause.** All writes wait for the retirement of the abandoned ones. The balancer sent a `Retire` call to the frozen proxy, and that call had no deadline. The other proxies answered the pings.
The call that opens a session had only the deadline of its first caller, who may have none.

**Fix.** Both calls are repeated after a timeout, which doubles from 250 ms or 2 s up to 10 s. In the tester's case, no put of six clients failed later than 5 s after the freeze (one run). HAProxy removes the proxy after about 4 s.

**Cost.** Until that removal, up to all of a client's puts time out, and not only those that reach the frozen proxy. A cluster that commits more slowly than these timeouts gets repeated calls, and unused sessions. The canceled first call caused [bug 2390](bug-2390-slow-commits-open-no-session.md).

**Test.** `failover_test.TestLostCallAtABalancerBlocksNoWrite` fails without the fix.
