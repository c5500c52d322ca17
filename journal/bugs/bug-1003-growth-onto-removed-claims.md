# Bug 1003: a restarted sole pod and removed pods wait for each other (open)

- **Found by** a model that read `internal/app/statefulset`.
- **Symptom.** Scale down to 1, restart that pod, scale to 0, and then to 2 or more. No pod becomes ready. Nothing is lost.
- **Cause.** The sole voter waits for its listed peers, because it may be an old copy. They are removed members, which do not answer, and keep their state until the cluster has a quorum.
- **Workaround.** Scale to 0, then to 1, and scale up once that pod is ready.
- **Possible fix.** A removed member could delete its state once the sole voter shows a log that includes the removal.
- **Test.** `kubernetes.TestChartGrowsFromZeroOntoTheClaimsOfRemovedMembers`, an expected failure.
