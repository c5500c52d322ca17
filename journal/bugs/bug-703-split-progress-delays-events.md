# Bug 703: after a revocation, progress requests delay a large stream's events

- **Found by** a model tester of the fix of [bug 680](bug-680-final-progress-after-a-revocation-panics-clientv3.md), which caused it.
- **Symptom.** A clientv3 stream with 30,000 watches requested progress every 100 ms after one watch had lost its permission.
  Successive events arrived 0.4, 2.4, 7.3 and 20 s late, and 20 s late through the proxy. With 10,000 watches, on a less loaded machine, the delay stayed under 0.22 s.
- **Cause.** Each answer takes one response for each watch, and answers were queued faster than the client read them.
- **Fix.** A member queues one such answer at a time. Further requests wait, within the existing bound of 16, and are answered at the later revision.
  In the tester's script the longest delay fell from 14.9 s to 0.34 and 0.42 s.
- **Rejected.** Dropping an answer when a later one is queued. A client that is always behind would then get no progress.
- **In the proxy** the answers queued in the upstream connection. Its relay now has one such request unanswered at a time.
  A member that forwards a stream of clientv3 uses no relay: its peer queues one answer, behind a fixed window.
- **Cost.** If the upstream drops that request, the answers follow the relay's own requests, 1 to 10 s apart, until the client has none pending.
- **Tests.** `watch.TestEventWaitsForOnlyOneSplitAnswer` and `watchrelay.TestBacklogOfSplitProgressIsBounded` fail without the fixes. `TestEverySplitProgressRequestIsAnsweredAfterADroppedOne` covers a drop.
