# Bug 717: a resumed import drops keys that a recovery abandoned (open)

**Found by** a model tester.

**Symptom.** A member had applied writes of new keys, and was importing when the others recovered without them. On its return it deleted those keys and became ready, instead of stopping and keeping them.

**Cause.** An importer compares its log with no recovery entry. A recovery in cluster version 3 compacts, so the source lists its keys, the importer drops the others, and the hash matches.

**Fix.** None was attempted. The importer must compare its committed log with the leader's recovery entries before it applies a chunk from after a recovery.

**Test.** `raft.TestImporterWithLostWritesStops` is an expected failure. It shows the missing comparison.
