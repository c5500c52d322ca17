# Bug 620: restored members exited if their flags still listed a replaced node

**Found by** a model tester.

**Symptom.** kubeadm never updates `--initial-cluster`, so a node that joined before another was removed lists more members than the restore. The members exited with `different --initial-cluster`.

**Cause.** The fix of [bug 501](bug-501-kubeadm-migration.md) preferred the server's list if it was longer, or had the state `new`. A list without the member's name was refused too.

**Fix** (`formation.ListRestoredPeers`). A restore's list of several members applies whenever it has the member's name and peer URL. The directory keeps that list until the cluster is formed, so that a start with wrong flags does not replace it.

**Tests.** `TestRestoredMembersIgnoreFlagsThatListAReplacedNode` and `TestMemberRestoredWithoutListAcceptsCorrectedFlags` in `test/backup`.

**Cost.** As in etcd, a mistake in another member's entry of the restore's list needs a new restore.

**Limit.** After a restore for one member, the server's list applies, and the member waits for the others in it. Each member of a cluster may have been restored without a list, and must not then serve alone.
