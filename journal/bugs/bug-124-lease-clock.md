# Bug 124: the lease clock was wrong in both directions

**Found by** the model tester `known`. A leader *serves* while it completes quorum rounds, because a renewal needs exactly one.

## No expiry (fixed)

With packets in 30 ms bursts, or all members throttled, every interval was late and none counted, so an abandoned lease never expired.
Now each answer of a quorum that is at least 25 ms after the previous one counts for at least 4 ms on average. Timely intervals pay for that first, so
it adds nothing while the clock runs at 16% of real time or more. A TTL of 3 s that passes in this way spans 750 rounds and over 18 s.
Time without an answer still never counts. Test: `lease.TestClockAdvancesOnlyWhileLateRoundsComplete`.

## Short pauses by a signal (fixed)

If all members ran for 1 ms of every 5, a 3 s lease ended after about 1 s of running time, because an idle leader sleeps between its ticks of 10 ms.
This file used to claim that a leader cannot tell such a pause from that sleep. That was wrong: it receives `SIGCONT`, and it can read the clock more often.

After each `SIGCONT`, `processors.RunningClock` takes 500 samples 0.1 ms apart, and omits every gap above 0.5 ms. It deducts 15 ms for the pause that preceded the
sampling. Neither an interval nor a round counts for more than that running time. In the tester's script, the lease now lasted for 4.75 s of running time.
Tests: `faults.TestShortPausesDoNotCountAgainstLease`, `lease.TestClockCountsAtMostTheRunningTime` and `processors.TestRunningClockOmitsPausesWhileItSamples`.

The cost: about a fifth of a core during those samples, and later expiries while pauses repeat.

## Short pauses by the cgroup freezer (fixed)

This file also used to claim that the freezer is invisible, because it sends no signal. But it interrupts each thread's system call, and the kernel never restarts `epoll_wait`.
One goroutine now waits there for nothing, and each `EINTR` starts the sampling above. That costs one sleeping thread. `faults.TestShortFreezesDoNotCountAgainstLease` saw an expiry after 1.2 s of a TTL of 2 s without it.

| Running and frozen time in ms, version 1 freezer | Upper bound of the running time of a 3 s lease before, two runs | After |
|---|---|---|
| 1, 4 | 1.3, 1.8 | 6.2, 8.5 |
| 5, 5 | 1.8, 1.7 | 3.9, 3.8 |

## A CPU quota, or waits for a processor (attempt, undone)

4429feac built what follows. It is undone, because it kept dead holders' locks for 3 to 6 TTLs on a busy host ([bug 2411](bug-2411-late-expiry-on-a-busy-host.md)).

The kernel counts the time in which a cgroup has runnable tasks and none of them runs, as `full` in `cpu.pressure`. `RunningClock` reads that in a step, at most every 5 ms, and deducts it.
It deducts at most 90% of an interval, so the clock never stops. A read took 8 µs. Test: `processors.TestRunningClockOmitsStallsButNeverStops`. No process test sets a quota.

The tables have the real seconds until an abandoned 3 s lease of one member expired, and in parentheses the CPU time of one busy loop in its cgroup. Six such cgroups shared four CPUs of a machine with a load average of 50 to 70.

| Quota / period in ms, loops | Before, three runs | After |
|---|---|---|
| None, 0 | 3.1, 3.1, 3.1 | 3.1, 3.3, 3.1 |
| 10 / 100, 0 | 3.5, 3.8, 3.5 | 3.9, 4.4, 4.2 |
| 5 / 10, 1 | 4.1-4.5 (1.8-2.0) | 8.6-9.2 (3.5-3.8) |
| 20 / 100, 1 | 12.4-14.2 (2.1-2.4) | 19.8-20.9 (3.3-3.5) |
| 1 / 5, 1 | 7.6-8.4 (1.1-1.3) | 26.1-27.4 (3.7-3.9) |
| None, 2 (12 loops in all) | 3.3-3.4 (0.9-1.5) | 6.2-7.0 (2.3-3.4) |

The cost is in the last column: an abandoned lease lasts longer by the share of time in which its leader cannot run, also on a saturated host without a quota.

A prototype compared the kernel's counters, which it polled every 20 ms (one run each):

