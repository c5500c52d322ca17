# Bug 680: a revoked permission crashed clientv3 processes

- **Found by** a model tester of the fix for bug 630.
- **Symptom.** `panic: send on closed channel` in clientv3. One watch lost its permission, another kept it, and the client opened a denied watch: 7 of 8 processes died within 213 revocations.
  That trigger was new; 04687cf has the same panic after a progress request (bug 683).
- **Cause.** clientv3 closes the channel of a canceled watch at once, removes the watch later, and meanwhile sends progress for the whole stream (watch ID -1) to that channel.
  The end of a stream avoided such progress only while the cancellation was still queued. etcd cancels no watch in this way.
- **Fix.** Once clientv3 has received a cancellation that it did not request, for a permission or a lost value, its stream sends one progress response for each watch instead (`watch/split_progress.go`).
  The conversion happens when a response leaves the queue, because a cancellation can be inserted before queued progress. It therefore covers requests, drains and the end for a login.
- **Not chosen.** Ending the conversion at the client's own cancel request needs a set of IDs that a client can grow. Other clients expect watch ID -1, and still get it.
- **Not affected.** clientv3 closes no channel for a compacted watch, by its source in 3.7.4.
- **Test.** `watch.TestProgressIsSplitAfterASentRevocation`, `watch.TestQueuedProgressIsSplitAfterARevocation`. The tester's script has no panic in 480 revocations.
- **Cost.** For the rest of such a stream, a progress request takes one response for each watch.
