# Bug 1210: a pause extends the deadline of a write (fixed)

**Found by** a model tester, on real processes.

**Symptom.** A put or `Unlock` with a timeout of 1 s arrived during a pause of 0.75 s, and then waited in a cut peer link. In 14-19 of 20 cases it undid a write that was sent after its timeout.

**Cause.** The deadline counted from the read after the pause. The PING proved only that the client was still waiting at that moment.

**Fix.** `grpcserver/arrival.go`. Until a connection has answered the PING of a pause, its writes count their timeouts from the earliest time at which they may have arrived.
That is the start of the pause, or twice its duration ago if that is later. Consecutive pauses add up.
A write that would lose over half of its timeout is rejected without an effect: with the redirect error for clientv3, and with REFUSED_STREAM for other gRPC clients.
The client repeats it with the time that really remains. JSON gets the status 503, because an HTTP client would repeat the same `Grpc-Timeout`.

| Rejected | Reason |
|---|---|
| The kernel's timestamps | They are those of the latest segment, so they give no lower bound for the arrival. |
| Only count from the start of the pause | It fails the calls that were sent near the end of a long pause, with an unknown outcome. |

**Cost.** Within 1 s after a pause, a write can time out earlier than its client does, by up to half of its timeout. A rejected one takes two more round trips.
It fails, without an effect, if it is JSON with `Grpc-Timeout`, or if its gRPC library does not repeat it, as grpc-go without clientv3 does not above 256 KiB.

**What remains.** A delay below 40 ms is not detected, and counts as one of the network.

**Tests.** `faults.TestPauseDoesNotExtendTheDeadlineOfAWrite` fails without the fix for all four routes. `faults.TestWriteThatIsStillAwaitedAfterAPauseSucceeds` covers the repetition.
