# Bug 609: one client's unread RangeStreams block other clients

**Found by** a model tester of the clients.

**Symptom.** Large Ranges and all RangeStreams of other clients timed out, while the holder's connection carried other traffic.

**Cause.** `admission/progress.go` measures progress by connection, and each RangeStream reserves 6 MiB whatever its size.

**Fix.** A response that holds budget fails if its own HTTP/2 window stays closed for 4 s while others wait for that memory (`grpcserver/unread.go`),
on members and on the proxy. The connection and its other calls stay.

**Cost.** A client that pauses one list or backup for 4 s during a memory shortage has to repeat it. A connection that also carries JSON over HTTP/2 is still judged as a whole.

**Test.** `TestUnreadRangeStreamsBlockNoOtherClient`.

**Open.** 30 RangeStreams that each read one message every 3 s never count as unread. While their connection carries other traffic, they still block another client's large Range.

**Expected failure.** `TestSlowlyReadRangeStreamsBlockNoOtherClient`.
