# Bugs 1553-1557 and 1621: flaws in the fix of bug 1203 (no release has them)

A model tester found these on real processes. [Bug 1203](bug-1203-restore-lowers-the-revision.md) has the present rules. The tests are in `test/backup/revision_order_test.go`.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| 1553 | A bump of up to 10^9 was dropped, although the lost history was ahead of the clock. | The special case is deleted. | `TestExplicitBumpIsAddedAndAtMostDoubled` |
| 1554 | A constant offset turned any lead into 36 minutes. | The offset is at most twice the lead. The tester's script allows 5 s beyond a lead of 30 s, and still fails. | The same |
| 1555 | In version 3, a restore with a bump did not jump, so two gave the same revisions. | It jumps. A recovery in version 3 still adds its constants, which 0.4.0 must be able to replay. | `TestEachRestoreIntoClusterVersion3RaisesTheRevision` |
| 1556 | One new machine, or new peer URLs, defeat the record. | See [bug 1556](bug-1556-record-of-one-voter.md). | `TestRestoreBesideANewMachineExceedsAHistoryAheadOfTheClock` |
| 1557 | On directories that 0.5.0 had restored, members of the two releases applied different jumps. | Only a jump that this release has requested uses the term. | `TestRestoreByTheLatestReleaseKeepsItsJumpInClusterVersion3` |
| 1621 | Another tester found that the offset could exceed the record by less than the writes that it lacks. | The reserve is a lower bound. | `member.TestJumpExceedsTheRevisionsThatTheRecordCanLack` |
