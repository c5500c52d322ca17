# Bug 682: after a graceful restart of the proxy, clientv3 resumed its watches too early

- **Found by** a model tester of the proxy and the clients. 04687cf has it too.
- **Symptom.** After SIGTERM and a restart of the proxy, a watch without a start revision got a put from before its creation. After a compaction, an idle watch ended as compacted.
- **Cause.** clientv3 resumes a watch that has received nothing *at* its "created" revision. A stopping member sends progress first, but the proxy did so only when a stream ended for a login.
- **Fix.** A stopping proxy sends it too, unless a send has failed on that stream (`proxy/stream.go`).
- **Test.** `proxy.TestIdleWatchGetsNoEarlierWriteAfterAGracefulRestart`. The tester's script passes with and without a compaction.
- **Cost.** One response for each idle watch of clientv3. Applications see it, as they do when a member stops.
- **Limits**, by reading. The proxy sends the last revision that it knows, and learns of a compaction about 50 ms late, or later from a member with many streams.
  A stream that stops between two fragments gets no progress, nor does one whose proxy or member is killed (bugs 130 and 692).
