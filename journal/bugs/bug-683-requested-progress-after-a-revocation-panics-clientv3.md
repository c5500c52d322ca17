# Bug 683: revoking a role crashed clientv3 processes that request progress

- **Found by** a model tester of the proxy and the clients. 04687cf has it too; etcd does not.
- **Symptom.** `panic: send on closed channel` in 40 of 60 clients that had queued events and requested progress every 100 ms, as kube-apiserver does.
- **Cause.** That of bug 680, in the answer to a progress request, on a member and in the proxy.
- **Fix.** That of bug 680. A member sends the proxy progress for the whole stream as before, and the proxy converts it for clientv3 (`Relay.sendSplitProgress`). No request is delayed or dropped.
- **Test.** `auth.TestClientV3GetsProgressForEachWatchAfterARevocation`, `watchrelay.TestProgressOfClientV3IsSplitAfterAnUnrequestedCancellation`.
  In the tester's script, 0 of 60 clients panic, directly and through the proxy.
- **Cost.** That of bug 680.
