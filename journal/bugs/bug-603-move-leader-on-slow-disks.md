# Bug 603: `move-leader` fails when all disks sync in over 100 ms

**Found by** a model tester of the core.

**Symptom.** Ten of ten calls failed under writes, and SIGTERM ended in an election. No write failed.

**Cause.** A member reports a stalled disk after a write has been pending for 100 ms, so every successor looked unhealthy.
A successor also had only 100 ms, which is less than the sync of its own vote.

**Fix.** The probes give the time in which a quorum's disks sync. Each successor gets four of those more. If they exceed 25 ms, the leader stops
appending for a successor that seems stalled, which accepts once it has synced its entries. One that is still unhealthy then is dropped.
Followers and messages are unchanged, and so is every rule for votes. `model/` has no handoffs.

**Tests.** `raft.TestHandoffTakesOneTermWhileAllDisksAreSlow`, `raft.TestSlowDisksDoNotExcuseAnUnusableSuccessor` and `TestLeaderMovesWhileAllDisksAreSlow`.

**Cost.** On such disks a handoff that fails stops appends for four more sync times for each successor, at most 4 s.

**A late success.** `move-leader` waited 3 s, so with syncs of about a second it could report a timeout although the handoff then succeeded.
It now waits while the handoff or an election is in progress, for up to 30 s or the caller's deadline. A shutdown still waits 3 s.
The test is `TestMoveLeaderReportsItsSuccessWhileSyncsTakeASecond`.
