# Bug 1517: a large delete pauses all requests (open)

**Found by** a model, in the project's records.

**Symptom.** A range delete, or the end of one lease, delays every other request by up to 0.9 s per million keys.

**Cause.** The delete is one revision with a tombstone and an event for each key. The applier adds them all before the next entry, for which later writes and linearizable reads wait.

**No fix was tried.** Splitting it into several revisions would break its atomicity. A tombstone for a whole range, expanded in the background, would keep that,
but every read, count, watch, hash, checkpoint and catch-up would have to know it, and the state hash needs each deleted key at once.

**Test.** `faults.TestLargeRangeDeleteDelaysNoOtherWrite`, which may fail.
