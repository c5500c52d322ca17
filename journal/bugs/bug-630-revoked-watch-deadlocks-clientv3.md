# Bug 630: after an auth change, the next watch deadlocked clientv3

- **Found by** a model tester of the clients. 04687cf has it too; etcd does not.
- **Symptom.** After a revocation, a password change or `auth enable`, the next `Watch` and `Close` of a client with an idle watch never returned, in 18 to 20 of 20 clients.
- **Cause.** The old watch is canceled only when its stream next sends, so its cancellation and the new watch's rejection arrived together. clientv3 then waits for a goroutine that waits for it.
- **Fix.** If the user may have lost access since the stream's first watch, a denial ends the stream of a clientv3 instead. It logs in, resumes, and gets each answer singly (`api/auth_stream.go`).
  Another tester found that the proxy's clients still hung (bug 649).
  Revoked watches are canceled before the stream ends: on a busy machine, two rejections in a row after the reconnection deadlocked the client too.
- **Test.** `TestWatchAfterARevocationIsRejectedWithoutADeadlock`. In the tester's three scripts, none of 20 clients hangs.
- **Cost.** One reopened stream. A cancellation that an event causes can still coincide with a rejection.
