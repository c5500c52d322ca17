# Bug 505: status was incomplete

**Found by** the model tester `operator`.

| Symptom and cause | Fix | Test |
|---|---|---|
| `/health?serializable=true` checked the alarms, so a liveness probe failed under `NOSPACE` | It skips them | The alarm test in `internal/app/server/grpc_test.go` |
| A follower named no blocker of the cluster version, because Raft's messages tell only the leader | Below the highest version, members ask their peers every 5 s (`internal/node/member/rise_blockers.go`) | `TestFollowerNamesVersionBlocker` |
| An unusable marker directory was only logged | Status lists it as an error | `TestStatusNamesUnusableMarkerDirectory` |
| The commands rejected `unix://` | They dial the socket (`cmd/steadykv/endpoints.go`) | `TestStatusReachesUnixSockets` |
| Endpoints of two clusters went unnoticed | `status` fails, and `accept-unverified-disks` sends nothing | `TestCommandsRejectEndpointsOfTwoClusters` |

**Cost.** Until the cluster version is the highest, each member opens one connection to each peer every 5 s, or every second while one is down.

**Limit.** A follower's blockers can be 5 s old, and it reports a member that it cannot hear as silent.
