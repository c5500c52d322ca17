# Bug 771: a change of source stopped a member without abandoned writes

**Found by** a model tester. It was a regression of the last-write comparison of bug 694.

**Symptom.** A member that had merely been down exited as diverged, in 3 of 3 runs.

**Cause.** It lost its source during the comparison, and continued at a member of an earlier release that had missed the recovery. That history omits the write, which is still its latest version.

**Fix.** Only chunks of one source can show a conflict. Otherwise the comparison is inconclusive, and the import proceeds.

**Test.** `snapshot.TestChangeOfSourceDuringComparisonStopsNoMember`.

**Cost.** Bug 694 stays open for a member whose source changes then.

**Since 0.5.0.** No member runs below cluster version 3, from which the log records each recovery. The comparison of the last write and its tests are removed.
