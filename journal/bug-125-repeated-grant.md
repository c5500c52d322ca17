# Bug 125: clientv3's Grant and Revoke are applied twice (open)

- **Found by** the model tester `known`.
- **Symptom.** After a broken connection, one `Grant` creates two leases, and a `Revoke` that took effect fails with `lease not found`. etcd does the same.
- **Cause.** clientv3 treats both as repeatable, and sends no request ID.
- **Why a server cannot fix it.** In one history a client loses the response, reconnects and repeats `Grant(600)`. In another it gets the response, loses the connection before it acknowledges it, and grants a second lease. The server receives the same bytes. Returning the first lease in the second history would let one owner's `Revoke` delete the other's keys. The same two histories exist for `Revoke`, whose second call must fail.
- **Not examined.** Whether a member or proxy ever chooses a retried error itself after the effect.
- **Test.** `server.TestRepeatedGrantCreatesOneLease` is expected to fail. The surplus lease has no keys, and expires.
