# Bug 403: Tokens expired when their stream moved

Found by the model testers `access`, `proxy` and `record`. A rolling restart canceled watches through the proxy, a relay ended watches, and a restarted member refused a token in use.

**Cause.** The next member verified the token again. Most watches did not count as use, and a member listed only the extensions that it had granted itself.

**Fix.** Every open stream counts as use. Members list imported extensions too, and a restarted one reads them before it refuses a token.
A member marks the calls that continue a call whose token it has verified, and these ignore only the expiry. A proxy is not trusted so; it ends clientv3's stream with `Unavailable`, and the client logs in and resumes. So does a new watch on a stream whose JWT has expired.

Each member also saves its list in `--marker-dir`, four times per TTL and at a stop, and loads it at its start.

**Test.** `test/auth/open_call_test.go`. The seven scripts pass.

**Cost.** Each member lists the extensions of all members. A new watch on a relayed stream with an expired JWT ends that stream. The saved list takes up to 4 MiB, and its tokens are readable by the member's user.

**Open.** If all machines reboot at once, a token that was issued more than a TTL ago is refused, and its client must log in again: `TestTokenInUseSurvivesRebootOfAllMembers`.
The list is not in the data directory, because a second writer that syncs that directory could consume an I/O error which the log must see.
