# Bug 1952: a restore at new peer URLs ignores the record of a backup with other members (open)

- **Found by** a model tester, in the fix of [bug 1891](bug-1891-record-of-unrelated-cluster.md). It is a case of [bug 1556](bug-1556-record-of-one-voter.md) that this fix reopened.
- **Symptom.** A cluster replaced all members between two backups. The newer was restored with a bump, and then the older, on the same machines at new peer URLs. The revision fell.
- **Cause.** `RevisionRecord.AppliesTo` relates clusters by member IDs, and the two backups share none.
- **Left to try.** The source's removed IDs in the record. They grow without a bound, and each further relation widens [bug 1953](bug-1953-record-of-a-drill.md). The source's cluster ID needs a new file, because 0.5.0 rejects a lineage with another field. Neither was built.
- **Test.** `backup.TestRestoreOfAnOlderMembershipAtANewPeerURLExceedsAHistoryAheadOfTheClock` is the expected failure.
