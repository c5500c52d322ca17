# Bug 2332: `helm upgrade --force-replace` erased the formation record (fixed)

- **Found by** a model tester of the fix of [bug 1502](bug-1502-emptied-only-volume.md).
- **Symptom.** After that upgrade, a pod whose only volume was emptied became ready without any key. Also, a user's ConfigMap with the StatefulSet's name made the upgrade from chart 0.5.0 fail.
- **Cause.** Helm replaces the ConfigMap with its template, which has no annotation, and a pod wrote that only once.
- **Fix.** A pod that has served reads the record every 5 s, and writes it if it is missing. The ConfigMap's name ends in `-formation`.
- **Cost.** One more request to the Kubernetes API per pod every 5 s.
- **Second fix.** The record stayed lost if it was replaced while no pod ran. The chart no longer has the ConfigMap: a pod creates it by a server-side apply, which a role can allow for that one name.
  The release's service account owns it, so an uninstallation deletes it, and a deletion of the StatefulSet does not. A pod ignores a record with another owner.
- **Cost.** The pods may create that ConfigMap, and get their service account, which is one more request every 5 s.
- **Tests.** `kubernetes.TestRunningPodRewritesFormationRecordAfterItsReplacement` and `TestChartServesNoEmptyClusterAfterAReplacementWithoutPods`. They run no garbage collector.
