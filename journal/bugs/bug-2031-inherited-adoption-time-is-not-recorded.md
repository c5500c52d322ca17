# Bug 2031: a formation time that a serving member inherits is lost at its restart (fixed)

- **Found by** a model tester, as the remainder of [bug 2020](bug-2020-upgrade-keeps-late-adoption-time.md).
- **Symptom.** A member had joined a restored cluster late, on 0.5.0. An upgrade stopped all members and started it first, and so did a later crash. The old cluster then reached it, and both clusters served, in three of three runs. A drill stopped production in one of six.
- **Cause.** Only the survey at a start records the correction, and it had reached no peer. `inheritServingPeriod` corrects the time in memory.
- **Not tried.** Writing the lineage file there. That loop must not wait for the disk, because a pause in it counts as an outage, so the write needs another goroutine.
- **Test.** `member.TestServingMemberRecordsAnInheritedAdoptionTime` is an expected failure.
- **Fix.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) needs no time of the formation, so its inheritance and that test are deleted. `backup.TestOnlyOneClusterServesAfterUpgradeOfRestoreWithLateMember` runs the sequence with release 0.5.0.
