# Bug 2543: the simulated operator ignored status while a change of voters was pending (fixed in the simulator)

- **Found by** a model, with simulator seed 1799700005972 at edb4deea. The test was wrong, as in [bug 1171](bug-1171-two-stale-longest-logs.md).
- **Symptom.** Five members had no leader after the faults had ended. All disks were unverified, one was an earlier copy, and the leader's removal was uncommitted. All five reported `accept_unverified`.
- **Cause.** Beside a copy, the simulated operator ran no command while the number of voters could change.
- **Fix.** It runs the command if every member runs without a fault, and one has each entry that the smallest possible quorum has synced. The checks of liveness and of lost writes are unchanged.
- **Test.** `sim.TestOperatorRecoversBesideACopyWhileARemovalIsPending` fails with the former operator. The seed passes at that commit with this fix.
