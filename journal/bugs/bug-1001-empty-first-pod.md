# Bug 1001: an empty first pod founded a cluster beside the claims of another (fixed)

- **Found by** a model that read `internal/app/statefulset`. No release has the bug.
- **Symptom.** Three pods were stopped, the first claim was deleted, and the count was set to 1. The pod served an empty cluster.
- **Fix.** The pod [looks for claims beyond the count](../helm-chart.md#an-empty-first-pod).
- **Test.** `kubernetes.TestChartFoundsNoClusterBesideOlderClaims` and `TestChartFoundsNoClusterOnEmptiedVolume`.
