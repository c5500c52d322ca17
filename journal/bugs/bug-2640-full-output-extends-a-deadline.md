# Bug 2640: a full output extends the deadline of a write (fixed)

- **Found by** a model tester, by reading, and reproduced on a real member by a model developer. The proxy has the same code.
- **Symptom.** A client read nothing while 5,000 errors filled its connection's output. Its put with a timeout of 0.5 s then overwrote one that was sent 1.5 s later.
- **Cause.** A connection parses no input while it has 256 KiB of unsent frames. The deadline counted from the parsing, and only a [pause of the process](bug-1210-pause-extends-a-deadline.md) was deducted.
- **Fix.** That wait is a pause of the one connection (`grpcserver/pause.go`), however short it is. It ends with a PING, and counts for each write before the response.
  Unanswered pauses add up. A response to an earlier PING now bounds the age too, so a connection that is blocked again and again does not accumulate it without a limit.
  The bound for [gRPC's C core](bug-2573-c-core-writes-after-a-pause.md) does not apply meanwhile, because a blocked socket is not polled, and so looks empty.
- **Cost.** Such a write loses that time of its timeout. If that is over half, it is rejected without an effect. One without a timeout, or at a proxy, waits for the PING's response.
  Messages wait for space from 64 KiB on, so only headers, trailers and control frames can fill the output.
- **What remains.** As after any pause, the backlog is assumed to be read within the pause's duration. The wait of `ErrPauseInput` for the scheduler is not deducted unless it is a pause of the process.
- **Tests.** `faults.TestFullOutputDoesNotExtendTheDeadlineOfAWrite` fails without the fix. `grpcserver.TestBlockedInputCountsUntilThePingsAreAnswered` covers overlapping PINGs and the C core.
