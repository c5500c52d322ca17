# Bug 2430: behind an HTTP/2 balancer, one timeout makes every later write time out (open)

- **Found by** the model that extended the fix of bug 1562 to balancers, as a cost. A model tester showed it behind HAProxy: with syncs of 2.2 s and a timeout of 6 s, 13 of 13 puts failed, while clientv3 succeeded.
- **Cause.** The Go package cannot know which proxy gets a call, so each write waits for the retirement of all abandoned ones. If its timeout is below two commits, it is abandoned in turn, as in [bug 1880](bug-1880-timeout-loop-behind-proxies.md).
- **Kept,** because without that wait a canceled write overtakes a later one.
- **Left to try.** The next write carries the retirement in its own entry.
- **Test.** `failover_test.TestPutsBehindABalancerOfCallsSucceedAfterATimeout`, an expected failure.
