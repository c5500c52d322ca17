# Bug 681: lost machines that booted again stopped the restored cluster

**Found by** a model tester. It came with the fixes of [bug 110](bug-110-foreign-directory.md) and [bug 501](bug-501-kubeadm-migration.md).

**Symptom.** Two survivors of five were restored with a new machine, and kept their flags. When two lost machines returned, both survivors exited at every start, and advised an empty directory.

**Cause.** Formation ignored the server's outdated list, but the check for another cluster's directory believed every formed peer in it.

**Fix** (`formation.Directory.CheckCluster`). A directory of a restored cluster, at its own peer URL, is contradicted only by members that serve, or whose cluster has added an unstarted member at that URL.
A sole voter keeps the strict rule. The error now first advises to stop the replaced cluster and keep the directory.
An emptied survivor joined whichever cluster had the longer log. Of several that list it, it now joins the only one that serves, and otherwise waits (`formation.SelectCluster`).

**Tests.** `TestReturnOfLostMachinesDoesNotStopRestoredCluster` and `formation.TestOnlyLiveClusterContradictsRestoredDirectory`. The tester's script holds.

**Cost.** Such a member on the wrong directory exits only once the other cluster serves, and releases before 0.4.0 do not report that. It cannot serve without a quorum of its own cluster.

**Second fix** (`internal/member/replaced_cluster.go`, `formation.DropReplacedClusters`). A quorum of the former cluster still stopped the restored one, and an empty survivor joined the former if no other listed peer ran.
The [record in the marker directory](bug-112-wiped-founders.md) shows which cluster ran at a peer URL last. A restored member stores that ID once its own cluster has a leader and the other does not serve.
If that one serves later, the member logs an error and keeps running. An empty member of a restored cluster joins no other that does not serve.
`TestReturnOfFormerQuorumDoesNotStopRestoredCluster` and `TestEmptySurvivorDoesNotJoinFormerCluster` show it.
A restore beside a cluster that never stopped is still refused (`TestRestoredMembersExitIfFormerClusterNeverStopped`).

The cost is that a client with endpoints of both clusters reaches two stores, as on etcd, until the operator stops the former one. Before, it reached only the former.

**Limits.** A survivor that rebooted before the restore, or ran an earlier release, has no record, and still exits. It cannot tell a returning quorum from a newer cluster
beside its own outdated directory, which [must not serve](bug-110-foreign-directory.md). An empty survivor still joins the former cluster after a reboot, or if that serves or runs an earlier release.
After a reboot it has the files, flags and answers of a wiped member of a cluster that was never restored.

**Expected failures.** `TestReturnOfFormerQuorumDoesNotStopClusterRestoredAfterReboot` and `TestRebootedEmptySurvivorDoesNotJoinFormerCluster`.
