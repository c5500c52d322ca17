# Bug 401: clientv3's streams stayed on a cut-off member

Found by the model testers `streams` and `contracts`. With two endpoints, renewed leases expired and watches were silent beside a healthy member. With three, successive watches got `no leader` or no event.

**Cause.** Calls and streams share one round robin, so a login or a periodic call returned each attempt to the same member. That member took the client for one without another endpoint, and held its streams.

**Fix.** `api/route_blocked.go` applies while a member can neither serve nor forward. It refuses a watch stream with `REFUSED_STREAM`, which gRPC repeats on the next endpoint without a login, and keeps one only if refused streams return at once, for about 5 s.
That failed for keepalive streams: clientv3 calls their `Context` method, which disables gRPC's retry. They get a GOAWAY instead, and the next connection is held for 0.8 s, so that the next stream opens elsewhere.

**Test.** `TestStreamsWithPasswordLeaveCutOffMember`. The three scripts pass.

**Cost.** Without a quorum, each member causes up to 500 reconnections a second, and new gRPC connections from those addresses wait up to 0.8 s. A client that keeps opening concurrent watch streams can still pass for one without another endpoint.
