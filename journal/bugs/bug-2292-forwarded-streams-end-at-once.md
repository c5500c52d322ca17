# Bug 2292: forwarded streams end at once when their target stops serving

- **Found by** a model that reviewed the change of a test for [bug 1643](bug-1643-flaky-end-of-forwarding-test.md). It is shown with members in one process.
- **Symptom.** One of three members forwards 2,048 watch streams, because its disk hangs. About 1 s after their target's links get a delay of 300 ms, all of them end within 30-190 ms (three runs).
  The [budget for moves](../move-budget.md) permits that many in 600 ms. The effect on a fleet was not measured.
- **Cause.** `waitForRecall` passed the rate limiter only if the member served again. It returned at once if the target no longer served, although a slow target still delivers events.
- **Fix.** Both cases pass the rate limiter.
- **Cost.** If the target freezes, the last of 3,256 forwarded streams ends 1 s later, by the limiter's rate. A killed target closes its connection, which ends them all at once.
- **Test.** `server.TestForwardedStreamsMoveAtABoundedRateFromASlowTarget` fails without the fix. With it, the ends took 590 ms, but the first ones arrived together, up to 30 streams above the bound.
  As an expected failure, the test had counted from the first end without allowing for the link. It now allows the 200 ms by which the latencies of two ends can differ.
