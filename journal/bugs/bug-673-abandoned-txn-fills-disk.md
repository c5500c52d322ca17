# Bug 673: one write that timed out stopped all trimming on its member

- **Found by** a model tester's record check. The fix of bug 121 had caused it.
- **Symptom.** A 96 MiB disk with 8 MiB of live data was full after 10 s, without `NOSPACE`. On two of three members, writes stopped for good.
- **Cause.** The result of an abandoned call pinned history until the next garbage collection, which can be 2 minutes away.
- **Fix.** A call that ends early releases its result when that arrives. Any pin of a result ends after 10 s.
- **Test.** `TestAbandonedResultPinsNoHistoryForLong`.
- **Cost.** A response that waits over 10 s for memory, across a compaction, fails with `Unavailable` after its commit.
