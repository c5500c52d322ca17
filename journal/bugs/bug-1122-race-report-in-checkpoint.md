# Bug 1122: the race detector reported a checkpoint of a store above 1 MiB (fixed)

- **Found by** a model that ran backups and catch-up on race-instrumented members. The report was false, but it failed such runs.
- **Cause.** The atomic accesses of `latestID` order the scan after the applier's write of a page's address. The detector ignores atomic operations outside the Go heap.
  With all records on the heap, the same test has no report.
- **Fix.** A race-instrumented build reports that order to the detector once the arena maps memory. An ordinary build is unchanged.
  Exempting the read of the page's address was not enough: a mapped key can have a version on the heap.
- **Test.** With `-race`, `mvcc.TestCheckpointOfMappedStoreIsUnchangedByConcurrentApply` fails without the fix.