| Deducted | 5 / 10, 1 | None, 2 | Why it was not chosen |
|---|---|---|---|
| Nothing | 4.4 (2.0) | 3.3 (1.0) | |
| `schedstat`, the longest wait of a thread | 7.5 (3.0) | 6.0 (2.4) | It needs a read for each thread. `/proc/self/schedstat` covers only the main one. |
| `schedstat`, the sum | 11.4 (4.5) | 7.8 (3.9) | The same, and simultaneous waits count twice. |
| `cpu.pressure`, `some` | 8.9 (4.0) | 6.6 (3.8) | It grows while other threads of the member run. |
| `cpu.pressure`, `full` | 7.7 (3.4) | 7.2 (2.7) | Chosen. |
| Steal time in `/proc/stat` | 4.4 (1.9) | 3.3 (1.1) | A quota does not change it. No hypervisor's pauses could be caused to test it. |

## A CPU quota (fixed)

Every 250 ms, `RunningClock` looks for a throttle counter above 0 in its cgroup, of version 1 or 2. From then on a step reads it, at most every 5 ms, and deducts its growth.
Of the time since the previous read, 10% or 1 ms always counts, whichever is less; Linux permits no smaller quota.
So a member without a quota deducts nothing, which excludes bug 2411. With the usual period of 100 ms, a throttling falls into one late step, which did not count anyway.

The table has the real seconds until an abandoned 3 s lease of one member expired, and in parentheses the CPU time of one busy loop in its version 1 cgroup. Old and new ran side by side, twice, on a busy machine.
That version always counted 10%.

| Quota / period in ms, loops | TTL divided by the quota's share | Before | After |
|---|---|---|---|
| None, 0 | 3 | 3.1, 3.1 | 3.2, 3.1 |
| 10 / 100, 0 | 3, because it is idle | 3.2, 3.2 | 3.2, 3.1 |
| 90 / 100, 1 | 3.3 | 3.3 (2.7), 3.2 (2.4) | 3.5 (2.8), 3.3 (2.4) |
| 20 / 100, 1 | 15 | 14.3 (2.3), 14.2 (2.3) | 14.5 (2.3), 14.8 (2.4) |
| 5 / 10, 1 | 6 | 3.5 (1.5), 3.4 (1.5) | 7.1 (3.0), 6.3 (2.7) |
| 1 / 5, 1 | 15 | 6.4 (0.9), 7.3 (1.1) | 27.1 (4.0), 25.0 (3.7) |

The fourth row is still up to 3% below that quotient. The kernel throttles each CPU separately, so the member may have run while the loop did not; that was not measured.
Beside other loops that saturated the CPUs, the quota of 5 in 10 seldom applied, and the lease lasted 3.9-4.5 s instead of 3.5-3.8 s.

Smaller quotas needed the limit of 1 ms. These are the real seconds for a 2 s lease beside one loop, in one run:

| Quota / period in ms | TTL divided by the quota's share | Before | 10% always counts | At most 1 ms does |
|---|---|---|---|---|
| 20 / 100 | 10 | 8.7 | 10.2 | 10.4 |
| 5 / 100 | 40 | 37 | 37 | 41 |
| 2 / 50 | 50 | 47 | 32 | 102 |
| 1 / 15 | 30 | 30 | 38 | 91 |

**Cost.** While a leader is throttled in most of its steps, the lease clock runs slower than before, by up to 4 times in these runs and 15 times by the rule, because the counter is a sum over CPUs. [Bug 2622](bug-2622-late-expiry-under-a-short-quota-period.md) found 9 times, and corrected that sum. The first throttling delays expiries by up to 250 ms, once.
Before Linux 6.6, the quota of a parent cgroup is not seen. No process ran under a quota of cgroup version 2.

**Tests.** `faults.TestThrottledTimeDoesNotCountAgainstLease` fails without the fix. `processors.TestRunningClockOmitsThrottledTimeButNeverStops` has the bound.

## Short pauses by a hypervisor or an overload (open)

**Left to try.** Steal time, under a hypervisor that a test controls: it has units of 10 ms, so it can only correct an average.

These interrupt no system call. Their pauses under 15 ms count, and so do 4 ms of a round in which the leader ran for less.
A quorum answers throughout the counted time, so a holder can renew, and a lease still lasts its TTL in real time.

