# Bug 1208: a pause starts the timed-out writes of clients that offer both h2 and HTTP/1.1 (fixed)

**Found by** a model tester, on real processes.

**Symptom.** A member or proxy was paused for 0.4 s. Of the puts that timed out meanwhile, 113-164 of 400 in JSON and 199 of 300 with clientv3 overwrote acknowledged ones.
The client's TLS handshake had offered both protocols, as Go's HTTP client does.

**Cause.** The frontend gave such a connection to the HTTP/2 server of `golang.org/x/net`. The PING after a pause existed only in `grpcserver`.

**Fix.** `grpcserver` is the only HTTP/2 server for clients. A request that is no gRPC call is a stream whose handler is an `http.Handler`, and the poller reads the connection.
The second gRPC transport and the separate code for GET requests are deleted. `arrival.go` has the rules for every write, and the gateway calls it for HTTP/1 too.
The server of forwarded calls lacked the checks as well, and so did every call without a timeout, such as a JSON request whose client has its own.

| Rejected | Reason |
|---|---|
| Select HTTP/1.1 if the client offers both | A gRPC client with that offer, or HAProxy, could no longer connect. |
| Scan frames below the second server | It can neither send a PING for us, nor say which request has which stream ID. |

**Cost.** About 350 lines that adapt a stream to `http.Handler`. Such a connection is no longer closed after 10 idle minutes; keepalive pings apply to it.
After a pause, a write without a timeout waits for one round trip, or about 2 s if its client answers no PING and sends nothing.
`BenchmarkUnrepeatableCall` took 1.2-2.7 µs before (median 1.5) and 1.3-2.6 µs after (median 1.4), with the same allocations, in six alternating runs on a busy machine.

**Tests.** `faults.TestNoRouteStartsAWriteThatTimedOutInAPause` had 300 of 300 late puts without the fix. `faults.TestForwardedWriteThatTimedOutInAPauseOfThePeerIsNotApplied` failed in 1 of 4 runs. `http_response_test.go` and `arrival_test.go` in `grpcserver` cover the parts.
