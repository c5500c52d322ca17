# Bug 789: an abandoned compaction blocks the import

**Found by** a model tester.

**Symptom.** A member returned after a recovery had given up its last write and a compaction. Beside members of 04687cf, it neither stopped nor became ready within 40 s.

**Cause.** That leader has forgotten the recovery entry (bug 694), so the member begins an import. Its request carries its compact revision, and `View.AppendTransferChunk` refuses while the source's is lower.
The member retries, and never receives the chunk that would start the last-write comparison.

**Why it is open.** No fix was attempted, for lack of time to test one. The refusal cannot stop the member, because a source that merely lags sends the same one.
An untested idea is to request the first chunk without a compact revision, and use it only to start the comparison. That would not cover a recovery that gave up only the compaction.

**Test.** `snapshot.TestAbandonedCompactionStopsMember` is the expected failure.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
