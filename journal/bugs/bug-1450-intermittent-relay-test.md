# Bug 1450: a test moved the leadership to a member that had just joined (fixed)

- **Found by** a model developer. `faults.TestMemberUsesARelayToAnUnknownLeader` failed in 3 of 30 runs on a busy machine, and with release 0.5.0 in 1 of 30.
- **Cause.** Its set-up asked once. The new member can still count as isolated then, and the leader rightly refuses.
- **Fix.** The set-up uses `Cluster.MoveLeader`, which repeats the request until that member leads. The fault and the check are unchanged.
