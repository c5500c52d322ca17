# Bug 112: wiped founders served an empty store

**Found by** the model testers `consensus` and `known`. One part stays open.

**Symptom.** Two wiped founders of a cluster of five formed a second cluster while the others dialed them. A sole founder whose URL had changed, or
that had been added again, did so for good if its links were down at its start.

**Cause.** Only a sole founder listened for dials, and after its start only for those that expected its hashed ID.

**Fix.** A rejected dialer sends its identity and membership. Founders listen for 600 ms before they form a cluster, and several founders rejoin a cluster
of their token that dials them. If it dials only later, they exit once half as many of its members as they are have done so, whichever ID it expects.

**Tests.** `TestWipedFoundersDoNotKeepSecondCluster` and `TestWipedFounderStopsAlthoughItsClusterExpectsAnotherID`. `wiped_founders.py` holds.

**Cost.** A new cluster forms no earlier than 600 ms after the start of its last member. One that reuses the addresses and the token of a cluster that still runs joins it or is stopped by it.

**Open, and no fix is possible.** Until a peer reaches them, wiped founders serve an empty store, so the three variants of `wiped_founder.py` still report the bug. Take two histories:

1. An operator starts a new cluster with an empty directory, and lists only its members.
2. The same start took place long ago, the cluster grew, and the founders' machines were reinstalled while no other member can reach them.

The founders have the same files, flags and messages in both, for any length of time. They must serve in the first, so they serve in the second.
The same holds once the operator has restored, grown or shrunk the new cluster: it then equals an intended one beside forgotten machines.
`--initial-cluster-state=existing`, or a complete `--initial-cluster`, tells the histories apart. `TestWipedSoleFounderDoesNotServeWhileItsPeersAreDown` is the expected failure.
