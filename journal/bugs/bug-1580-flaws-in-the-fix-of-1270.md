# Bugs 1580 and 1581: a terminating pod stopped too early, or never (fixed)

A model tester found these in [bug 1270](bug-1270-update-takes-a-needed-pod.md)'s fix, with Kubernetes' real controllers. No release has them.

- **1580.** One failed request for its own status, as during a restart of cluster DNS, counted as "under three voters", and the needed pod stopped. A failed request now keeps the previous answer.
  `kubernetes.TestChartUpdateTakesNoPodThatTheQuorumNeeds` removes the pod's name for 12 s.
- **1581.** A StatefulSet that is deleted in the foreground stays, with its replica count, until its pods are gone, so they waited for a day. The pod now reads its `deletionTimestamp`.
  The test is `kubernetes.TestChartIsDeletedInTheForegroundWhileAPodIsDown`.
