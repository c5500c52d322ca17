# Bug 1890: an old cluster outlived a restore whose member at the reused URL started last (fixed)

- **Found by** a model tester, in the second fix of [bug 1204](bug-1204-old-cluster-outlives-restore.md).
- **Symptom.** Two of three restored members formed a cluster while the old one was down. The old one returned, the third member started at its URL, and both clusters served for good.
- **Cause.** The old side compared its serving period with the time since the answering member had joined. A late member looked like a new drill, and the renewed listings made that permanent.
- **Fix** (`Survey.hasServedAtFormation`). It uses the epoch, which every member inherits when it joins. The member's own age is an upper bound, in case the restored clock is ahead.
- **Rejected.** An inherited age: it also changes `YieldsTo` and `HasServedSinceBefore`, and 0.5.0 would not report it.
  Either change alone would have widened [bug 1893](bug-1893-drill-after-earlier-pause.md), so both were fixed together.
- **Superseded.** The epoch caused [bug 1950](bug-1950-epoch-precedes-formation.md) and [bug 1951](bug-1951-outage-by-wall-clocks.md). The age is now inherited, and the epoch counts only for 0.5.0.
- **Tests.** `backup.TestRestoreStopsClusterThatResumesBeforeTheLastMemberStarts` and `formation.TestRestoreReplacesClusterThatListedItsURLEarlier`. The model and the simulator have no formation.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted this code and its tests. The restored members now stop in this case (`backup.TestRestoredMajorityStopsBesideClusterThatResumesBeforeTheLastMemberStarts`).
