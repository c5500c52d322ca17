# Bug 1680: if one member advertises the given URL, clients move to a copy at the other URLs (fixed)

**Found by** a model tester, with the two sites of bug 1561. Only the first member advertised an external URL, and the client was given that one.

**Symptom.** Without a fault, 1,218 of the package's 1,401 acknowledged puts were only in the copy. The proxy and 0.5.0 did the same.

**Cause.** One given or proven advertised URL made the client trust all others, without a comparison of incarnations.

**First fix, since removed.** That trust became a default. A voter's URL that has never had a proof is refused if its process knows no incarnation of a given or proven
endpoint, while such a voter is connected, usable and has peers. All voters probe each other, so two of one cluster share an incarnation.
If the refused process has peers too, the client probes the connected voter. A response shows a quorum, and the URL then needs a proof even after that voter has failed.

| Rejected | Reason |
|---|---|
| A proof for each URL | A client that is given an isolated member's advertised URL could not reach the majority (bug 1681). Nor could it use an undialed URL after a restart of all members. |
| A permanent refusal without the probe | A member that is isolated while all its peers restart also has no incarnation in common with them. |
| Comparing replicas | They do not hear all members, and a connection's list is from its start, so real replicas would be refused. |

**Cost.** At most one probe for each refused connection. If the given member is isolated and all its peers have restarted since, a new client reaches them only once that member has failed its probes.
A restarted voter at a URL without a proof is refused until it has heard a peer, while another voter is usable.

**What it left.** The copy was still used if the client first dialed it while no given or proven voter was usable, or if that voter had no peers when the client connected.
Replicas, members of 0.5.0 and processes with a full history were not compared. The probe caused bug 1721.

**Second fix.** [Each connection needs a proof](../proof-for-each-connection.md), whatever URL was given, and for replicas too. A member's history outlasts its restart, so the real majority has that proof.

**Its cost.** What remains of bug 1681 now also concerns a client that was given an advertised URL.

**Tests.** `hedging.TestCopyIsNotUsedWhileTheGivenMemberIsIsolated` and, on real processes, `failover_test.TestClientOfAnIsolatedVoterDoesNotMoveToACopyOfItsPeers` fail without the second fix. `TestOneRealAdvertisedURLDoesNotAdmitACopyAtTheOthers` has the first symptom.
`TestIsolatedVoterLeadsToItsRestartedPeersAtOnce` replaces a test that required the use of URLs without a proof. `TestRestartedMemberIsUsedAfterTheGivenOneHasStopped` now gives the restarted member a known peer.
