# A CPU quota far below the load

This continues [routing-review.md](routing-review.md). All figures are single runs of five members at 6,000 writes/s, on a shared 32-core machine
with a load average of 45-160. A quota of 3% stands for 7.5% at the reference load, which was not measured.

## Problem

Each late tick logged the CPU time, the run queue and `GOMAXPROCS`. A follower under 3% had no tick for 13.2 s, in which it used 420 ms of CPU time.
It then had 4,164 runnable goroutines. `GOMAXPROCS` stayed at 16, because its window counted samples, and each took seconds.
The earlier tests used pauses, after which a process has all the CPU time that its backlog needs.

## Options

The steps are cumulative. Each was measured on a follower for 12 s.

| Step | Failed calls | Observation |
|---|---|---|
| None | 17,932 | No drain |
| Pollers, listeners, applier and dispatcher wait at a gate (`processors.Gate`) while the consensus loop is late or confirms its slowness; the window of `GOMAXPROCS` is a duration | 8,510 | About 200 runnable goroutines, but 40 ms of CPU time for each tick |
| The UDP receiver and the log writer wait too; the sample after a pause does not raise `GOMAXPROCS` | 2,571 | GOAWAYs after about 2.5 s |
| The gate stays closed until the final GOAWAYs are written | 3,708 | No measurable change |
| The same, with a warm-up of 7 s instead of 2 s | 47 (12,033 without the gate) | |

The wrong guess was that the GOAWAYs were still late. In fact the benchmark's preload had made its clients recent senders of large requests,
which get the final GOAWAY only after a ping or 5 s.

The gate first closed after 40 ms. Under periodic stops of 150-195 ms on a saturated machine, p99 was then mostly higher than without it, by up to a factor of five.
It now closes after 250 ms, and the pollers ignore it after a drain's GOAWAYs, because the remaining clients need redirects and pings.
These two changes were not measured separately. Afterwards no call failed under those stops, with or without the gate, but the machine was also less loaded.

## Result

| Fault | Failed calls before | After |
|---|---|---|
| Follower at 3%, 12 s | 12,033 | 792 |
| Leader at 3%, 12 s | 12,607 | 155 |
| Leader at 3%, 20 s, TTL of 12 s | 27,782, and 3,000 lost leases | 341, and none |
| Leader at 8%, 12 s | 464 | 981 |
| All five at 35%, 36% and 25%, 8 s, both versions side by side | 3,182; 14,580; 36,708 | 573; 3,288; 14,437 |

No member drained in the last row. With all five at 60%, one member drained, both without the gate and with its first version.

## Left

- The drain takes 2-6 s, because each of the three confirming ticks first reads the replication data that precedes the probes. Up to 20 of 84 streams were over 5 s late.
- Calls that were admitted before the gate closed probably account for most remaining failures.
- At a load average of 158, where the peers were starved too, earlier versions of the gate failed up to 28,271 calls, against 21,774 and 50,374 without it.
- A consensus loop that is blocked for over 250 ms for any other reason closes the gate too. Peer traffic over TCP ignores it.
