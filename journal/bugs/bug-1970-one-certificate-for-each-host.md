# Bug 1970: clients of one host and certificate, each with another member, pass for one client

**Open. Found by** a model, in the fix of [bug 2000](bug-2000-loopback-clients-on-every-member.md). Only a unit test has shown it.

**Symptom.** Under a fleet, a stop may send such a client its GOAWAY up to 5.5 s before the exit. Its calls and short leases can then time out, as in [bug 1940](bug-1940-early-goaway-for-one-endpoint.md).

**Cause.** The connection counts are those of one client with several endpoints. Only an endpoint check tells them apart, and that needs a read.

**Options.** To pace only the clients that passed a check would fix it, but would move a fleet that rarely reads at 3,000 a second, which overloads small machines. That was not measured.
It was built, by dropping `isIdentified` from `ListMovableConnections`. This bug's test passed, and `TestClientOfASharedKeyIsMovableOnlyWithProof` failed, because a client with its own certificate was no longer paced.
That is the usual fleet, so the change was not kept without a measurement at full size.

**Test.** `TestStopMovesNoClientWithOneEndpointEarly` in `internal/rpc/frontend` is expected to fail.
