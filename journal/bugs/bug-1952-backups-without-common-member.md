# Bug 1952: a restore at new peer URLs ignores the record of a backup with other members (fixed)

- **Found by** a model tester, in the fix of [bug 1891](bug-1891-record-of-unrelated-cluster.md). It is a case of [bug 1556](bug-1556-record-of-one-voter.md) that this fix reopened.
- **Symptom.** A cluster replaced all members between two backups. The newer was restored with a bump, and then the older, on the same machines at new peer URLs. The revision fell.
- **Cause.** `RevisionRecord.AppliesTo` related clusters by member IDs, and the two backups share none.
- **Fix.** The relation is deleted. A restore exceeds every record on its machines, because no input says whose clients it takes over. [Bug 1891](bug-1891-record-of-unrelated-cluster.md) has the cost.
- **Test.** `backup.TestRestoreOfAnOlderMembershipAtANewPeerURLExceedsAHistoryAheadOfTheClock`.
