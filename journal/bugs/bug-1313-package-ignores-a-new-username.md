# Bug 1313: the Go package ignored a change of `Client.Username`, and drops outgoing metadata (partly fixed)

- **Found by** a model reviewer. After a rotation to another user, puts failed with `invalid auth token` once the old user was deleted.
- **Cause.** The package mirrors clientv3's token from the logins of one name, which it fixed at creation. clientv3 reads the public field for each login.
- **Fix.** It compares a login with that field, on the goroutine on which clientv3 has just read it.
- **Open.** Other outgoing metadata, such as `traceparent`, is dropped: `upstream.Metadata` is a small comparable value with fixed fields.
- **Tests.** `failover.TestLoginFollowsAChangeOfUsername`; `failover.TestOutgoingMetadataReachesTheServer` is an expected failure.
