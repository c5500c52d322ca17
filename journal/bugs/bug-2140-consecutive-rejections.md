# Bug 2140: clientv3 deadlocks on consecutive rejections of its last watches (partly open)

- **Found by** a model tester, once, in a record of random faults with changing permissions. It is the race that [bug 630](bug-630-revoked-watch-deadlocks-clientv3.md) avoided for a revocation on an open stream.
- **Symptom.** A watch channel never closed. The goroutine dump had the stream waiting for a resumed watch, and that watch waiting to report its end to the stream.
- **Cause.** clientv3 ends a stream when it has no watch left, and does not count a rejected one that it is still closing. That needs a goroutine to be delayed for one round trip between two rejections.
- **Mitigation.** On a stream of clientv3 without a permitted watch, the second denial waits 100 ms, the third half of that, and so on. A thousand denials take 0.75 s longer.
- **Why no response fixes it.** The client does not say when it has closed a rejected watch, and an error for the whole stream after a rejection has the same race. Such an error in place of the first rejection would end the permitted watches that follow.
- **Not measured.** 1,000 clients with three rejected watches each did not hang in two runs, with or without the delay.
- **Tests.** `auth.TestClientV3GetsTimeBetweenTheRejectionsOfItsOnlyWatches` fails without the delay. `TestEachWatchOfAClientWithoutCredentialsEndsAfterAuthEnable` may fail.
