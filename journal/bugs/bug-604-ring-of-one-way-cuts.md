# Bug 604: a ring of three one-way cuts stops writes

**Found by** a model tester of the core.

**Symptom.** No leader was elected until a link healed.

**Cause.** A relay needs both directions of two links, and the sequenced channel needs its acknowledgements. In the ring no link has both.

**Fix.** The transport sends a session's UDP packets through a third member in the direction that is cut (`transport/tunnel.go`). Consensus
then sees three working links, and no rule of it changes. The tunnel is used only between links on which TCP has failed, so single cuts are relayed as before.

**Tests.** `transport.TestRingOfOneWayCutsDeliversMessages`, `transport.FuzzTunnelPayload` and `TestRingOfOneWayCutsStopsNoWrites`.
With packet filters between three namespaces (MTU 1500), the first put succeeded after 2.1 s, and then all 1,743 of 73 s, of up to 1 MiB.

**Cost.** Two new kinds of UDP packet, which earlier releases drop and count as rejected. Writes stop for about 2 s when the ring begins.

**Open.** A member that restarts within the ring has no session, because the handshake needs TCP. With three members, writes then stop until a link heals.
A fix needs a handshake, with TLS, over datagrams that a third member forwards without a session of its own, and was not attempted.
`TestRestartInARingOfOneWayCutsStopsNoWrites` is an expected failure.
The restarted member could instead forward the other two members' packets without a session. That was rejected unbuilt, because any host could then send packets to the peers through it.

**Without a new protocol.** With packet filters between three namespaces, the restarted member had no session in three of three trials, and writes resumed within 0.5 s after any one of the three links healed.
Every path from one survivor back to the other passes through that member. Peers accept its packets only with a session's token, which only the TCP handshake carries, so no rule of routing or elections can help.
That leaves storing sessions across a restart, which was also rejected unbuilt. The packet number is the AES-GCM nonce, so an old copy of the disk would repeat nonces under the stored key, and a wiped member would still have no session.
