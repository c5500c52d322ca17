# Bug 610: A Lock that outlasted its token failed and kept its key

Found by a model tester. After a wait beyond `--auth-token-ttl`, Lock returned `invalid auth token`, but its key held the lock.

**Cause.** Each internal call, including the cleanup, verified the token's expiry again.

**Fix.** A member verifies the token when the call starts, and its internal calls ignore the expiry, as in bug 403.

**Test.** `TestWaitingLockOutlastsItsToken`. The script passes.

**Cost.** None measured.

**The proxy.** Members treat it as a client, so it cannot vouch for a JWT. Repeating the call on a member caused bug 648, and was undone.
From 10 s before the expiry, the call now waits on one watch of all contenders, which outlasts the token and shows when its key is the oldest (`lockservice/token_expiry.go`).
The tests are `TestWaitingLockOnProxyOutlastsItsJWT` and those in `test/auth/proxy_lock_test.go`.
With that watch for every call, 1,000 contenders took 24 to 26 s instead of 3.6 to 4.6 s, in three alternating runs on a busy machine. So only calls near the expiry use it.

**Open.** After the expiry the proxy has no credential with which to write or to open a stream. A call that is canceled then, loses its member or shares its key with a later call
fails and leaves its key until the lease ends: `TestCanceledLockWithExpiredJWTDeletesItsKey`. A credential for that would be available to every client, and let it write after its JWT's expiry.
