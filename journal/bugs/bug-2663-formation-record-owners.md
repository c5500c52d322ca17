# Bug 2663: the formation record was lost with the service account, or not written (fixed)

- **Found by** a model tester of the fix of bug 2332.
- **Symptom.** A pod whose only volume was emptied became ready without any key, in two cases. The service account had been recreated while no pod ran.
  Or the ConfigMap existed without an owner, and the API server had the admission plugin `OwnerReferencesPermissionEnforcement`.
- **Cause.** The service account was the record's only owner, so the garbage collector deleted the record with it. The plugin allows a change of owners only with the right to delete, which the role lacked.
- **Fix.** The service account and the StatefulSet both own the record. It lasts and counts while either exists, and a running pod replaces an owner that was recreated. The role has `delete` for that one name.
- **Cost.** That right, and one more request to the Kubernetes API per pod every 5 s.
- **Limit.** If both owners are recreated while no pod runs, the record is lost, because that is what a reinstallation does. A restore of the namespace by a backup tool may do the same, and was not run.
- **Tests.** `kubernetes.TestChartServesNoEmptyClusterAfterItsServiceAccountWasRecreated` and `TestPodWritesFormationRecordThatHasNoOwner`. All tests of the chart now run with that plugin, but without a garbage collector.
