# Bug 642: with auth, watches resumed one quorum round at a time

- **Found by** a model tester of the clients. The fix of bug 213 had caused it.
- **Symptom.** With 5 ms of delay between peers, 1,000 watches of one stream resumed in 24.6 s, against 0.4 s at 04687cf.
- **Cause.** Each waited for a read index, and clientv3 sends the next request only after the answer.
- **Fix.** Beyond 16 in a row, a stream's watches with a start revision share each confirmation for 100 ms (`api/watch_start.go`). They resumed in 0.9 s, in one run.
- **Cost.** In such a series, a user who was revoked within the last 100 ms could read earlier events from a lagging member. [Held watches](../watch-resumption.md#clientv3s-serial-creation) have replaced that rule.
- **Tests.** `TestOnlyResumptionsAndLongSeriesOfWatchesAreHeld` and `test/auth/held_watch_test.go`.
