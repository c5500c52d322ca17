# Bug 2332: `helm upgrade --force-replace` erased the formation record (fixed while a pod runs)

- **Found by** a model tester of the fix of [bug 1502](bug-1502-emptied-only-volume.md).
- **Symptom.** After that upgrade, a pod whose only volume was emptied became ready without any key. Also, a user's ConfigMap with the StatefulSet's name made the upgrade from chart 0.5.0 fail.
- **Cause.** Helm replaces the ConfigMap with its template, which has no annotation, and a pod wrote that only once.
- **Fix.** A pod that has served reads the record every 5 s, and writes it if it is missing. The ConfigMap's name ends in `-formation`.
- **Cost.** One more request to the Kubernetes API per pod every 5 s.
- **Open.** The record stays lost if it is replaced while no pod runs, or within 5 s of the last pod's stop.
- **Left to try.** A record that Helm does not manage: the pods create it, with the StatefulSet as its owner. They then need the right to create it.
  Copying the annotation with `lookup` would make it part of a revision, so a rollback would delete it.
- **Tests.** `kubernetes.TestRunningPodRewritesFormationRecordAfterItsReplacement`. `TestChartServesNoEmptyClusterAfterAReplacementWithoutPods` is the expected failure.
