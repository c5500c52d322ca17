# Bug 2202: after 1,024 removals, a removed member that returned stopped a sole voter

- **Found by** a model tester that checked its record against the promises. Release 0.5.0 has it too.
- **Symptom.** A removed replica started again after 1,230 later removals. A sole voter exited, and marked its only copy as diverged. With three voters, the replica never exited.
  Each removal after the 1,024th also left a goroutine and its metrics.
- **Cause.** The configuration lists only the last 1,024 removed IDs. Three places took that list for complete, or its length for its version.
- **Fix.** If the list is full, a member that it lacks counts as removed if its log is shorter, and lacks the removal in the middle of the list. A member that joined after an old copy has a longer log, or that removal.
  A member without a leader asks its voters every 5 s, and exits by the same rule. Sessions end whenever the list differs.
- **Limit.** An old copy that has served, has outgrown the witness's log and differs from its history by over 500 removals is not stopped by that witness.
- **Test.** `formation.TestLongRemovedMemberIsNoEvidenceOfAnOldCopy`. `faults.TestRemovalsTakeEffectAfterTheListOfRemovedMembersIsFull` shows the exit and the sessions with real processes.