**Attempt.** Permanent sampling sees every kind of pause. In two runs on a busy machine, an otherwise idle member then used 23-27% of a core instead of 5%, and a 5 s lease
lasted 5.7-6.0 s instead of 5.1-5.3 s. That load alone exhausts a quota of a quarter of a core, so it would cause the throttling that it measures, and the failed calls of bug 413. It was not kept.

**Second attempt: the cgroup's throttle counter.** `RunningClock.Run` read `cpu.stat` every 20 ms, and reacted to its growth in one of four ways. One member shared a version 1 cgroup with busy loops,
on a machine with a load average of 80 to 400. The table has the real seconds until an abandoned 3 s lease expired, in two runs. Parentheses hold the lower of the CPU times that one loop got meanwhile.
That only estimates the member's running time, because the kernel throttles each CPU separately.

| Quota / period in ms, loops | Unchanged | Start the sampling | Deduct `throttled_time` | Deduct at most 15 ms a period, and 90% | The same with 50%, one run |
|---|---|---|---|---|---|
| 10 / 100, 0 | 3.2, 3.3 | 11.8, 14.0 | 3.2, 3.4 | 3.2, 3.2 | 3.2 |
| 90 / 100, 1 | 3.2, 3.3 (2.7) | 5.7, 6.0 (4.1) | 3.9, 3.9 (3.3) | 4.1, 3.9 (3.3) | 3.6 (3.0) |
| 200 / 100, 4 | 3.7, 4.6 (1.8) | 6.8, 7.8 (3.0) | 6.7, 7.7 (3.4) | 4.9, 5.3 (2.5) | 5.2 (2.5) |
| 20 / 100, 1 | 9.8, 7.1 (1.2) | 30.6, 29.4 (4.1) | over 40, over 90 | 17.9, 15.8 (2.6) | 13.8 (2.2) |
| 5 / 10, 1 | 3.3, 3.6 (1.5) | 10.0, 9.0 (3.0) | 8.1, 11.5 (3.6) | 6.7, 12.2 (3.0) | 6.3 (2.8) |
| 1 / 5, 1 | 5.2, 6.5 (0.8) | over 40, 70.6 (9.5) | over 40, over 90 | over 40, 78.5 (11.9) | 17.5 (2.6) |

None was kept then; the fix above resembles the fourth column, but reads the counter in the step that the throttling has delayed:

- Sampling sustains the throttling that starts it. An idle member with a tenth of a core was throttled in every period, instead of in 3 of 65.
- `throttled_time` is a sum over CPUs, and grew up to 2.2 times as fast as real time. With all of it deducted, the lease had not expired when the run ended.
- A capped deduction still ended leases before a loop had run for 3 s. The cap of 90% also made one last 12 times as long as before.

**Third attempt: random samples.** A goroutine slept for 0-20 ms, and a sleep counted only if it and the previous one ended within 1 ms. Random times hit a pause with the probability of its share, whatever its cause, at 100 wakeups a second.
The table has the real seconds until a 3 s lease of one member expired, on four CPUs of a busy machine, and in parentheses the CPU time of a busy loop in its cgroup.

| Condition | Unchanged | Random samples |
|---|---|---|
| Idle | 3.1, 3.1 | 3.1, 3.1 |
| 4 busy loops, no quota | 3.1, 3.1 | 3.3, 3.4 |
| 16 busy loops, no quota | 3.5, 3.2 | 4.7, 5.2 |
| Quota of 5 ms in 10 | 4.0 (1.7), 3.3 (1.4) | 7.7 (3.0), 5.3 (2.0) |
| Quota of 1 ms in 5 | 7.4 (1.1) | over 30 (4.3) |

It was not kept. One of the three leases under a quota still ended early, another never did within the run, which is the first half of this bug, and ordinary waits for a processor delayed every expiry.

**No complete fix.** A hypervisor does not change the throttle counter. A pause that lies between two samples changes no time that the process reads, at any sampling interval, so samples can only estimate the running time.
`lease.TestPausesBetweenTicksDoNotCount` is expected to fail.

`server.TestRepairUnderOpenCallsLeavesNoGoroutine` counted the permanent goroutine of `os/signal` as a leak. It now starts that goroutine before its first count. A model reviewer found it as strict.
