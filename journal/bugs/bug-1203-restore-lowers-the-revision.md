# Bug 1203: with correct clocks, a default restore lowered the revision (fixed, but for new machines after a foreign bump)

- **Found by** two model testers. Watches stayed silent, and Kubernetes listed deleted objects.
- **Cause.** A jump goes to the clock, so it exceeds a lost history only if that was not ahead of the clock. Four things put it there: the constant 10^12 for backups of etcd and of version 3,
  an explicit bump, the bumps of etcd and of 0.4.0, and then each jump of up to 19 hours by the rule for wrong clocks. In cluster version 3, two restores added the same constant.
- **Fix.**
  - A default restore adds no constant. In version 3, whose configuration has no clock, the founders begin in the term of their clock, and the first entry jumps to its term.
    A checkpoint follows at once, after which 0.4.0 and 0.5.0 open the directory. Before it they refuse it, so a member whose version is held is not ready until then. That also fixes bug 1309, unless the backup has limits.
  - A bump of up to 10^9 is not added to a revision that has jumped before.
  - While the revision is ahead by under 2^31, or 36 minutes, voters report their clock plus that constant. That orders jumps without any record.
  - While it is ahead at all, each member keeps an upper bound in its host record, and reports a clock beyond it. Terms still follow the real clock.
  - The manual's return to etcd bumps by 10^6, which is one second.
- **What remains.** Restore backup A, save B, bump B past the clock with another program, and restore A on new machines. Those have the same file, flags and clock as without the bump, so they choose the same revision.
  To exceed the bump, that choice would have to grow by 10^9 or 10^12 in the seconds that the steps take, and would pass 2^53 within months. The exposure ends when the clock has caught up: after 17 minutes for 10^9, and 12 days for 10^12.
  An operator's return to a replaced cluster also skips no revisions while that cluster's last jump is ahead of the clock. The manual restarts all clients then.

| Rejected option | Why |
|---|---|
| Restores jump further than reboots | The next backup is then that far ahead, and the same steps fail again. |
| A slower clock for revisions that are ahead | An older backup stays below it for weeks, not minutes. |
| Refuse a bump beyond the clock | It is the only remedy if the lost history is known to be ahead. |
| Refuse a restore into version 3 | It would fail in a disaster during an upgrade's trial period. |

- **Tests.** `test/backup/revision_order_test.go` has seeded sequences, the round trip through etcd, version 3, and the remainder as an expected failure.
