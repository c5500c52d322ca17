# Bug 112: wiped founders served an empty store

**Found by** the model testers `consensus` and `known`.

**Symptom.** Two wiped founders of a cluster of five formed a second cluster while the others dialed them. A sole founder whose URL had changed, or
that had been added again, did so for good if its links were down at its start.

**Cause.** Only a sole founder listened for dials, and after its start only for those that expected its hashed ID.

**Fix.** A rejected dialer sends its identity and membership. Founders listen for 600 ms before they form a cluster, and several founders rejoin a cluster
of their token that dials them. If it dials only later, they exit once half as many of its members as they are have done so, whichever ID it expects.

**Tests.** `TestErasedInitialMembersDoNotKeepSecondCluster` and `TestErasedInitialMemberStopsAlthoughItsClusterExpectsAnotherID`. `wiped_founders.py` holds.

**Cost.** A new cluster forms no earlier than 600 ms after the start of its last member. One that reuses the addresses and the token of a cluster that still runs joins it or is stopped by it.

**Second fix** (`internal/node/member/host_record.go`, `former_peers.go`). The first proof said that nothing on the machine tells a wipe from a first start. That holds only after a reboot.
A member now keeps its membership in `--marker-dir`. Before empty founders form a cluster, they ask those former peers, and rejoin one that still lists their names, with the same token.
They wait while such a peer loads its directory, and for 10 s if it is unreachable. A refused connection, or another token, causes no wait.

`TestErasedSingleInitialMemberRejoinsPeersThatCannotDialIt` and `TestErasedSingleInitialMemberWaitsForPausedPeers` fail without it. The three variants of `wiped_founder.py` hold if they keep the markers.
A cluster that is rebuilt on a running machine, while its former peers' machines are off, forms 10 s later.

**Failed attempt.** A build waited for every former peer without a timeout. After all directories of a grown cluster were deleted, no new one formed
(both cases of `TestNewClusterFormsAfterAllDirectoriesWereDeleted`). That is also what `kubeadm reset` and `kubeadm init` do.

**Third fix.** The [host record](../host-record.md) outlasts a reboot, and the wait has no timeout. That entry says how a new cluster still forms, and proves the limit that remains.
The earlier proof overlooked that one command can tell a rebuilt cluster from a wiped founder. `TestErasedSingleInitialMemberDoesNotServeWhileItsPeersAreDown` fails without it.
