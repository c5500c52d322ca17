# Bug 852: restored members at new peer URLs serve after a return to the old cluster (fixed)

**Found by** a model tester.

**Symptom.** One of three machines is restored with two new ones. The operator returns to the two other old members, and the two new machines start again. Both clusters serve.

**Cause.** The clusters meet only at the peer URL that they share, and nothing runs there. Restored members could ask the members in their backup at each start,
but would then dial abandoned addresses for the life of the cluster, and still miss a return that follows their start.

**Test.** `TestRestoredMembersAtNewPeerURLsStopAfterReturnToOldCluster` was the expected failure, and now passes for running and for starting members.

**Fix** (`member/override.go`). They ask the voters of their backup at each start, and every second while an initial member is unconnected, which covers a later return. Voters at the cluster's own peer URLs are skipped,
so a restore at the same URLs sends nothing. The old cluster was recognized by its disks' generations, which a reboot changes, so its member IDs count too.

That stopped them only for a reinstated cluster, until the fix of [bug 2300](bug-2300-return-without-conflict-file.md).

**Cost.** An abandoned address that drops packets delays a start by 1 s while no member serves.

**Limit.** A member that reaches none of those voters serves on, as in [bug 681](bug-681-lost-machines-stop-restored-cluster.md). Members that were added later, and backups that etcd wrote, have none to ask.
