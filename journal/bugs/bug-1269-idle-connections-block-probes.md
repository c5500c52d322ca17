# Bug 1269: 32 idle connections to the metrics port block the probes (fixed)

**Found by** a model tester, on real processes.

**Symptom.** After 32 HTTP clients with keep-alive had each made one request, 10 of 10 probes of `/livez` timed out on a healthy member.

**Cause.** The metrics URLs have 32 descriptors. A connection kept its own for 10 idle minutes, for 30 s of silence, or for ever with an incomplete body or an unread response.

**Fix.** While a new connection waits for a descriptor, the listener closes the one that has waited longest for its client (`frontend/idle_eviction.go`).
Each response then also has `Connection: close`, so that busy clients take turns.

| Listener | Closed after |
|---|---|
| Metrics URLs | 0.5 s without a request, or within one. 50 ms without a request, once new connections have waited for 0.5 s without a break |
| Client URLs | 1 s without a request in HTTP/1, or before the protocol is known. Never a request in progress, or an HTTP/2 connection |

| Rejected | Reason |
|---|---|
| More descriptors | It moves the limit, and changes the documented `LimitNOFILE`. |
| No keep-alive on the metrics URLs | It leaves silent and slow connections, and costs each scrape a handshake. |
| Always 50 ms | A burst of ordinary scrapes with TLS would lose its slower handshakes. |

**Cost.** None while descriptors are free. Otherwise a scrape or probe that takes over 0.5 s can be closed.

Bug 1640 replaced these timeouts with ones that count only the wait for the client.

**What remains.** HTTP/2 clients can still take all descriptors of the client URLs. That is why the metrics URLs have their own.

**Tests.** `server.TestOtherConnectionsToTheMetricsURLBlockNoProbe`, with six kinds of connection on a member and a proxy, and `frontend.TestSilentConnectionGivesItsDescriptorToANewOneAndAGRPCConnectionDoesNot`.
