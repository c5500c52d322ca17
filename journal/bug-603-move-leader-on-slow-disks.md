# Bug 603: `move-leader` fails when all disks sync in over 100 ms

**Found by** a model tester of the core.

**Symptom.** Ten of ten calls failed under writes, and SIGTERM ended in an election. No write failed.

**Cause.** The stall limit of `raft/output.go` is absolute, so every successor looks unhealthy.

**Open.** No fix has been attempted.

**Test.** `TestLeaderMovesWhileAllDisksAreSlow` is an expected failure.
