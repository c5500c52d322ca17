# Bug 609: one client's unread RangeStreams block other clients

**Found by** a model tester of the clients.

**Symptom.** Large Ranges and all RangeStreams of other clients timed out, while the holder's connection carried other traffic.

**Cause.** `admission/progress.go` measures progress by connection, and each RangeStream reserves 6 MiB whatever its size.

**Fix.** A response that holds budget fails if its own HTTP/2 window stays closed for 4 s while others wait for that memory (`grpcserver/unread.go`),
on members and on the proxy. The connection and its other calls stay.

**Cost.** A client that pauses one list or backup for 4 s during a memory shortage has to repeat it. A connection that also carries JSON over HTTP/2 is still judged as a whole.

**Test.** `TestUnreadRangeStreamsBlockNoOtherClient`.

**Slow readers.** 30 RangeStreams that each read one message every 3 s never counted as unread, and still blocked another client's large Range.
A stream now adds up its waits for its own window. If it took under 0.5 MiB for each second of them, the rate that a connection needs, it fails.
That applies only while another connection waits, and this one holds over an eighth of the memory for large responses. `TestSlowlyReadRangeStreamsBlockNoOtherClient` fails without it.
A cap on each connection's streams was rejected: a proxy has many clients on one connection.

**Yielding.** A model tester still blocked another client's 20 MB Range with 30 RangeStreams that use 10 connections, share a proxy with that client, or pause 2 s instead of 3 s.
The cause was that a stream kept its memory for as long as its client chose. After a chunk that took 0.5 s, a stream now reads none ahead, and between chunks it queues for its memory again if others wait.
`TestRangeStreamsWithShorterPausesBlockNoOtherClient`, `TestSlowRangeStreamsOnManyConnectionsBlockNoOtherClient` and `TestSlowRangeStreamsBlockNoOtherClientOfTheirProxy` fail without that.

During a shortage, slow streams therefore take turns and last longer, so a compaction overtakes more of them. Faster ones do not yield, or all lists of a burst would finish last.

**Streams that cannot yield.** A backup keeps its encoder, and the chunks of a forwarded stream keep arriving. With 256 MiB for responses, 10 backups read at 0.8 MiB/s, or 30 forwarded
RangeStreams that pause 2 s after each chunk, delayed a list of 20 MB by over 10 s in 20 of 20 runs. They now have an eighth of that memory, taken from the part for pages, and wait only for each other.
A cap within the part for large responses was rejected: a list that needs all of it would wait at the head of its queue.
The tests are `TestSlowlyReadBackupsBlockNoOtherClient` and `TestSlowForwardedRangeStreamsBlockNoOtherClient`. They waited until the streams held 140 MiB, which no longer happens, and now wait until that memory stops growing.
The cost is fewer such streams at once: one backup or five forwarded RangeStreams with that budget.
