# Bug 610: A Lock that outlasted its token failed and kept its key

Found by a model tester. After a wait beyond `--auth-token-ttl`, Lock returned `invalid auth token`, but its key held the lock.

**Cause.** Each internal call, including the cleanup, verified the token's expiry again.

**Fix.** A member verifies the token when the call starts, and its internal calls ignore the expiry, as in bug 403.

**Test.** `TestWaitingLockOutlastsItsToken`. The script passes.

**Cost.** None measured.

**Open.** On a proxy, a JWT that expires during the wait still has that effect: `TestWaitingLockOnProxyOutlastsItsJWT`. Members treat a proxy as a client, so it cannot vouch for a token.
Repeating the call on a member caused bug 648, and was undone.
So was waiting on one watch of all contenders from 10 s before the expiry, which caused bugs [714](bug-714-lock-waiters-take-quadratic-memory.md) and [715](bug-715-lock-granted-from-old-events.md).
clientv3 with a password logs in again and repeats the call, so it is not affected.
