# Bug 1171: the simulated operator ignored status if two stale disks shared the longest log

**Found by** the long check at 7a9ee611, with simulator seed 1799566184401. The test was wrong, as in [bug 761](bug-761-chaos-operator-ignores-stale-longest-log.md).

**Symptom.** Five members had no leader after the faults had ended. Two disks were verified, one was unverified, and two stale ones had one more entry, which was uncommitted. All five reported `accept_old`.

**Cause.** Such a bare majority needs `accept-unverified-disks`. Beside a wiped disk, the simulated operator obeyed `accept_old` only if one stale disk alone had the longest log.

**Fix.** It also obeys if several stale disks, and no other, have that log. Every member must still run without a fault, and the other disks must be no quorum.
The checks of liveness and of lost writes are unchanged.

**Test.** `sim.TestOperatorRecoversBesideTwoStaleDisksWithTheLongestLog`, which fails with the former operator. The seed passes.

**Cost.** None: only the simulator changed.
