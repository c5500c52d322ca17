# Bug 403: Tokens expired when their stream moved

Found by the model testers `access`, `proxy` and `record`. A rolling restart canceled watches through the proxy, a relay ended watches, and a restarted member refused a token in use.

**Cause.** The next member verified the token again. Most watches did not count as use, and a member listed only the extensions that it had granted itself.

**Fix.** Every open stream counts as use. Members list imported extensions too, and a restarted one reads them before it refuses a token.
A member marks the calls that continue a call whose token it has verified, and these ignore only the expiry. A proxy is not trusted so; it ends clientv3's stream with `Unavailable`, and the client logs in and resumes. So does a new watch on a stream whose JWT has expired.

Each member also saves its list in the data directory, four times per TTL and at a stop, and loads it at its start. A first version used `--marker-dir`, which a reboot empties.
The file is never synced, because a second writer's sync could consume an I/O error which the log must see. Its own goroutine writes it, so a hung disk does not stop the sharing.

**Test.** `test/auth/open_call_test.go`. The seven scripts pass.

**Cost.** Each member lists the extensions of all members. A new watch on a relayed stream with an expired JWT ends that stream. The saved list takes up to 4 MiB, and its tokens are readable by the member's user.

**Limit.** If all members crash at once, a token's TTL counts from its last saved use. Saving every use would make each read a write.
A run with an unsaved use and one without it leave the same disks, so a restart that accepts the token in the first also accepts an expired one in the second.
A grace period would therefore trade one more login for a token that outlives its TTL, and was rejected. `TestTokenGetsItsTTLFromItsLastUseBeforeAllMembersCrash` may fail.
