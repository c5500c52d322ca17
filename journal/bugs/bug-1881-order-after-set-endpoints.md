# Bug 1881: for 5 s after `SetEndpoints` added a proxy, a canceled write still overtook a later one (fixed)

**Found by** a model tester, on real processes, as a gap in [bug 1562](bug-1562-proxy-beside-members.md)'s fix.

**Symptom.** A put was delayed behind the first proxy, which was killed. It overwrote a put that the second proxy had acknowledged, in 3 of 3 runs.

**Cause.** With one URL, the client asks for no session of its own, and remembers for 5 s that it has none. That outlasted the change of the endpoints. So did a rejection by a proxy of 0.5.0 outlast the move to an upgraded one.

**Fix.** With several URLs, the absence of sessions holds only while the writes go to the connection that was asked for one.

**Cost.** With etcd or proxies of 0.5.0, the first write after a change of the server waits for two rejected calls.

**What remains** of bug 1562: a write that was sent while the client had one URL has no ID, so it cannot be retired.

**Tests.** `failover_test.TestCanceledPutDoesNotOvertakeJustAfterSetEndpointsHasAddedAProxy` and `TestClientOpensASessionAtOnceAfterLeavingAProxyOfTheLatestRelease` fail without the fix.
