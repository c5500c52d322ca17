# Bug 610: A Lock that outlasted its token failed and kept its key

Found by a model tester. After a wait beyond `--auth-token-ttl`, Lock returned `invalid auth token`, but its key held the lock.

**Cause.** Each internal call, including the cleanup, verified the token's expiry again.

**Fix.** A member verifies the token when the call starts, and its internal calls ignore the expiry, as in bug 403.

**Test.** `TestWaitingLockOutlastsItsToken`. The script passes.

**Cost.** None measured.

## On a proxy

Members treat a proxy as a client, so it cannot vouch for a token.

**Undone.** Repeating the call on a member caused bug 648.
Waiting on one watch of all contenders from 10 s before the expiry caused bugs [714](bug-714-lock-waiters-take-quadratic-memory.md) and [715](bug-715-lock-granted-from-old-events.md).

**Fix.** Before a call with a JWT waits, the proxy obtains a ticket from a member (`lockservice/lock_token.go`).
That is an HMAC of the JWT, the existing key, its create revision and the call's claim, under a key derived from the one that signs JWTs.
Members with only a `pub-key` use the [keys of login proofs](../login-waves.md#the-key-of-a-proof) instead: `TestWaitingLockOnProxyOutlastsJWTOfAnotherIssuer`.
After `invalid auth token`, the ticket lets any member finish that wait or delete that key. The JWT's signature, password and permissions are still checked.
Neither step creates a key or changes a value (648), a waiter keeps only its ticket (714), and a linearizable read grants the lock (715).
Without a ticket, the call behaves as before.

**Tests.** `TestWaitingLockOnProxyOutlastsItsJWT`, `TestProxyKeepsLockQueueAfterJWTsExpire` and `TestLockTokenAuthorizesOnlyItsKeyAndToken`.
In a tester's workload of 192 contenders with 2 s JWTs and 45 s of random faults, 2,384 calls got `invalid auth token` before and 12 after, in one run each. None did without faults. No lock had two holders.

**Cost.** One more read for each such waiter, and three internal methods on the members' client port.
6,000 waits with tickets raised one member from about 115 MiB to 390-515 MiB.

**Open.** The call still fails and leaves its key if the JWT expires between the creation of the key and the ticket's issue, or if it reaches a member of an earlier release.

A ticket that is issued before the key's creation was rejected by reading. It cannot name the key's revision, so it would let an expired JWT delete a key that another call creates later with that name and lease.
A ticket in the response of the write that creates the key has no such flaw, and has not been built.
