# Bug 1563: a throttled server rejects every JSON request with `Grpc-Timeout` (fixed)

**Found by** a model tester, on real processes. It was a regression of the fix for 1210.

**Symptom.** A member or proxy that was stopped for 50 ms of every 100 ms answered 40 of 40 puts with a timeout of 1 s with the status 503. So it did `/v3/maintenance/status`.

**Cause.** Consecutive pauses add up, because their backlog may remain. An HTTP/2 connection ends that with its PING, but HTTP/1 had no bound of its own. Only `/v3/kv/range` was known to be a read.

**Fix.** `frontend/request_age.go`. A JSON request is no older than its connection, whose age the kernel knows also in the listener's queue.
In HTTP/1 it follows the previous handler, and if it is the only new segment, the kernel has its arrival time. The gateway lists all calls that never write.

**Rejected.** The time of the latest segment alone: the headers of a request with several segments can be much older.

**Cost.** One `getsockopt` for each accepted connection, and one for each JSON request over HTTP/1.

**What remains.** The first request of a Unix socket, or on another system than Linux, has no such bound. A request of several segments on a long idle connection can be rejected once. A model tester found that common: with a Python put every 0.7 s, a throttled member accepted 1 of 12. `TestJSONRequestOfTwoSegmentsThatArrivesLateInAPauseSucceeds` is its expected failure.

The kernel keeps only the arrival time of the last segment, so such a request looks like one whose headers came at the start of the pause, which must be rejected.
Left to try: a throttled process could poll its idle HTTP/1 connections between pauses, and so learn that they were empty. Closing them after each response was rejected by reading, because it adds handshakes to a throttled server.

**Test.** `faults.TestJSONRequestThatArrivesLateInAPauseSucceeds` fails without the fix.
