# Bug 1121: an empty first pod ignored a pending claim with data (fixed)

- **Found by** a model that read `internal/app/statefulset`. No release has the bug, and it was reproduced only in a unit test.
- **Symptom.** An empty first pod could found a cluster while a claim beyond the replica count was to be restored from a volume snapshot.
- **Cause.** If its storage class binds at the first use, such a claim is pending until its pod starts. Every pending claim counted as empty.
- **Fix.** A pending claim with `volumeName`, `dataSource` or `dataSourceRef` blocks too.
- **Test.** `statefulset.TestPendingClaimWithDataSourceIsExcess` fails without the fix.
