# Bug 1204: an old cluster outlived a restore at the URL of a member that the backup lacks (fixed)

- **Found by** a model tester.
- **Symptom.** A member was added again after the backup, which was then restored at its peer URL on a new machine. The old members reached it, and both clusters served. A member that had moved there had the same effect.
- **Cause.** `Replaces` needed a member ID of the old cluster, and the restored member knew only the IDs in the backup.
- **Fix** (`formation/url_listings.go`). Each member records since when each peer URL has been listed, in the file `url-listings`, and appends that to its description.
  A starting member also stops for a restored cluster if every answering member listed a founder's URL before the restore's epoch, and none serves or has served beside it.
  The first version also stopped serving clusters ([bug 1550](bug-1550-drill-at-url-that-backup-lacks.md), [bug 1551](bug-1551-outdated-url-listing.md)). The order of the two clusters is decided as before, so they still never stop each other.
- **Rejected.** Any restored cluster at a listed URL: a `member update` to a drill's machine would stop production. A time in the configuration: it needs a new cluster version, and old members need no agreement on it.
- **Tests.** `backup.TestRestoreStopsClusterWhoseMembershipChangedAfterBackup` and `formation.TestRestoreReplacesClusterThatListedItsURLEarlier`. The model and the simulator have no formation.
- **Cost.** One small file, written when a peer URL changes, which earlier releases ignore.
- **Limit.** The new rule compares two machines' clocks ([bug 1990](bug-1990-listings-by-wall-clocks.md)), and needs old members that ran this release before the restore. Otherwise only the IDs count.
- **Second fix.** Old members that were paused, or that served again before they reached the restore, kept serving. A serving member now also stops unless its cluster served when the restored one formed.
  Only a cluster that did renews its listings. The first version had [bug 1890](bug-1890-late-founder-hides-outage.md) and [bug 1893](bug-1893-drill-after-earlier-pause.md).
  The test is `backup.TestRestoreAtURLThatItsBackupLacksStopsPausedCluster`.
- **Its cost.** Bug 1893 has the drills that stop production. The resumed members can acknowledge writes until their first survey, which runs once a second.
- **Open after that.** A cluster that served when the restored one formed keeps serving. It need not be cut off: the member at the reused URL may start last. A pause of under 2 s counts as serving.
  `backup.TestRestoreAtURLThatItsBackupLacksStopsClusterThatWasCutOff` and `TestRestoreAtURLThatItsBackupLacksStopsBrieflyPausedCluster` are the expected failures.
- **The old side cannot fix it.** Production beside a drill has the same files, clocks and messages, so a rule that stops the first stops the second, which was [bug 1550](bug-1550-drill-at-url-that-backup-lacks.md).
- **Left to try: stop the restored side,** as `YieldsTo` does for a single member. That argument does not cover it, as a model tester noted, and it was not built. Only the member at the reused URL gets a dial, so it would have to stop its peers.
  A cluster that an operator gave up could then, by returning weeks later, stop the one that has all clients and writes. It needs a bound, such as a restored cluster that has acknowledged no write.
- **Third fix, which replaces the first two.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deletes the listings and the serving periods, and stops the restored side if the old one already serves. The bound on its writes was not built, because both clusters would serve beyond it.
  The tests are `formation.TestOneClusterServesAfterMeeting`, `backup.TestOnlyOneClusterServesAfterRestoreInBriefPause` and `TestRestoreAtURLThatItsBackupLacksStopsBesideClusterThatWasCutOff`. Nothing remains open.
