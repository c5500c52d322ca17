# Bug 2430: behind an HTTP/2 balancer, one timeout made every later write time out (fixed)

- **Found by** the model that extended the fix of bug 1562 to balancers, as a cost. A model tester showed it behind HAProxy: with syncs of 2.2 s and a timeout of 6 s, 13 of 13 puts failed, while clientv3 succeeded.
- **Cause.** The Go package cannot know which proxy gets a call, so each write waits for the retirement of all abandoned ones. If its timeout was below two commits, it was abandoned in turn, as in [bug 1880](bug-1880-timeout-loop-behind-proxies.md).
- **Fix.** The wait stays, because it keeps the order. But after two retirements without a write's outcome between them, a write with less time left than the second one took fails unsent. It needs no retirement, so the next write has its whole timeout.
  That alone still failed the test, probably because the next write waited for the commits of the retirement's retries. So such a retirement also delays its retries by twice the duration of the previous one.
- **Measured** once each, with three members, two proxies and a timeout of 1.5 s. With syncs of 550 and 700 ms, one writer failed 1 and 2 more puts after the first timeout. 16 writers failed 56 and 80 in their first 5 and 7 rounds, and none later.
- **Cost.** Those puts still fail, which clientv3's do not. If the balancer sends a repeated retirement to a frozen proxy, its retry comes later than 250 ms, and at most after 10 s.
- **Not built.** The next write could carry the retirement in its own entry, which changes the log's format.
- **Test.** `failover_test.TestPutsBehindABalancerOfCallsSucceedAfterATimeout` needs three consecutive successes, and fails without the fix. `TestPutCanceledBehindABalancerOfCallsDoesNotOvertake` covers the order.
