# Bug 505: status is incomplete (mostly open)

- **Found by** the model tester `operator`.
- **Fixed.** `/health?serializable=true` checked the alarms, so a liveness probe failed under `NOSPACE`. The alarm test in `internal/server/grpc_test.go` covers it.
- **Open, for lack of time.** Only the leader knows what blocks the cluster version (`TestFollowerNamesVersionBlocker`). An unusable marker directory is only logged (`TestStatusNamesUnusableMarkerDirectory`). The command rejects `unix://` and does not notice endpoints of two clusters.
