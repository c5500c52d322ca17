# Bug 1270: a chart update deleted a pod that the quorum needed (fixed)

- **Found by** a model reviewer, with Kubernetes' real controllers. With pod 0 of three pending, `helm upgrade` stopped all writes until a new pod could start.
- **Cause.** With `podManagementPolicy: Parallel`, the controller deletes the highest outdated pod even if a lower one is down, and consults no disruption budget.
- **Fix.** A terminating pod keeps running while `member can-stop` would refuse it, and the controller waits for it. The pods beyond the replica count are checked together.
  It stops at once if the count is 0, the StatefulSet is deleted, it is no voter, or the cluster has under three voters; and after 30 s without a leader. The grace period of one day bounds the wait, and a failed probe keeps 45 s.

| Rejected option | Why |
|---|---|
| A check in the chart's templates | `helm rollback` and `kubectl rollout restart` render nothing, and a pod can fail during the rollout. |
| `OnDelete`, with pods that evict themselves | `kubectl rollout status` fails, pods of 0.5.0 would never be replaced, and each pod could evict others. |
| `OrderedReady` | No pod is ready without a quorum, so the second would never start. |

- **Cost.** Each stop takes 0.5 s more. A rollout waits for the pod that is down, which must be deleted by hand if only the update can repair it. Pods of 0.5.0 do not wait.
- **Tests.** `kubernetes.TestChartUpdateTakesNoPodThatTheQuorumNeeds` and `kubernetes.TestChartUninstallsWhileAPodIsDown`.
