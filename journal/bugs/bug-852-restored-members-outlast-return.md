# Bug 852: restored members at new peer URLs serve after a return to the old cluster (open)

**Found by** a model tester.

**Symptom.** One of three machines is restored with two new ones. The operator returns to the two other old members, and the two new machines start again. Both clusters serve.

**Cause.** The clusters meet only at the peer URL that they share, and nothing runs there. Restored members could ask the members in their backup at each start,
but would then dial abandoned addresses for the life of the cluster, and still miss a return that follows their start.

**Test.** `TestRestoredMembersAtNewPeerURLsStopAfterReturnToOldCluster` is the expected failure.
