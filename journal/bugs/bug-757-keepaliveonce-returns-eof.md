# Bug 757: KeepAliveOnce returned EOF instead of trying another member

- **Found by** a model tester, once, and reproduced by a model developer.
- **Symptom.** While one member was cut off, `KeepAliveOnce` of a clientv3 with all endpoints failed with `EOF`.
- **Cause.** The member redirected the stream before a busy client had sent its request. clientv3 then returns the `io.EOF` of `Send`, and never reads the status.
- **Fix.** As for a watch stream, the member waits up to 1 s for the request before it redirects. The stream of `KeepAlive`, which has no deadline and requires a leader, does not wait.
- **Test.** `TestKeepAliveOnceOfABusyClientOutlastsACut` failed 5 of 6 runs without the fix, and none of 20 with it.
- **Cost.** None measured.
- **At a stop.** A stopping member or proxy now serves such a stream until it is 1 s old, as it does for other clients. `TestStoppingServerAwaitsTheRequestOfKeepAliveOnce` fails without that.
- **Without a leader.** A member that rejects a new stream with `no leader` now waits for the request too. `TestKeepAliveOnceOfABusyClientReportsAMissingLeader` got `EOF` instead of that error without this.
- **Open.** By reading, a call that requires a leader and has no deadline looks like the stream of `KeepAlive`, and the one moment at which a member ends its open streams with `no leader` can precede a `Send`. If the connection is lost before `Send`, clientv3 returns `EOF`
  without contacting any server, so none can prevent it. `TestKeepAliveOnceOutlastsAStopBeforeItsRequest` is an expected failure.
