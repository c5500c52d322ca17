# Bug 125: clientv3's Grant and Revoke are applied twice (partly open)

- **Found by** the model tester `known`.
- **Symptom.** After a broken connection, one `Grant` creates two leases, and a `Revoke` that took effect fails with `lease not found`. etcd does the same.
- **Cause.** clientv3 treats both as repeatable, and sends no request ID.
- **Why a server cannot fix a broken connection.** In one history a client loses the response, reconnects and repeats `Grant(600)`. In another it gets the response, loses the connection before it acknowledges it, and grants a second lease. The server receives the same bytes. Returning the first lease in the second history would let one owner's `Revoke` delete the other's keys. The same two histories exist for `Revoke`, whose second call must fail.
- **A refusal does not help either.** An error for the doubtful call would be true in both histories, but the repetition usually reaches another member, which knows neither the client nor whether the first response arrived.
  It would have to refuse each grant with the TTL of a recent one, which is every grant of a starting fleet. The surplus lease costs less. A model reviewer found no other response that is right in both histories.
- **Fixed variant.** A member or proxy reported its own timeouts and lost forwarding connections as `Unavailable`, which clientv3 retries too. It now sends `request timed out` with the code `Unknown` (`server.TestGrantThatTimesOutIsNotRepeated`). The cost is that the application sees this timeout, as it does for a put.
- **Test.** `server.TestRepeatedGrantCreatesOneLease` and `TestRepeatedRevokeSucceeds` send what clientv3 sends, and are expected to fail. The surplus lease has no keys, and expires.
- **Through the proxy** a member's crash breaks no connection of the client, and the proxy repeats the call under its request ID (`proxy.TestMemberCrashRepeatsNoGrantOrRevoke`).
