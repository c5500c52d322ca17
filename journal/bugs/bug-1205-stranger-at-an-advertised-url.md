# Bugs 1205, 1206 and 1312: the proxy and the package moved to another cluster at an advertised URL (fixed)

- **Found by** a model tester with two sites that have the same private addresses. After an outage of 3 s, a client followed the local site's restored cluster for good (1205).
  With etcd it needed no fault, because equal flags give equal IDs (1206). Behind a proxy, the package mixed that connection with direct ones, and a fifth of its puts failed with `Unimplemented` (1312).
- **Cause.** An advertised URL is meant for the cluster's own network, and can lead anywhere from the client's. The fact of a restore, or etcd's cluster ID, counted as proof that it led to the same store.
- **Fix.** A restored cluster is followed only at a URL that the user gave. If no server of the cluster has answered `Succession`, its ID proves nothing, and only the given URLs are used. That covers etcd, a proxy and release 0.4.0.
  A stranger at an advertised URL no longer keeps a client from following a real restore. A write that `SetEndpoints` has sent to a server without request IDs is repeated without one.
- **Rejected.** Following a cluster that descends from the current one: a restore drill descends from it too.
- **Cost.** A client whose given URLs are all gone needs a restart after a restore. With etcd or 0.4.0, it masks a fault only among the given endpoints.
- **Tests.** `hedging.TestProxyFollowsNoClusterAtAnAdvertisedURL`, and in `test/failover`, `TestClientUsesOnlyTheGivenEndpointsOfEtcd`, `TestClientOfAProxyStaysWithIt` and `TestWriteFollowsSetEndpointsToEtcd`.
