# Bug 757: KeepAliveOnce returned EOF instead of trying another member

- **Found by** a model tester, once, and reproduced by a model developer.
- **Symptom.** While one member was cut off, `KeepAliveOnce` of a clientv3 with all endpoints failed with `EOF`.
- **Cause.** The member redirected the stream before a busy client had sent its request. clientv3 then returns the `io.EOF` of `Send`, and never reads the status.
- **Fix.** As for a watch stream, the member waits up to 1 s for the request before it redirects. The stream of `KeepAlive`, which has no deadline and requires a leader, does not wait.
- **Test.** `TestKeepAliveOnceOfABusyClientOutlastsACut` failed 5 of 6 runs without the fix, and none of 20 with it.
- **Cost.** None measured.
- **Open.** By reading, a call that requires a leader and has no deadline looks like that stream. A stream that a stop, `no leader` or a lost connection ends before its `Send` can return `EOF` too; a model tester saw one or two in each rolling restart. No server can prevent that for a lost connection. `TestKeepAliveOnceOutlastsAStopBeforeItsRequest` is an expected failure.
