# Bug 124: the lease clock was wrong in both directions

**Found by** the model tester `known`. A leader *serves* while it completes quorum rounds, because a renewal needs exactly one.

## No expiry (fixed)

With packets in 30 ms bursts, or all members throttled, every interval was late and none counted, so an abandoned lease never expired.
Now each answer of a quorum that is at least 25 ms after the previous one counts for at least 4 ms on average. Timely intervals pay for that first, so
it adds nothing while the clock runs at 16% of real time or more. A TTL of 3 s that passes in this way spans 750 rounds and over 18 s.
Time without an answer still never counts. Test: `lease.TestClockAdvancesOnlyWhileLateRoundsComplete`.

The cost: members that run for less than 4 ms a round are credited with more than their running time.

## Pauses between ticks (open)

If all members run for 1 ms of every 5, a 3 s lease ends after about 1 s of running time. An idle leader sleeps between its ticks of 10 ms, so compare
one that is stopped during that sleep with one that is not, and whose timers are up to 4 ms late: both read the same times and receive the same messages.
In both, a quorum answers at least every 25 ms throughout the counted time, so by the definition above the leader serves, and a holder can renew.
`lease.TestPausesBetweenTicksDoNotCount` is expected to fail.
