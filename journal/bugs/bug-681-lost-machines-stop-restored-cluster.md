# Bug 681: lost machines that booted again stopped the restored cluster

**Found by** a model tester. It came with the fixes of [bug 110](bug-110-foreign-directory.md) and [bug 501](bug-501-kubeadm-migration.md).

**Symptom.** Two survivors of five were restored with a new machine, and kept their flags. When two lost machines returned, both survivors exited at every start, and advised an empty directory.

**Cause.** Formation ignored the server's outdated list, but the check for another cluster's directory believed every formed peer in it.

**Fix** (`formation.Directory.CheckCluster`). A directory of a restored cluster, at its own peer URL, is contradicted only by members that serve, or whose cluster has added an unstarted member at that URL.
A sole voter keeps the strict rule. The error now first advises to stop the replaced cluster and keep the directory.
An emptied survivor joined whichever cluster had the longer log. Of several that list it, it now joins the only one that serves, and otherwise waits (`formation.SelectCluster`).

**Tests.** `TestReturnOfLostMachinesDoesNotStopRestoredCluster` and `formation.TestOnlyLiveClusterContradictsRestoredDirectory`. The tester's script holds.

**Cost.** Such a member on the wrong directory exits only once the other cluster serves, and releases before 0.4.0 do not report that. It cannot serve without a quorum of its own cluster.

**Second fix** (`formation.DropReplacedClusters`). An empty survivor joined the former cluster if no other listed peer ran.
The [record in the marker directory](bug-112-wiped-founders.md) shows which cluster ran at a peer URL last, and an empty member of a restored cluster joins no other that does not serve
(`TestEmptyRemainingMemberDoesNotJoinFormerCluster`).

**Failed attempt.** Restored members kept running beside the cluster that they had replaced. That was undone, because it caused [bug 735](bug-735-restored-cluster-splits.md).

**Third fix.** The [replaced cluster stops](../restore-succession.md) instead (`TestReturningQuorumStopsBeforeItServes`), and the record of an empty survivor outlasts a reboot (`TestRebootedEmptyRemainingMemberDoesNotJoinFormerCluster`).

**Fourth fix.** Restored members that reach the serving old cluster stop, if it cannot find them ([bug 2300](bug-2300-return-without-conflict-file.md)).

**Fifth fix** (`Identity.IsUnnoticedBy`). A restored cluster that finds the old one established in 16 consecutive queries stops, because the old one evidently cannot reach it (`TestRestoredMemberStopsIfTheOldClusterCannotReachIt`).
If an old member answers at one of its own peer URLs, it also asks that member's peers. Added members [inherit the backup's voters](bug-2440-missed-members-that-keep-running.md).

**What remains** is an old majority that exchanges no message with a restored member. It has the files and messages of a majority whose other members are down, which must serve,
and the restored members have those of a restore whose old cluster is down. 

**Why no fix is left** for that case: every rule has the same inputs in both histories. With no common peer URL, the restored members learn only what a drill learns of production.

**Left to try** where a message could pass: members without the backup's voters (a file of etcd, or a member that joined in 0.5.0) could take them from a host record or from their peers at a start.
An old cluster that has replaced every disk of the backup is recognized only while a restored member has a peer URL that it lists.

**Review.** A model tester found that the argument omits two fixes, which are left to try: the operator's consent, and fencing.
