# Bug 2573: writes of Python's gRPC failed after a pause (partly open)

- **Found by** a model tester, on real processes. It was a regression of the fix of [bug 1210](bug-1210-pause-extends-a-deadline.md).
- **Symptom.** A put with a timeout of 2 s failed with `RST_STREAM with error code 7`, during or just after a pause of 1.2 s. On a member that was stopped for 50 ms of every 100 ms, 12 of 12 did.
- **Cause.** A write that may have lost half of its timeout is refused, so that its client sends it again. gRPC's C core does not. The bound on the loss was also loose: it ignored that the member had run since.
- **Fix,** only for calls with that library's user agent:
  - The write starts with the timeout that certainly remains, if that is at least 100 ms. Otherwise its error says that it had no effect.
  - It is no older than its connection, once the client has acknowledged the settings.
  - It is no older than the last time at which no socket had input, if its connection had had no read of 1 KiB, and so no backlog, for 300 ms by then. The poller checks that every 20 ms, from the first such client on.
- **Result.** These are the failed puts of grpcio 1.51.1 in the tester's script, in one run each. The first column is the tester's.

  | Case | Before | First two rules | With the age of a single segment | With the third rule |
  |---|---|---|---|---|
  | Sent 0.1 s before the end of a pause of 1.2 s, timeout 2 s | 4 of 4 | 0 | 0 | 0 |
  | Throttled, one put a second, timeout 2 s | 12 of 12 | 1 | 0 | 0 |
  | The same with a timeout of 1 s | | 12 | 9 | 0 |
  | Throttled, one put every 0.4 s, timeout 0.5 s | | | 12 | 0 |

  The kernel's time of the latest segment helped little, probably because a call arrived in several. That attempt is not committed.
- **Cost.** Such a write can time out with an unknown outcome well before its client does. A server with such a client wakes 50 more times a second.
- **Open.** A write still fails, without an effect, if it arrives in a pause that is about as long as its timeout. It may have waited for all of that. A server whose sockets always have input gains nothing from the third rule.
- **Left to try.** A GOAWAY whose last stream precedes the call, which that library may repeat.
- **Tests.** `grpcserver.TestCallOfTheCCoreStartsWithTheTimeoutThatRemainsAfterAPause` and the two after it, and `faults.TestWriteOfTheCCoreSucceedsJustAfterAPause` for the third rule.
  The tests of `write_routes_test.go` check the order of writes with that user agent too. `TestWriteOfTheCCoreThatArrivesLateInALongPauseSucceeds` is expected to fail.
