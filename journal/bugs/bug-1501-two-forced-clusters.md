# Bug 1501: two forced members form two clusters (fixed once they reach each other)

**Found by** a model, and first recorded in [After a lost quorum](../lost-quorum.md).

**Symptom.** Two members that cannot reach each other are started with `--force-new-cluster`, and both acknowledge writes. They kept doing so after the link returned, as etcd does.

**Cause.** A forced member asked the old cluster's members only before it formed its cluster, and one that is unreachable counts as lost. Afterwards the two share no peer URL.

**Fix** (`formation/rival.go`). A forced single voter that has taken the peer URL of a voter in its source asks the others at its start, and then each second.
If one of them was forced from the same source, which the random generations show, one cluster stops and keeps its directory. The order is that of other restores:
the earlier stops, unless it has served since before the later one formed. A single voter also stops for a cluster that has grown. Deleting the conflict file reverses the order.

**Cost.** A volume snapshot that is forced at a lost voter's peer URL is such a cluster too.

**Limit.** While they cannot reach each other, both serve. No rule can prevent that: each has the files, flags and messages of the only survivor, for which the flag exists.

**Second fix.** Grown clusters keep asking, and [the first meeting](bug-2392-unrecognized-rivals.md) orders two of them (`backup.TestOneOfTwoGrownForcedClustersStops`).

**Why no fix is left.** Without a message between the two, each has the inputs of the only survivor, so a rule that stops one also stops that survivor. Once both have left all peer URLs of the source, neither has an address of the other.

**Tests.** `backup.TestEarlierForcedMemberDoesNotStartBesideALaterOne`, `TestEarlierForcedMemberStopsOnceItReachesALaterOne` and `formation.TestOnlyOneOfTwoRivalsStops`.
`backup.TestTwoForcedMembersThatCannotReachEachOtherFormOneCluster` is the expected failure for the limit. It drops the peer traffic between the two, and both acknowledge a write.

**Review.** A model tester found that the argument omits two fixes, which are left to try: a third old member as a witness, and the operator's consent for each silent voter.
