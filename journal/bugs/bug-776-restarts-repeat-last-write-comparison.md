# Bug 776: restarts repeated the last-write comparison, so an import never started

**Found by** a model tester. It was a regression of the last-write comparison of bug 694.

**Symptom.** After a recovery below cluster version 3, a lagging member on a link of 2 Mbit/s was killed every 40 s and never imported. The key of its last write had 12 MB of later versions.

**Cause.** The comparison precedes the first chunk, is in memory only, and was bounded only in bytes.

**Fix.** It also ends as inconclusive at the first chunk after 10 s. One interval between chunks counts as 2.5 s at most, so that a single outage does not use up that time.
The tester's script now imports before the first kill, in 2 of 2 runs.

**Tests.** `snapshot.TestImportStartsAfterComparisonTimeout` and `snapshot.TestSingleOutageDoesNotEndComparison`.

**Cost.** Bug 694 stays open for a member whose comparison takes longer. A restart still repeats those 10 s, or four chunks if they take longer.

**Open.** Kills every 9 s still prevented the import in 2 of 2 runs. `snapshot.TestImportStartsBetweenFrequentRestarts` is the expected failure.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
