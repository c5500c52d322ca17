# Bug 1273: canceling tens of thousands of watches hangs the others of that stream

- **Found by** a model tester of the clients. etcd 3.7.4 has it too.
- **Symptom.** After clientv3 canceled 30,000 watches, the remaining one got no event and no error.
- **Cause.** clientv3 reads nothing while it waits to send. A member and the proxy read nothing while their responses were unread, so both windows filled.
- **Fix.** A member now stops reading only for unsent responses to create and progress requests. The others are bounded by the watches, whose memory is already paid for.
  The proxy sends under the relay's lock, so it queues the requests of clientv3 (`watchrelay.Backlog`), up to 4 KiB plus 64 bytes for each watch.
- **Cost.** In the proxy and the Go package, a watch request passes to another goroutine.
- **Not covered.** By reading, a stream that a member relays because its static JWT has expired ([bug 689](bug-689-moves-end-watches-with-static-jwt.md)) has no such queue.
- **Tests.** `clients.TestMassCancellationHangsNoOtherWatchOfTheStream` and `TestMassCancellationThroughTheProxyHangsNoOtherWatchOfTheStream` both failed without the fix.
  Their timeout is now the harness's, because a hang lasts for ever and a busy machine can need over 10 s for the cancellations.
