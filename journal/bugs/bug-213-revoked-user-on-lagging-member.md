# Bug 213: a lagging member replayed events and renewed leases for a revoked user

- **Found by** the model tester `known`.
- **Cause:** streams confirmed only denials with the leader.
- **Fix:** the leader refuses a renewal that was checked with an outdated auth state. A new watch waits for a read index, or relies on a recent confirmation that auth is disabled. [The design](../current-auth-state.md) has the options.
- **Tests:** `test/auth/current_state_test.go` and `test/auth/renewal_test.go`.
- **Below cluster version 4** the rule of release 0.4.0 stays: a member that lacks the user `root` serves streams without a token, and renewals by datagram use its own state.
