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

## Short pauses without a signal (open)

A CPU quota, the cgroup freezer or a hypervisor sends no signal. Its pauses under 15 ms count, and so do 4 ms of a round in which the leader ran for less.
A quorum answers throughout the counted time, so a holder can renew, and a lease still lasts its TTL in real time.

**Attempt.** Permanent sampling sees every kind of pause. In two runs on a busy machine, an otherwise idle member then used 23-27% of a core instead of 5%, and a 5 s lease
lasted 5.7-6.0 s instead of 5.1-5.3 s. That load alone exhausts a quota of a quarter of a core, so it would cause the throttling that it measures, and the failed calls of bug 413. It was not kept.

**No complete fix.** Without a signal, a pause that lies between two samples changes no time that the process reads, at any sampling interval.
`lease.TestPausesBetweenTicksDoNotCount` is expected to fail.

`server.TestRepairUnderOpenCallsLeavesNoGoroutine` counted the permanent goroutine of `os/signal` as a leak. It now starts that goroutine before its first count. A model reviewer found it as strict.
