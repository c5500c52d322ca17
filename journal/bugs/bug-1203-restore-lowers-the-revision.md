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
- **What remains.** A restore lowers the revision if the lost history is still ahead of the clock, the backup is not, and a voter has no record of it: it has a new machine or new peer URLs, or only etcd or 0.4.0 served that history.
  The lead is 17 minutes for a bump of 10^9, 12 hours for a recovery in version 3, and 12 days for 10^12. A jump can renew up to twice that. An operator's return to a replaced cluster also skips no revisions while that cluster's last jump is ahead.
  If no machine has a record, no rule helps: the restore has the same file, flags and clock as without the bump, so its revision would have to grow by that bump in the seconds that the steps take.
  A model reviewer found that this proves nothing for machines that have one. **Left to try** (bug 1556): founders exchange their records, and read those of other peer URLs. The votes' median clock now hides a record that only some have.

| Rejected option | Why |
|---|---|
| Drop a bump of up to 10^9, because the jump suffices | Built, and removed: it does not suffice after a bump by etcd (bug 1553). |
| One constant offset of 2^31 | Built, and replaced: it turned a lead of 30 s into 36 minutes (bug 1554). |
| Restores jump further than reboots | The next backup is then that far ahead, and the same steps fail again. |
| A slower clock for revisions that are ahead | An older backup stays below it for weeks, not minutes. |
| Refuse a bump beyond the clock | It is the only remedy if the lost history is known to be ahead. |
| Refuse a restore into version 3 | It would fail in a disaster during an upgrade's trial period. |

- **Tests.** `test/backup/revision_order_test.go` has seeded sequences, the round trip through etcd, version 3, and the remainder as an expected failure.
