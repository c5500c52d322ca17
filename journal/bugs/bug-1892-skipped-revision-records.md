# Bug 1892: a restore at new peer URLs skipped the records that its machines had (fixed)

- **Found by** a model tester, in the fix of [bug 1556](bug-1556-record-of-one-voter.md).
- **Symptom.** The revision fell if the lead exceeded 25 days, or if `snapshot restore` of 0.5.0 had written the directories.
- **Cause.** A bound on the lead stood in for knowing whose record it was. Only a jump that this release had requested counted as a restore.
- **Fix.** The record names its cluster ([bug 1891](bug-1891-record-of-unrelated-cluster.md)), so the bound is deleted. `Machine.AwaitsRestoreJump` covers the requests of both releases.
- **Tests.** `backup.TestRestoreAtANewPeerURLExceedsAHistoryAheadOfTheClock` and `TestRestoreByTheLatestReleaseAtANewPeerURLExceedsAHistoryAheadOfTheClock`. The model and the simulator have no host records.
