# Bug 1891: the record of an unrelated cluster put production's revision ahead of the clock (partly fixed)

- **Found by** a model tester, in the fix of [bug 1556](bug-1556-record-of-one-voter.md). No release has it.
- **Symptom.** One machine had run a bumped cluster. A reboot or a restore of a new production jumped 12 days ahead, and a later restore on new machines lowered the revision.
- **Cause.** The record had only a revision, and one voter's record suffices.
- **Fix** (`formation/revision_record.go`). It also has the cluster's ID and epoch, and the member IDs of the cluster, its backup and its predecessors. A record applies if it shares a member ID.
  A start without a restore reads only that of its own peer URLs, and a cluster that began empty ignores earlier ones, whose IDs can be equal. All backups without a membership count as related.
- **Cost.** The record has a new format, and no release wrote the old one. A restore at new peer URLs misses a record that shares no ID with its backup, as after two restores that each moved every member.
  That was so before the fix of 1556 too, and is part of [bug 1203](bug-1203-restore-lowers-the-revision.md).
- **Open.** A restore still applies any record of its own peer URLs, because it takes over the clients of those addresses whatever its backup is.
- **Why one voter's record still suffices.** Without that, one new machine lowers the revision at the first restore after a bump (bug 1556), which is worse.
  What is open here needs an unrelated bump at the same URL, a restore, and then another on new machines within the lead.
  A drill of the same backup does it at any URL ([bug 1953](bug-1953-record-of-a-drill.md)).
- **Tests.** `backup.TestRebootIgnoresTheRecordOfAnUnrelatedCluster`, `TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtAnotherPeerURL` and `formation.TestRevisionRecordAppliesOnlyToRelatedClusters`.
  `backup.TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtItsPeerURL` is the expected failure. The model and the simulator have no host records.

**Later, that fix and its tests were removed**, because it caused [bug 1952](bug-1952-backups-without-common-member.md). A cluster again takes over any record of its peer URLs, and a restore any record of its machines.
A higher revision is never a wrong answer. It exposes the cluster to the limit of bug 1203 for as long as the lead lasts, and the bump of 12 days that showed this bug is now refused (`backup.TestRestoreRejectsLargeBumpAheadOfTheClock`).

**The reboot was then fixed again**, after a model tester showed it with the usual bump. The record has the cluster's ID and epoch, and a cluster that began empty ignores one of an earlier cluster (`RevisionRecord.PrecedesEmptyCluster`).
A restore still exceeds every record, because it may take over that cluster's clients. Ignoring some was bug 1952, and preventing the lead was [built and removed](bug-1203-restore-lowers-the-revision.md#bumps-beyond-the-clock).
`backup.TestRebootIgnoresTheRecordOfAnUnrelatedCluster` tests the fix, and `TestRestoreOnANewMachineExceedsAClusterThatFollowedAnUnrelatedBump` and `TestRestoreIgnoresTheRecordOfAnUnrelatedClusterAtAnotherPeerURL` are the expected failures.
