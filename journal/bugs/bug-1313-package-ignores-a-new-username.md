# Bug 1313: the Go package ignored a change of `Client.Username`, and dropped outgoing metadata (fixed)

- **Found by** a model reviewer. After a rotation to another user, puts failed with `invalid auth token` once the old user was deleted.
- **Cause.** The package mirrors clientv3's token from the logins of one name, which it fixed at creation. clientv3 reads the public field for each login.
- **Fix.** It compares a login with that field, on the goroutine on which clientv3 has just read it.
- **Second part.** Other outgoing metadata, such as `traceparent`, was dropped. It is now sent, except for the fields of HTTP/2, gRPC and steadykv itself. Invalid or over 16 KiB of metadata fails only its call, because all calls share a connection.
- **Tests.** `failover.TestLoginFollowsAChangeOfUsername`, and `failover.TestOutgoingMetadataReachesTheServer`, which was an expected failure.
