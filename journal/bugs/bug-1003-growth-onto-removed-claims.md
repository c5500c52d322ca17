# Bug 1003: a restarted sole pod and removed pods waited for each other

- **Found by** a model that read `internal/app/statefulset`.
- **Symptom.** Scale down to 1, restart that pod, scale to 0, and then to 2 or more. No pod became ready. Nothing was lost.
- **Cause.** The sole voter waits for its listed peers, because it may be an old copy. They were removed members, which do not answer, and kept their state until the cluster had a quorum.
- **Fix.** The status of a waiting sole voter has its cluster ID and the removals in its log. A removed pod that finds its own there deletes its state, and answers as an empty pod.
  A copy from before that removal still waits, and the removed pod keeps its state.
- **Tests.** `kubernetes.TestChartGrowsFromZeroOntoTheClaimsOfRemovedMembers` and `statefulset.TestRemovedStateIsDiscardedBesideASoleVoterOnlyIfThatHasTheRemoval`.
