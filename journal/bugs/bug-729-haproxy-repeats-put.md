# Bug 729: through HAProxy in HTTP/2 mode, a member's crash applies a put twice (open)

- **Found by** a model tester.
- **Symptom.** In six kills, 10 of 26,737 puts of unique keys succeeded with version 2. With `mode tcp` none of 33,419 did. etcd has it too.
- **Cause.** HAProxy 2.6.12 answers `REFUSED_STREAM` for a request that it had passed to the killed member. That code promises that nothing was processed, so grpc-go sends the request again.
- **No fix is possible in a member.** A plain put has no ID, so the repeat has the same bytes as a second put of that client, which must be applied.
- **Avoidance.** `mode tcp`, or `steadykv proxy`; see [health](../../docs/health.md#balancers).
- **Test.** `TestCrashBehindHTTP2BalancerAppliesNoPutTwice` is an expected failure.

**Cost.** None: the product is unchanged.
