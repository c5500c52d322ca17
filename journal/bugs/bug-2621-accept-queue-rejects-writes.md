# Bug 2621: the wait in the accept queue rejected writes with enough time (fixed)

- **Found by** a model tester, on real processes. It was a regression of the fix of [bug 2571](bug-2571-unread-connection-extends-a-deadline.md), which no release has.
- **Symptom.** A connection was opened in a pause of 0.7 s. Its gRPC put with a timeout of 2 s got `REFUSED_STREAM`, and its first JSON put got 503 although it was sent 3.3 s after the pause.
- **Cause.** The wait in the queue was added to the pause, although it was that pause. It also applied to a first request that had not arrived by then.
- **Fix.** The connection's age bounds the sum. The wait counts only if the socket had input when it was accepted.
- **Cost.** One system call for each accepted connection.
- **Tests.** `grpcserver.TestPauseInTheAcceptQueueCountsOnce` and `frontend.TestAcceptQueueCountsAsUnreadTimeOnlyWithInput` fail without the fix. In both of the tester's cases, 5 of 5 puts now succeed.
