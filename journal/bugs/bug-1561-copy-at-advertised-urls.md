# Bug 1561: the proxy and the package move to a copy of the volumes at the advertised URLs (fixed)

**Found by** a model tester, with two sites that have the same private addresses.

**Symptom.** A drill ran on copies of all volumes. A client beside it had only production's external URLs, and about 185 of its 193 acknowledged puts went to the copy.

**Cause.** A steadykv cluster's ID counted as unique, but a copy has the same cluster and member IDs. Advertised URLs rank before given ones.

**First fix.** `Succession` also reports the random incarnation of the process, and the last 63 that it has heard from peers. None is read from disk.
A learned URL is used only once one has reported an incarnation that a given endpoint has reported too. The history covers members that have restarted or were removed since.
That proof concerns the client's network, so it holds until the cluster ID changes, also when all members restart or are replaced. No proof is needed if a given URL is one that the client would have learned.

| Rejected | Reason |
|---|---|
| A proof for each connection | After a restart of all members, a client whose given URLs are gone would have none. |
| Compare only the member's own incarnation | It needs a second connection to a given member, and fails once that one is down. |
| The incarnations in the configuration | The copy has them on disk. |

**Cost.** Each reconnection has one more small call, in the same round trip. A client that has never reached an advertised URL uses none after a restart of all members, until a given endpoint answers.
In a mixed cluster, an upgraded given member cannot prove a member of 0.5.0.

**What it left.** A given member of 0.5.0 gave no proof, so its advertised URLs were trusted as before. So was a copy that took over a URL that had led to the real cluster. A model developer showed both on real processes: the copy answered reads, and in the first case had an acknowledged put.

**Second fix.** [Each connection needs a proof](../proof-for-each-connection.md), and a member's history outlasts its restart. That answers the objection in the table's first row, except for a reboot of all members.

**Its cost.** With members of 0.5.0, a client uses only its given endpoints. After a reboot of all members at once, it needs one of them.

**Tests.** `failover_test.TestClientDoesNotMoveToACopyOfTheVolumes` with 0.5.0 and `TestClientDoesNotMoveToACopyAtAURLThatHadLedToItsCluster` fail without the second fix.
`TestClientWithOneGivenNameMovesToTheAdvertisedURLs`, `TestClientWhoseGivenMemberIsGoneSurvivesACrashOfAllOthers`, `TestClientWithOneGivenMemberSurvivesRebootsOfAllMembers` and `hedging.TestAdvertisedURLNeedsProofOfTheSameRunningCluster` cover what must continue.
