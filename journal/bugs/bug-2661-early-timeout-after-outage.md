# Bug 2661: behind an HTTP/2 balancer, waiting writes failed at the end of an outage (fixed)

- **Found by** a model tester of the fix of bug 2430, which caused it.
- **Symptom.** Two consecutive puts of the Go package timed out, and all members were then paused for 6 s. Three waiting puts failed with "request timed out" when the members resumed, 4 s before their deadlines.
- **Cause.** A write fails unsent if it has less time left than a commit needs. The estimate of that was the duration of the last retirement, which included the outage.
- **Fix.** The estimate is the smaller duration of the last two retirements.
- **Limit.** By the code, the estimate is still too high if both retirements included an outage, and no write had a known outcome between them. A write then fails early, without any effect.
- **Test.** `failover_test.TestPutBehindABalancerOfCallsWaitsThroughAnOutageAfterTwoTimeouts`. `TestPutsBehindABalancerOfCallsSucceedAfterATimeout` covers bug 2430.
