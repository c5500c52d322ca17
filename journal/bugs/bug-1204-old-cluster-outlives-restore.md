# Bug 1204: an old cluster outlived a restore at the URL of a member that the backup lacks

- **Found by** a model tester.
- **Symptom.** A member was added again after the backup, which was then restored at its peer URL on a new machine. The old members reached it, and both clusters served. A member that had moved there had the same effect.
- **Cause.** `Replaces` needed a member ID of the old cluster, and the restored member knew only the IDs in the backup.
- **Fix** (`formation/url_listings.go`). Each member records since when each peer URL has been listed, in the file `url-listings`, and appends that to its description.
  A starting member also stops for a restored cluster if every answering member listed a founder's URL before the restore's epoch, and none serves or has served beside it.
  The first version also stopped serving clusters ([bug 1550](bug-1550-drill-at-url-that-backup-lacks.md), [bug 1551](bug-1551-outdated-url-listing.md)). The order of the two clusters is decided as before, so they still never stop each other.
- **Rejected.** Any restored cluster at a listed URL: a `member update` to a drill's machine would stop production. A time in the configuration: it needs a new cluster version, and old members need no agreement on it.
- **Tests.** `backup.TestRestoreStopsClusterWhoseMembershipChangedAfterBackup` and `formation.TestRestoreReplacesClusterThatListedItsURLEarlier`. The model and the simulator have no formation.
- **Cost.** One small file, written when a peer URL changes, which earlier releases ignore.
- **Limit.** The new rule compares two machines' clocks, and needs old members that ran this release before the restore. Otherwise only the IDs count.
- **Open.** Old members that run through the restore, paused or cut off, or that serve before they reach it, keep serving. They have the files and messages of a production beside a drill.
  `backup.TestRestoreAtURLThatItsBackupLacksStopsPausedCluster` is the expected failure.
