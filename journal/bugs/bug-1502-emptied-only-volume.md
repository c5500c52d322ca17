# Bug 1502: the chart serves an empty cluster on its emptied only volume (open)

**Found by** a model, and first recorded in [the design of the chart](../helm-chart.md#an-empty-first-pod).

**Symptom.** A release has one pod, whose volume is emptied. The pod becomes ready without any key.

**Cause.** The volume holds all that the pod knows, so this start looks like an installation.

**Rejected.** A durable host record would make a reinstalled release wait for the pods of the former one.

**Test.** `kubernetes.TestChartServesNoEmptyClusterOnItsOnlyVolumeAfterThatWasEmptied`, an expected failure.
