# Bug 610: A Lock that outlasted its token failed and kept its key

Found by the model tester `tester2`. After a wait beyond `--auth-token-ttl`, Lock returned `invalid auth token`, but its key held the lock.

**Cause.** Each internal call, including the cleanup, verified the token's expiry again.

**Fix.** A member verifies the token when the call starts, and its internal calls ignore the expiry, as in bug 403.

A proxy cannot vouch for a token. So after half of a JWT's remaining life it repeats a waiting call on a member, which takes over the key and keeps its place.

**Test.** `TestWaitingLockOutlastsItsToken` and `TestWaitingLockOnProxyOutlastsItsJWT`. The script passes.

**Cost.** That handover writes the key once more. Like any stream with a JWT, the call then fails if its member does after the expiry.
