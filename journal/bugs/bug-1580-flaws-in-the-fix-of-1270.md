# Bugs 1580, 1581, 1583 and 1584: a terminating pod stopped too early, or never

A model tester found these in [bug 1270](bug-1270-update-takes-a-needed-pod.md)'s fix, with Kubernetes' real controllers. The first three are fixed, and in no release.

- **1580.** One failed request for its own status, as during a restart of cluster DNS, counted as "under three voters", and the needed pod stopped. A failed request now keeps the previous answer.
  `kubernetes.TestChartUpdateTakesNoPodThatTheQuorumNeeds` removes the pod's name for 12 s.
- **1581.** A StatefulSet that is deleted in the foreground stays, with its replica count, until its pods are gone, so they waited for a day. The pod now reads its `deletionTimestamp`.
  The test is `kubernetes.TestChartIsDeletedInTheForegroundWhileAPodIsDown`.
- **1583.** A pod whose link to one peer was cut took that peer for faulty, and waited. The status of any member that stays now suffices too. The test is `kubernetes.TestChartStopsAPodThatCannotReachAnother`.
- **1584.** Two pods that get SIGTERM within milliseconds both stop, because the check reserves nothing. No update does that, and the disruption budget orders evictions, so the manual states it as a limit.
  A reservation would need a new command in the log.
