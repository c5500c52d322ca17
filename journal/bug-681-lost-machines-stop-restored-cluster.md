# Bug 681: lost machines that booted again stopped the restored cluster

**Found by** a model tester. It came with the fixes of [bug 110](bug-110-foreign-directory.md) and [bug 501](bug-501-kubeadm-migration.md).

**Symptom.** Two survivors of five were restored with a new machine, and kept their flags. When two lost machines returned, both survivors exited at every start, and advised an empty directory.

**Cause.** Formation ignored the server's outdated list, but the check for another cluster's directory believed every formed peer in it.

**Fix** (`formation.Directory.CheckCluster`). A directory of a restored cluster, at its own peer URL, is contradicted only by members that serve, or whose cluster has added an unstarted member at that URL.
A sole voter keeps the strict rule. The error now first advises to stop the replaced cluster and keep the directory.
An emptied survivor joined whichever cluster had the longer log. Of several that list it, it now joins the only one that serves, and otherwise waits (`formation.SelectCluster`).

**Tests.** `TestReturnOfLostMachinesDoesNotStopRestoredCluster` and `formation.TestOnlyLiveClusterContradictsRestoredDirectory`. The tester's script holds.

**Cost.** Such a member on the wrong directory exits only once the other cluster serves, and releases before 0.4.0 do not report that. It cannot serve without a quorum of its own cluster.

**Limit.** If the former cluster regains a quorum and serves, the restored members that list it still exit, because clients would otherwise reach two stores.
An empty member whose only running listed peers belong to the former cluster joins that one.
`TestReturnOfFormerQuorumDoesNotStopRestoredCluster` is the expected failure of the first case.
