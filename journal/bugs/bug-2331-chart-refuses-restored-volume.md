# Bug 2331: the chart's first pod refused a restored backup

- **Found by** a model tester of the fix of [bug 1502](bug-1502-emptied-only-volume.md). No release has the bug.
- **Symptom.** After the documented restore into the first volume, the only pod logged that it was empty, and never started.
- **Cause.** A restored directory has no identity until it forms its cluster, and the pod took that for emptiness. No test of the chart restored a backup.
- **Fix.** The formation record does not apply to a directory with a checkpoint. Before it has joined a cluster, only a restored one has that. A claim beyond the replica count still blocks it, as in 0.5.0.
- **Test.** `kubernetes.TestChartServesBackupThatWasRestoredIntoItsFirstVolume`.
