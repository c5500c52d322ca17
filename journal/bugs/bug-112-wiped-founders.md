# Bug 112: wiped founders served an empty store

**Found by** the model testers `consensus` and `known`. One part stays open.

**Symptom.** Two wiped founders of a cluster of five formed a second cluster while the others dialed them. A sole founder whose URL had changed, or
that had been added again, did so for good if its links were down at its start.

**Cause.** Only a sole founder listened for dials, and after its start only for those that expected its hashed ID.

**Fix.** A rejected dialer sends its identity and membership. Founders listen for 600 ms before they form a cluster, and several founders rejoin a cluster
of their token that dials them. If it dials only later, they exit once half as many of its members as they are have done so, whichever ID it expects.

**Tests.** `TestWipedFoundersDoNotKeepSecondCluster` and `TestWipedFounderStopsAlthoughItsClusterExpectsAnotherID`. `wiped_founders.py` holds.

**Cost.** A new cluster forms no earlier than 600 ms after the start of its last member. One that reuses the addresses and the token of a cluster that still runs joins it or is stopped by it.

**Second fix** (`internal/node/member/host_record.go`, `former_peers.go`). The first proof said that nothing on the machine tells a wipe from a first start. That holds only after a reboot.
A member now keeps its membership in `--marker-dir`. Before empty founders form a cluster, they ask those former peers, and rejoin one that still lists their names, with the same token.
They wait while such a peer loads its directory, and for 10 s if it is unreachable. A refused connection, or another token, causes no wait.

`TestWipedSoleFounderRejoinsPeersThatCannotDialIt` and `TestWipedSoleFounderWaitsForPausedPeers` fail without it. The three variants of `wiped_founder.py` hold if they keep the markers.
A cluster that is rebuilt on a running machine, while its former peers' machines are off, forms 10 s later.

**Failed attempt.** A build waited for every former peer without a timeout. After all directories of a grown cluster were deleted, no new one formed
(both cases of `TestNewClusterFormsAfterAllDirectoriesWereDeleted`). That is also what `kubeadm reset` and `kubeadm init` do.

**Open, and no complete fix is possible.** Take two histories:

1. A cluster grew. The operator stops it, deletes all directories, and starts the founders as a new cluster.
2. The same, but the other members' directories still exist, and those members are down or cut off.

The founders have the same files, in any location, and the same flags and messages, for any length of time. They must serve in the first, so they serve in the second.
A record on a durable path would only extend the 10 s wait to reboots. The unit and the pod can write no such path outside their data, and a reinstallation deletes it.
`wiped_founder.py` deletes the markers, so its three variants still report the bug.
Once the operator has restored, grown or shrunk the new cluster, it equals an intended one beside forgotten machines.
`--initial-cluster-state=existing`, or a complete `--initial-cluster`, tells the histories apart. `TestWipedSoleFounderDoesNotServeWhileItsPeersAreDown` is the expected failure.
