# Bug 1203: with correct clocks, a default restore lowered the revision (partly fixed)

- **Found by** two model testers. Watches stayed silent, and Kubernetes listed deleted objects.
- **Cause.** A jump goes to the clock, so it exceeds a lost history only if that was not ahead of the clock. Four things put it there: the constant 10^12 for backups of etcd and of version 3,
  an explicit bump, the bumps of etcd and of 0.4.0, and then each jump of up to 19 hours by the rule for wrong clocks. In cluster version 3, two restores added the same constant.
- **Fix.**
  - A default restore adds no constant. In version 3, whose configuration has no clock, the founders begin in the term of their clock, and the first entry jumps to its term.
    A checkpoint follows at once, after which 0.4.0 and 0.5.0 open the directory. Before it they refuse it, so a member whose version is held is not ready until then. That also fixes bug 1309, unless the backup has limits.
  - An explicit bump is followed by the jump in version 3 too.
  - While the revision is ahead, voters report their clock plus the next power of two above the lead. That orders jumps from one copy without any record, until half of that lead has passed.
  - Each member also keeps such a revision in its host record, and reports a clock beyond it. Terms still follow the real clock.
  - The manual's return to etcd bumps by 10^6, which is one second.
- **What remains.** A restore lowers the revision if the lost history is still ahead of the clock, the backup is not, and no voter of the first election has a record of it: all have new machines, only etcd or 0.4.0 served that history, or the records are of other peer URLs and share no member ID with the backup.
  The lead is 17 minutes for a bump of 10^9, 12 hours for a recovery in version 3, and 12 days for 10^12. A jump can renew up to twice that. An operator's return to a replaced cluster also skips no revisions while that cluster's last jump is ahead.
  If no machine has a record, no rule helps: the restore has the same file, flags and clock as without the bump, so its revision would have to grow by that bump in the seconds that the steps take.
  A model reviewer found that this proves nothing for machines that have one. [Bug 1556](bug-1556-record-of-one-voter.md) has the fix for those. A record that only a minority has can be missed,
  because a majority that forms before that machine starts has the same inputs as one without it.
- **Accepting the bump is a trade-off, not a proof that no fix exists.** A refusal would remove the leads that steadykv itself creates. Two histories give `snapshot restore --bump-revision N` the same file, flags, clock and new machines. In the first, etcd has put the lost history N ahead, which no release of steadykv can prevent.
  Only a revision beyond the clock is then right. In the second, the operator bumps out of habit, and that revision is what a later restore falls short of. A refusal turns the first into an outage of up to 12 days, or into a
  default restore with wrong answers at once. Accepting errs only after a further restore, on other machines, within the lead.
- **The renewed lead (bug 1554) is a price.** Two jumps from one copy that no record separates must differ by the writes between them, so the target must rise with the clock while the copy's revision is still ahead.
  A target that stays near that revision, as the tester's script expects, gives both jumps the same revisions.

| Rejected option | Why |
|---|---|
| Drop a bump of up to 10^9, because the jump suffices | Built, and removed: it does not suffice after a bump by etcd (bug 1553). |
| One constant offset of 2^31 | Built, and replaced: it turned a lead of 30 s into 36 minutes (bug 1554). |
| Restores jump further than reboots | The next backup is then that far ahead, and the same steps fail again. |
| A slower clock for revisions that are ahead | An older backup stays below it for weeks, not minutes. |
| Refuse a bump beyond the clock | It is the only remedy if the lost history is known to be ahead. |
| Refuse a restore into version 3 | It would fail in a disaster during an upgrade's trial period. |

- **Tests.** `test/backup/revision_order_test.go` has seeded sequences, the round trip through etcd, version 3, and the remainder as an expected failure.

## Third fix

- **A bump above 10^9 is refused if it would exceed the clock.** That reverses the trade-off above. The lead that one restore can add falls from any length to 17 minutes, which its jump at most doubles. [Bug 2312](bug-2312-bumps-double-the-lead.md) bounds repeated bumps.
  It costs the remedy for a lost history that only etcd or 0.4.0 served, further ahead than that. Clients must then be restarted.
- **A record is only a revision, and a restore exceeds every record on its machines.** The member IDs and the rules that related clusters are deleted. They could not be right: see bugs [1952](bug-1952-backups-without-common-member.md) and [1953](bug-1953-record-of-a-drill.md).
- **The first election after a restore or `--force-new-cluster` raises the term to the clock.** It was 2, below every lost term, except in cluster version 3.
- **The limit** is a restore within a lead, if no voter of its first election has a record. Take a backup, and two histories from it. In one, etcd's usual bump has put the lost revision 10^9 ahead of what this release would have chosen at that time. In the other it has not.
  New machines have the same file, flags and clock in both, so one rule gives one revision. To be right, it must grow by 10^9 in the seconds that such a bump takes, and again for each repetition, which passes 2^53 within a few years.
  No refusal or record of steadykv affects that, because etcd made the bump and served it. Waiting for the clock does not either, because the restore cannot know for how long.
  A model tester found that this excludes only a rule that is always right about a bump by etcd. It is no proof for the options below.
  A cluster that was restored into version 3 within a lead also has its term ahead of the clock, so a later restore or rollback can get a lower one.
- **Tests.** `backup.TestRandomRestoresAndRecoveriesExceedAllLostRevisionsAndTerms` replaces the sequences of restores and reboots. It adds both recovery commands, rollbacks, returns to etcd and 0.4.0, cluster version 3 and the terms, on one member.
  `TestRestoreRejectsLargeBumpAheadOfTheClock` has the refusal.

## Bumps beyond the clock

The usual bump exceeds the clock only within 17 minutes of the backup's last jump. A restore can then serve that revision, serve a lower one, or not serve. The other two were built, each as one line of `planRevision` or `computeMaxBump`:

| Rule | Result, in one run |
|---|---|
| Drop a bump that exceeds the clock | The four expected failures that begin with a bump by this release passed, including those of bugs 1891 and 1953. But the revision fell by 994,449,284 after an operator had used the bump rightly, to exceed one by etcd (`backup.TestUsualBumpExceedsAHistoryThatOnlyEtcdServed`). |
| Refuse it | etcd's usual restore command failed in five tests, including that one. Without the flag, that operator gets the same wrong answer. With it, the cluster is down until the clock has caught up. |

Both were removed. The first moves the wrong answer. The second breaks the scripts that etcd's manual and release 0.5.0 allow, during a disaster, and neither helps a default restore after a bump by etcd.
`test/backup/known_issues_revisions_test.go` has the expected failures for etcd, 0.4.0 and a late voter.

## Left to try

None of these closes it, and none has been built.

- **Cancel a watch that starts beyond the clock and the revision** as compacted, if the cluster was restored. Its client then lists again, but the revision has still fallen. etcd accepts such a watch, and a member cannot tell it from one for a future revision.
- **Jump again when a voter with a higher record arrives.** Only a vote carries the record now. The writes until then have low revisions, so that shortens the wrong answer without removing it.
- **Accept a large bump if the operator confirms it.** It was the only remedy for a history that 0.4.0 put 12 days ahead, and the refusal leaves only the restart of all clients (bug 2313).
