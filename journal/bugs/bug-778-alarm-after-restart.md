# Bug 778: `NOSPACE` stayed if another program's files were deleted while the members were stopped

**Found by** a model tester. No data was lost. Cluster version 3 still needs `etcdctl alarm disarm`.

**Cause.** A member cleared the alarm if the usage that justified it fitted the present capacity. That sample was only in memory.

**Fix.** At cluster version 4 the alarm's command names the full member and the capacity that it would have needed (`state.DiskShortage`).
That member clears the alarm once it has the capacity and is not near any quota. If it is gone for good, an operator must.

**Rejected, without building them.** Taking the first sample after a start would also clear a manual alarm, and a member with a larger disk would
clear one that the others need. A local file cannot be written on a full disk.

**Test.** `quota.TestAlarmEndsIfMismatchedFileIsDeletedWhileMembersAreStopped`, which was an expected failure.
