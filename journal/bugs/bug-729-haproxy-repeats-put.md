# Bug 729: through HAProxy in HTTP/2 mode, a member's crash applies a put twice (fixed)

- **Found by** a model tester.
- **Symptom.** In six kills, 10 of 26,737 puts of unique keys succeeded with version 2. With `mode tcp` none of 33,419 did. etcd has it too.
- **Cause.** HAProxy 2.6.12 answers `REFUSED_STREAM` for a request that it had passed to the killed member. That code promises that nothing was processed, so grpc-go sends the request again.
- **Wrong guess.** A plain put has no ID, so no fix seemed possible in a member. But HAProxy refuses only streams that have no response headers.
- **Fix.** A member or proxy sends the headers and a PING, and starts the call after the answer (`grpcserver/balancer.go`).
- **Who pays.** Only a connection whose SETTINGS allow the server to open streams. HAProxy 2.6 announced 100 and grpc-go nothing. From memory and unchecked, gRPC's other libraries announce nothing or 0.
  Comparing `:authority` with the member's URLs was rejected: it would charge every client of a DNS name or a TCP balancer.
- **Test.** `TestCrashBehindHTTP2BalancerAppliesNoPutTwice` had duplicates in 9 of 10 runs without the fix, and in 0 of 10 with it. Its cases with a proxy before or behind the balancer had none even without it.
- **TLS that offers HTTP/1.1 too** was served by `net/http`, which cannot send that PING. [Bug 1208](bug-1208-second-http2-server.md) removed that server. The test has a case for it now.

**Cost.** One round trip to the balancer for each unary call other than `Range`.
