# Bug 415: disk stalls under CPU steal cause a second leader change

**Found by** a model, in the records of [the fleet runs](../fleet-separate-machines.md): two windows with disk stalls had three and two leader changes, and a p99 of 111 and 211 ms.

**Symptom in the simulator.** The leader's disk stalls for 1 s of every 3 s, and all five members have pauses of up to 90 ms. With constant shares
of 3-28% of the time and pauses of up to 10 to 100 ms, 80 of 80 runs had one leader change. With a share of 45% that moves to the next member every 8 s, 11 of 15 had more.

**Cause.** Each kind of fault has its own hold-down. When the steal reached the successor, it handed off as `cpu_starved`, which gained nothing.

**Fix.** While the disk fault that caused a handoff lasts, starvation causes another only with a pause above 100 ms, or from half of the time.
Then 45 of 45 runs had one change. The p99 of acknowledged writes was 86 ms, against 84 ms before.

**Tests.** `sim.TestDiskStallsUnderMovingStealCauseOneLeaderChange` and `routing.TestOnlySevereStarvationCausesASecondHandoffDuringADiskFault`.

**Cost.** A mildly starved leader stays for as long as that disk is faulty.

**Not verified.** The fleet runs were not repeated, and their records do not give the reasons of the changes. On those machines steal also showed as link delay,
which can still cause a handoff, as can severe starvation. The p99 under such steal is not addressed.

**Expected failure.** `sim.TestDiskStallsUnderSevereStealCauseOneLeaderChange`: a moving share of 65% causes a second leader change.
