# Bug 2420: a return to older volumes ignored the record of a cluster that 0.4.0 restored (fixed)

- **Found by** a model tester, in the second fix of [bug 1891](bug-1891-record-of-unrelated-cluster.md). No release has it.
- **Symptom.** A cluster began empty, was restored by 0.4.0 and upgraded, and then returned to copies of its first volumes. The revision fell by 11.6 days of the clock in 3 of 3 runs.
- **Cause.** A cluster that a release before 0.5.0 formed has epoch 0, which means unknown. Its record counted as earlier than every cluster that began empty.
- **Fix** (`RevisionRecord.PrecedesEmptyCluster`). Only a record with a known epoch is ignored.
- **Cost.** The reboot of a new cluster takes over the lead of such a deleted cluster at its peer URLs, as in bug 1891.
- **Not reproduced.** A follower that ignores a record and whose clock is behind the leader's may overwrite it with a lower one, because the file's name depends only on the peer URLs.
- **Test.** `backup.TestOlderVolumeExceedsAnUpgradedRestoreOfAnEarlierRelease`.
