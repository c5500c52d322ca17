# Bug 403: Tokens expired when their stream moved

Found by the model testers `access`, `proxy` and `record`. A rolling restart canceled watches through the proxy, a relay ended watches, and a restarted member refused a token in use.

**Cause.** The next member verified the token again. Most watches did not count as use, and a member listed only the extensions that it had granted itself.

**Fix.** Every open stream counts as use. Members list imported extensions too, and a restarted one reads them before it refuses a token.
A member marks the calls that continue a call whose token it has verified, and these ignore only the expiry. A proxy is not trusted so; it ends clientv3's stream with `Unavailable`, and the client logs in and resumes. So does a new watch on a stream whose JWT has expired.

Each member also saves its list in the data directory, four times per TTL and at a stop, and loads it at its start. A first version used `--marker-dir`, which a reboot empties.
The file is never synced, because a second writer's sync could consume an I/O error which the log must see. Its own goroutine writes it, so a hung disk does not stop the sharing.

**Test.** `test/auth/open_call_test.go`. The seven scripts pass.

**Cost.** Each member lists the extensions of all members. A new watch on a relayed stream with an expired JWT ends that stream. The saved list takes up to 4 MiB, and its tokens are readable by the member's user.

**Uses between two saves.** The same goroutine appends each use to the file at once, then pauses for 20 ms, or longer to stay below 256 KiB/s. The records have the exact expiry, so no token outlives its TTL.
That adds unsynced writes to the data directory, and the file can reach 8 MiB. The effect on latency was not measured.
The tests are `TestAppendedExtensionEndsOneTTLAfterTheLastUse` and `TestTokenUseIsSavedBeforeThePeriodicSave`.

**Open.** If all members crash, a use within that pause is lost, and after a power loss so is every use that the kernel had not written. The token's TTL then counts from its last saved use.
A run with an unsaved use and one without it leave the same disks, so a restart that accepts the token in the first also accepts an expired one in the second.
A grace period would therefore trade one more login for a token that outlives its TTL, and was rejected. `TestTokenGetsItsTTLFromItsLastUseBeforeAllMembersCrash` may fail.

**Left to try.** A call could wait until a log entry with its use has committed, at most once a second for each token. A majority masks a slow disk, which a wait for the local file would not.
That needs a new command, and makes some reads depend on writes.
