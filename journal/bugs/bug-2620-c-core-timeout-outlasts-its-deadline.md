# Bug 2620: a timed-out write of Python's gRPC overtakes a later one (fixed)

- **Found by** a model tester, on real processes. With a pause it was a regression of the fix of [bug 2573](bug-2573-c-core-writes-after-a-pause.md). With cut peer links it is older.
- **Symptom.** A put with a timeout of 6.72 s followed one with 6.9 s on its connection. Its cancellation was lost, and it overwrote a put that was sent just after its deadline.
- **Cause.** The `grpc-timeout` of gRPC's C core can outlast the client's deadline. Its source rounds a timeout up by at most 1%. It also seems to reuse an earlier header that is up to 3% longer; that bound is inferred, and was not checked in its source.
- **Fix.** A call with that user agent that may write gets 96% of its timeout.
- **Cost.** Such a call, a waiting `Lock` too, times out up to 4% early.
- **What remains.** A balancer that replaces the user agent and keeps the timeout hides that library.
- **Tests.** `grpcserver.TestCallOfTheCCoreStartsWithTheTimeoutThatRemainsAfterAPause` expected the whole timeout, and now expects 96%.
  With grpcio 1.51.1, the tester's script had a late put in 4 of 4 rounds before the fix, and in none of 4 after it. With cut links it had none of 4 too.
