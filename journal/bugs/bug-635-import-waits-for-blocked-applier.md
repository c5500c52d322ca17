# Bug 635: an import waits for ever for an applier that needs a damaged value

**Found by** a model, while it read the import's code for a suspected panic. It was shown only in the simulator.

**Symptom.** A member stayed in `catching up` and applied nothing.

**Cause.** An import starts once the applier's queue is empty. An applier that waits for a damaged value, which the peers have compacted, is released after 2 s,
but only if no import was requested. If the leader's log moved past the member within those 2 s of its running time, each waited for the other.

**Fix.** The applier is also released while a requested import waits for it (`replica/values.go`).

**Test.** `sim.TestBlockedApplierDoesNotPreventAnImportForATrimmedLog`.
