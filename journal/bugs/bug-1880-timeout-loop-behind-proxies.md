# Bug 1880: behind several proxies, one timeout made every later write of the Go package time out (fixed)

**Found by** a model tester, on real processes, as a regression of [bug 1562](bug-1562-proxy-beside-members.md)'s fix. No release has it.

**Symptom.** With syncs of 100 ms and a timeout of 190 ms, 25 of 25 puts failed after one stall, also with idle time between them.

**Cause.** Each write first waited for the retirement of the abandoned one, which takes a read and a commit. The rest of its timeout was too short, so it was abandoned too.

**Fix.**

- A proxy's fence already orders the writes of one connection. The client records the connection of each abandoned write, and only a copy that is about to go to another one waits for a retirement.
  The record keeps one sequence for each slot. From 256 slots, a successful write starts a retirement in the background.
- A retirement outlasts its callers, so a timeout that is too short for it does not repeat it. Callers with `WithRequireLeader` share an attempt of their own.
- A server's `DeadlineExceeded` after the caller's own deadline no longer counts as that server's fault. Its timer sometimes fired before the client's, and each such timeout changed the proxy twice.

32 writers in one client, syncs of 8 ms, three members and two proxies on 2 CPUs. Puts a second and p99, as the range of three runs. The first two rows alternated. Without cancellations, the last row has 1,756-1,801 puts.

| | 20 cancellations a second | 200 |
|---|---|---|
| Before | 1,308-1,348, 40-43 ms | 976-1,004, 56-58 ms |
| Without the third change | 1,691-1,829, 21-40 ms | 1,500-1,830, 23-49 ms |
| With all | 1,783-1,815, 21-25 ms | 1,817-1,820, 23-25 ms |

In the tester's case, 0 of 15 puts fail after the stall. With 32 writers and a timeout of 210 ms, a stall of 500 ms failed 93 puts, and 96 with one URL. Without the third change it failed 248 (one run each).

| Rejected, without a measurement | Reason |
|---|---|
| Start the retirement in the background | A write that follows at once still waits for all of it. |
| Keep the abandoned call open until its outcome is known | The write would no longer be canceled, and every writer would still wait. |
| Retire and write in one command | It changes the log's format, so cluster version 4 would keep the bug. |

**Cost.** The first writes at another proxy wait for a commit even if the timeout was long ago. On one connection the order is that of the proxy's fence, as with one URL. So it needs cluster version 4, and
does not hold behind a balancer that spreads the calls of a connection over proxies.

**Tests.** `failover_test.TestPutsBehindTwoProxiesSucceedAfterATimeout` (1 and 32 writers, and a change of the proxy) and `upstream.TestTimeoutAtTheCallersDeadlineCausesNoFailover` fail without the fix.
