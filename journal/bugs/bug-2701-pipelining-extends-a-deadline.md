# Bug 2701: HTTP/1 pipelining extends the deadline of a write (fixed for TCP on Linux)

- **Found by** a model tester, on a real member. It is a remainder of [bug 2640](bug-2640-full-output-extends-a-deadline.md). The proxy has the same code.
- **Symptom.** A client pipelined a JSON put with a timeout of 0.5 s behind a range of 12 MB, and read nothing for 2 s. The put then overwrote one that was sent 1.5 s later.
- **Cause.** net/http reads a request only after the previous response is written, and the timeout counted from then.
- **Fix.** A request counts as pipelined if the kernel has sent data since it last received any, or still has unacknowledged output (`frontend/request_age.go`).
  Neither holds for a client that waits for each response. The timeout of such a write counts from the arrival of the latest request that was not pipelined.
- **Result.** The late put won 3 of 3 times before the fix, and 0 of 3 after it, at a member and at a proxy. All 120 puts of clients that read slowly without pipelining succeeded.
- **Cost.** Once a pipeline has not been empty for half of a write's timeout, that write gets the status 503, without an effect. No system call is added.
- **Test.** `faults.TestPipeliningDoesNotExtendTheDeadlineOfAWrite` fails without the fix.

## Left to try

Pipelining is not detected on a Unix socket or on another system than Linux, which have no `TCP_INFO`. `faults.TestPipeliningOnAUnixSocketDoesNotExtendTheDeadlineOfAWrite` is its expected failure.
By reading, it is also missed if more input arrives in the same kernel tick as the end of the previous response, and that response is already acknowledged.
Counting the bytes that were received before the last write of each response would cover all three. There was no time to build that.
