# Wake-ups, and the CPU time of a write

[write-cpu.md](write-cpu.md) has the second round, which built a single poller and the fall to one processor.

## Problem

Five members used 2.1-2.5 ms of CPU per write at 1,000 writes/s, 0.37-0.41 ms at 15,000 and 0.22 ms at 75,000. The goals are 1.2, 0.25 and 0.15 ms,
and a peak of 300,000 writes/s.

All runs have 256 B values, tmpfs, `--baseline-fsync` and `--lean-client`, and last 3-4 s. They have 50,000 keys at 1,000 writes/s, a million at 75,000 and otherwise 200,000.
The members choose their processor count unless a row says otherwise. "Idle" is an otherwise idle 32-vCPU machine. It ran four clusters at once at 1,000 writes/s, and three at 15,000.
**The same code varied by up to 20% between runs**, so differences under 10% are weak evidence.

## Counts and the floor

`perf stat` on a busy machine, for each write and all five members:

| Writes/s | Context switches | System calls | TCP messages between peers | UDP packets | Syncs |
|---|---|---|---|---|---|
| 1,000, before | 38 | 121 | 8.9 | 3.6 | 1.7 |
| 1,000, after | 32 | 112 | 8.3 | 3.6 | 1.7 |
| 1,000, before, `GOMAXPROCS=1` | 12 | 79 | 8.9 | 3.6 | 1.7 |
| 15,000, before | 3.5 | 20 | 1.3 | 0.25 | 0.13 |
| 15,000, after | 2.6 | 16 | 0.55 | 0.24 | 0.12 |

One processor does the same work without the scheduler's hand-overs, so it measures the floor of this protocol: **1.23 ms at 1,000 writes/s and 0.245 ms at 15,000**.
Both goals are at that floor. Each context switch above it costs about 40 µs on this virtual machine. Go wakes a second thread for each goroutine that becomes
runnable while a processor is idle, and for each timer. That thread spins, sleeps 3 µs in an attempt to steal, and parks.

## What is built

| Change | Gain by itself | Cost |
|---|---|---|
| A peer's reader, the log writer and the batch timer take short steps themselves (`member/stepper.go`) | Idle: 10% at 1,000 writes/s in four pairs, 2% or less at 15,000 | None measured |
| The batch timer is a timerfd, and runs only while something waits | Not measured apart | |
| Acknowledgements and commits take waiting requests along. The delay is a quarter of the commit latency, not a sixth. | Idle: 10% at 1,000 writes/s | None measured |
| One deadline timer for each connection | The timers were 3-4% of a profile at the peak | An expiry is late by up to 1 µs for each open stream |
| A busy poller drains its sockets once per millisecond (`frontend/poll_pacing.go`) | Idle, 75,000 writes/s: 0.206-0.211 ms against 0.212-0.237 in two pairs. A prototype with a timerfd gave 0.167 against 0.194 in one. | About 0.4 ms at p50, only at high rates |

No rule of Raft changes, and no format.

## Result

**All four goals are missed.** These are from two idle machines, with one to three runs for each figure, of prototypes with run-time switches.

| Writes/s | CPU per write before, ms | After | Write p50 / p99 before, ms | After |
|---|---|---|---|---|
| 1,000 | 2.08-2.50 | 1.91-1.96 | 6.3-6.6 / 10.4-11.3 | 6.1 / 9.5-10.0 |
| 15,000, two clusters at once | 0.411 | 0.397-0.405 | 6.9 / 10.5 | 7.1 / 10.7 |
| 75,000; before on the faster machine | 0.221 | 0.204-0.213 | 7.9 / 31 | 8.2-8.6 / 25-48 |
| 200,000 plain writes, without pacing and with held answers | 0.088 | 0.083 | 8.1 / 24 | 8.3 / 18 |

At 250,000 plain writes/s the p99 was 279 ms or worse. Of 300,000, up to 284,000 committed with `GOMAXPROCS=5`, and the rest were shed.

## What failed or was rejected

| Option | Outcome |
|---|---|
| The adaptive processor count may fall to 1 | Idle: 1.40-1.48 ms at 1,000 writes/s with the same latency, and 0.33 ms at 15,000. **Rejected:** a list or a blocking disk call would then hold the only processor for up to 20 ms, which breaks masking. On a real disk and a busy machine, `GOMAXPROCS=1` raised the p99 from 5.6 to 8.1 ms. |
| It may fall to 2 | 1.80 ms. The log writer holds one of the two during a real sync. |
| A goroutine occupies the second processor in a raw sleep, and releases it when the first stays busy | Busy machine: 1.5-1.8 ms against 2.6 at 1,000 writes/s. At 15,000 it gave 0.29-0.34 ms against 0.39, but a p99 of 21-22 ms against 13. It cannot tell a blocking call from an idle processor. The prototype was not committed. |
| Every message starts a delay, of 0.4 times the commit latency | 1.76-1.86 ms and 0.35 ms, for 0.5 ms more on writes and 1 ms more on reads |
| One poller, paced | 0.345 ms against 0.365 at 15,000 writes/s, for 0.5 ms. TLS needs several. |
| Answers and round responses wait for the next batch (built in `f4b03418`, then removed) | Idle: 0.386 ms against 0.401 at 15,000 writes/s, and no gain at 1,000 or 75,000. Reads took 3.6 ms at p50, not 2.7. The counts "after" above include it. |
| Two paced pollers, not eight | Idle: 0.362 ms against 0.386 at 15,000 writes/s, and 0.178 against 0.206 at 75,000, for 0.3 ms. **Worth building,** with a count that follows the load; it was not measured with TLS. |
| 8,192 idle workers, or batches of 3 ms | No gain at the peak |

The first guess was that peer messages are the cost. Removing 57% of them at 15,000 writes/s saved less than a tenth, because clients wake the same threads.

## What remains

- At 1,000 writes/s, 30% of the time is still in the scheduler. Each commit and each call starts other goroutines. Only handlers that run on the poller and the applier would avoid that.
- On a real disk, the same load costs 3.5 ms (3.9 before). It has twice the syncs, and each wakes the runtime's monitor thread, which is a tenth of the time.
- Under load a tick can come every 7.5 ms, because any step may be an early one. Keeping the phase would save up to a quarter of the UDP packets, and slow the detection of loss as much.
- The peak's profile is flat: workers 40%, the applier 18%, pollers 13%, the scheduler 10%, consensus 7% and the log 3%. In that overload the applier used about 0.9 cores while a fifth of the machine was idle, so it is probably the first limit.
  At 0.07 ms per write, 300,000 writes/s and the generator need 26 of 32 hardware threads, so CPU time is the second. A write without a goroutine of its own would lower it.

## Five members at the target

The command in [the change ring's entry](change-ring.md#five-members-at-the-target), in alternating runs on an otherwise idle machine, with a CPU steal of at most 1%.
`dc8e6000` also has the work on the store, fair admission and `top`, so this is their joint effect.

| Commit | Write p99, ms | Worst second, ms | Watch p99, ms | Members' CPU per write, ms | Generator's lag p99, ms |
|---|---|---|---|---|---|
| ce72930 | 70, 69, 52 | 120, 100, 137 | 4,850, 2,785, 2,163 | 0.246, 0.242, 0.240 | 4.5, 2.4, 2.2 |
| dc8e6000 | 44, 20.2, 19.5 | 125, 32, 42 | 44, 22, 22 | 0.221, 0.218, 0.214 | 2.3, 2.0, 1.9 |

No run failed a call, lost a lease or gave a wrong answer. The spread of the watch streams over the members was 0-206% of the mean, against 89-110% for ce72930. The cause is not known.
