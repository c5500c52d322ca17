# Bug 1502: the chart served an empty cluster on its emptied only volume

- **Found by** a model, and first recorded in [the design of the chart](../helm-chart.md#an-empty-first-pod).
- **Symptom.** A release has one pod, whose volume is emptied. The pod became ready without any key. So did several pods that had lost all volumes.
- **Cause.** The volumes held all that the pods knew, so this start looked like an installation.
- **Fix.** The chart has an empty ConfigMap, which each pod annotates when it first serves. An empty first pod that finds the annotation only joins, and no cluster forms without that pod.
  `helm uninstall` deletes the ConfigMap, and upgrades and rollbacks keep the annotation, unless they [replace the ConfigMap](bug-2332-replaced-formation-record.md).
- **Rejected.** A durable host record would make a reinstalled release wait for the pods of the former one. An annotation of the claim ends with that claim, and the right to patch the StatefulSet would let a pod choose its own image.
- **Cost.** The pods may get and patch one ConfigMap. To start again with an empty cluster in the same release, the operator removes the annotation, as the pod's log says.
- **Limit.** A pod does not wait for that write, because it must serve without the Kubernetes API. Volumes that are lost before any pod has reached the API leave no record.
- **Tests.** `kubernetes.TestChartServesNoEmptyClusterOnItsOnlyVolumeAfterThatWasEmptied` and `TestChartServesNoEmptyClusterAfterAllClaimsWereDeleted`.
