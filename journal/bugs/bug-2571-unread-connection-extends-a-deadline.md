# Bug 2571: a wait before the first read extends the deadline of a write (fixed)

- **Found by** a model tester, on real processes. Release 0.5.0 has it too.
- **Symptom.** A put overwrote one that was sent after its deadline, if its client's connection seemed to stay open. It had waited in the accept queue of a member without free descriptors, or on a gRPC connection that a loading member held.
- **Cause.** The deadline counted from the read. Only a [pause of the process](bug-1210-pause-extends-a-deadline.md) was deducted, and only within 1 s of its end.
- **Fix.** The time in the accept queue and in a hold counts like a pause, from 40 ms on. In HTTP/1 that applies to the first JSON request. In HTTP/2 it applies to the calls
  before the client has acknowledged the server's SETTINGS, for which grpc-go waits anyway. It does not apply with TLS, because no request precedes the handshake.
- **Cost.** Such a write loses that time of its timeout. If that is over half, it is rejected without an effect, as after a pause.
- **What remains.** The accept queue of a Unix socket, or on another system than Linux, has no known age. A second request that HTTP/1 pipelines has no such deduction.
- **Tests.** `faults.TestWaitInTheAcceptQueueDoesNotExtendTheDeadlineOfAWrite` fails without the fix. `frontend.TestHoldCountsAsUnreadTime` and `grpcserver.TestUnreadDurationCountsUntilTheSettingsAreAcknowledged` cover the hold.
  Both of the tester's scripts hold, in six and two rounds.
