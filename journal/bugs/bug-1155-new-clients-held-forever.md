# Bug 1155: a drained member held every new client with a short timeout (fixed)

- **Found by** one failure of `faults.TestMaintenanceOfAZone` on a loaded machine. Release 0.4.0 has the same code.
- **Symptom.** A cordoned member answered no `Status` call for a minute. Each call had a new connection and a timeout of 1 s.
- **Cause.** Each GOAWAY causes the hold of one connection from its address. A held connection that its client closed always renewed that expectation, because gRPC reconnects after its
  connect timeout. If the expected client had exited, or was served because another connection arrived first, each new client was held, timed out before its probe, and caused the hold of the next.
- **Reproduction.** Cordon a member, close a client whose connection it holds, and call `WaitForLeader`: a timeout after 60 s without the fix, and 1.0 s with it (one run each).
  The original test passed 32 of 32 runs on two CPUs without the fix, and the log of its failure names no member, so this cause is inferred for that run.
- **Fix.** A connection that is closed within 15 s renews the expectation only once. Never renewing it would serve a fleet whose connect timeouts began while the listener was paused.
- **Bound.** For each expected client that is gone, up to two new connections from its address can still time out in a hold.
- **Tests.** `frontend.TestClientsWithShortTimeoutsAreNotHeldForever` fails without the fix. `TestClientIsHeldAgainAfterEachConnectTimeout` covers the remaining renewal.
