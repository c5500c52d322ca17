# Bug 1501: two forced members form two clusters (open)

**Found by** a model, and first recorded in [After a lost quorum](../lost-quorum.md).

**Symptom.** Two members that cannot reach each other are started with `--force-new-cluster`, and both acknowledge writes. They keep doing so after the link returns. etcd does the same.

**Cause.** A forced member asks the old cluster's members only before it forms its cluster, and one that is unreachable counts as lost. Afterwards the two share no peer URL.

**Fix.** None was tried. During the cut, each has the files and messages of the only survivor.

**Test.** `backup.TestTwoForcedMembersThatCannotReachEachOtherFormOneCluster`, an expected failure.
