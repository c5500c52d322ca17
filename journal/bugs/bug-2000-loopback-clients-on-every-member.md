# Bug 2000: the fixes of bugs 1940 and 1942 missed two kinds of client

**Found by** a model tester, in the review of those fixes. It was never released.

**Symptom.** As in [bug 1940](bug-1940-early-goaway-for-one-endpoint.md), clients with one endpoint failed calls and lost leases in a restart under 2,200 others.
Either every member had clients of `127.0.0.1:2379`, which also delayed a stop by 7 s, or each host had one client for each member.

**Cause.** The members shared a network namespace, so a loopback source had one key on all, and the equal `:authority` passed for a balancer's.
And one connection here with one to a peer passed for one client, although only the address was equal.

**Fix.** An `:authority` of `127.0.0.1`, `::1` or `localhost` is never a balancer's, whatever the source: a container's mapped port has the same one on every host.
A first rule covered all loopback addresses, and took the delay from a balancer on the members' machine. The counts identify a client only if it has a certificate.

**Cost.** A balancer that its clients reach at one of those three names gets no delay, as before the paced stop.
A fleet without client certificates moves at 3,000 a second again, except for clients that an endpoint check has seen leave. The waits for returning clients still apply to it.

**Tests.** `TestLoopbackClientsOfSeveralServersAreNotBalanced` and `TestAddressWithoutACertificateDoesNotIdentifyAClient` in `internal/rpc/frontend`.
What remains is [bug 1970](bug-1970-one-certificate-for-each-host.md).
