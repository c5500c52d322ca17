# Bug 723: a member panicked after importing a restored state

**Found by** a model developer, in a run of `TestEmptyRemainingMemberDoesNotJoinFormerCluster`.

**Symptom.** An empty member of a newly restored cluster imported the state at index 1, and exited with a nil pointer dereference.

**Cause.** A restored state has no configuration until its member applies the first leader's entry. The source had not done so yet, and `raft.Core.FinishImport` installed the missing one.

**Fix.** The member keeps its committed configuration, as a start on such a state keeps the initial one.

**Test.** `raft.TestImportOfRestoredStateKeepsInitialConfiguration`.

**Cost.** None.
