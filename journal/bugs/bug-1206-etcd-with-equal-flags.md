# Bug 1206: with etcd, the package wrote to another cluster with equal flags (fixed)

- **Found by** a model tester.
- **Symptom.** Without any fault, writes went to a second etcd cluster at an advertised URL.
- **Cause.** etcd derives its IDs from its flags, and the package took an equal cluster ID as proof of the same store.
- **Fix.** If no server has answered `Succession`, only the given URLs are used.
- **Test.** `TestClientUsesOnlyTheGivenEndpointsOfEtcd` in `test/failover`.

[Bug 1205](bug-1205-stranger-at-an-advertised-url.md) has the change that it shares with other bugs.
