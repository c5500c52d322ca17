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
- **Second fix.** Old members that were paused, or that served again before they reached the restore, kept serving. A serving member now also stops if no member of its cluster has served without a gap of 2 s
  since the restored member joined. Each side measures its own duration, as in `YieldsTo`. Only a cluster that has served through the restore renews its listings.
  The test is `backup.TestRestoreAtURLThatItsBackupLacksStopsPausedCluster`.
- **Its cost.** A drill at a URL that production lists stops production if that has such an outage before a member that answers has met the drill. A restart had that effect already, and so has a URL that is in the backup.
  The resumed members can acknowledge writes until their first survey, which runs once a second.
- **Open, and a limit.** A cluster that serves through the restore while it is cut off keeps serving. Production beside a drill from which it was cut off has the same files, clocks and messages, and so has the drill.
  A rule that stops the first stops the second, which was [bug 1550](bug-1550-drill-at-url-that-backup-lacks.md). `backup.TestRestoreAtURLThatItsBackupLacksStopsClusterThatWasCutOff` is the expected failure.
