# Bug 2741: a steady HTTP/1 pipeline of writes is rejected (open)

- **Found by** a model tester of the fix of [bug 2701](bug-2701-pipelining-extends-a-deadline.md), which caused it. That fix stays, because a rejection has no effect.
- **Symptom.** With 16 puts in flight, a timeout of 1 s and a round trip of 4 ms, 19-88% got the status 503 (three runs). Before the fix, none did.
- **Cause.** A pipelined write's timeout counts from the latest request that was not pipelined, and a steady pipeline has none.
- **Left to try.** The time at which the request's own bytes were first seen in the socket.
- **Test.** `faults.TestRecentWriteInAnOldPipelineSucceeds` is the expected failure.
