# Bug 2292: forwarded streams end at once when their target stops serving (open)

- **Found by** a model that reviewed the change of a test for [bug 1643](bug-1643-flaky-end-of-forwarding-test.md). It is shown with members in one process.
- **Symptom.** One of three members forwards 2,048 watch streams, because its disk hangs. About 1 s after their target's links get a delay of 300 ms, all of them end within 30-190 ms (three runs).
  The [budget for moves](../move-budget.md) permits that many in 600 ms. The effect on a fleet was not measured.
- **Cause.** `waitForRecall` passes the rate limiter only if the member serves again. It returns at once if the target no longer serves, although a slow target still delivers events.
- **Tried.** Nothing. Pacing these ends too would delay the streams of a dead target.
- **Test.** `server.TestForwardedStreamsMoveAtABoundedRateFromASlowTarget` is an expected failure.
