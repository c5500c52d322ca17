# The CPU time of a write, second round

## Problem

Five members used 0.21 ms of CPU per write at the target, 0.40-0.47 ms at the reference load and 1.9-2.2 ms at 1,000 writes/s.
The goals are 0.15, 0.25 and 1.2 ms, with a write p99 that is no worse. [wakeups.md](wakeups.md) has the first round.

## Budget

Shares of all five members' samples in `perf record -g`, kernel included, at `c6a6da51`. The machine had 12 CPUs for the cluster and was otherwise busy,
so the last column is from an overload. A profile of a leader that kept up, with 10 million keys, had the same shares within 3 points.

| Share, % | 1,000 writes/s, 256 B | 15,000, 4 KB | 75,000, 256 B |
|---|---|---|---|
| Peers' sockets and the consensus steps that they start | 38 | 20 | 12 |
| Go's scheduler and monitor thread | 26 | 11 | 8 |
| Reading and parsing clients' sockets | 4 | 9 | 8 |
| Unary handlers and their socket writes | 8 | 22 | 27 |
| Watch and keepalive streams, and their socket writes | 4 | 10 | 15 |
| Applier | 6 | 11 | 13 |
| Watch dispatcher | 3 | 9 | 9 |
| Log writer, and the step after a sync | 8 | 5 | 2 |
| Checkpoints | 0 | 0 | 3 |
| *Across those rows:* the kernel | 33 | 24 | 20 |
| Copies | 1.6 | 7.6 | 3.8 |
| Compression and decompression | | 8.5 | 1.0 |
| Checksums | 1.1 | 3.3 | 1.9 |
| Allocation; collection is under 0.1 | 3.1 | 2.6 | 3.3 |
| Channels | 3.8 | 3.1 | 5.5 |
| The protobuf library | 1.9 | 3.8 | 4.6 |
| Reading the clock | 2.1 | 1.3 | 1.4 |
| Prometheus metrics | 0.5 | 0.1 | 0.1 |
| Fair admission, usage and `top` | 0.6 + 0.3 + 0.7 | 1.0 + 0.3 + 0.4 | 1.3 + 0.4 + 0.3 |
| System calls per write | 120 | 16 | 6 |
| Context switches per write | 29 | 2.2 | 0.6 |

Fair admission, usage and `top` together take 1.6-2.0%, against a limit of 3%. The memory budgets of calls add 0.1-0.6%.

No function of ours has over 1.2% at the target, and even one that only calls the next costs 0.3 µs. The time goes to caches that are cold after each wake-up and each
move to another CPU, so fewer wake-ups and fewer processors help, and faster instructions do not.

## What is built

Unless a row says otherwise, the figures are from an otherwise idle 32-vCPU machine with tmpfs, `--baseline-fsync` and `--lean-client`, in three alternating runs of 4 s.
The target's rates ran on 500,000 keys and 100,000 watches, and the reference load's on 100,000 keys. Runs of the same code differ by up to 6%, and by 15% at 1,000 writes/s.

| Change | Gain by itself | Cost |
|---|---|---|
| One poller with a timerfd reads all sockets, and starts up to eight readers while it is behind (`frontend/poller.go`) | With the encoder of puts: 0.205-0.216 to 0.186-0.199 ms at the target, and 0.47-0.62 to 0.44-0.45 at the reference load | It is now paced at the reference load too, which added 0.5 ms there |
| A follower sends its batch when the handlers of a period's reads have begun (`member/bursts.go`) | No CPU time. At the reference load p99 11.0-11.4 ms against 11.4-12.0 | |
| The adaptive count allows 85% utilization in its busiest sample, not 70% | 0.176-0.185 to 0.158-0.162 ms at the target, with a p99 of 13.2-14.6 ms against 13.3-14.8 | **Not measured with faults or 10 million keys** |
| A member that needs under 0.7 cores runs on one processor (`processors/quiet.go`) | 1,000 writes/s: 1.98-2.50 to 1.52-1.88 ms. On a busy machine 1.44-1.52 to 1.11-1.17 | See below |
| Workers take jobs from a queue, with one wake-up for 16 | None beyond noise. The queue's order is what the end of a burst needs | |
| Puts, renewals and watch events are encoded by hand (`base/etcdwire`) | They were 3% of the profile at the target. A put's response takes 0.4 µs, not 1.0 | |

The eight pollers were never paced at the reference load, because each saw an eighth of the events. No wake-up is lost in the new design, and no socket has two readers;
the type's comment has the invariants. Its tests include TLS, but no measurement does.

### One processor

The first round rejected this, because a list or a blocking system call would hold the only processor. Now scans, large requests and responses, bcrypt and
maintenance restore the other processors before they start. Anything else delays the consensus loop's tick by at most two time slices of 10 ms, and a tick that is 5 ms late keeps them for 5 s.
A real sync holds the processor until the runtime's monitor thread takes it. That is the remaining cost, and setting `GOMAXPROCS` avoids it.

| 1,000 writes/s, three pairs | CPU per write before, ms | After | Write p99 before, ms | After |
|---|---|---|---|---|
| 256 B, idle machine | 2.50, 1.98, 2.21 | 1.88, 1.78, 1.81 | 11.0, 10.5, 11.0 | 10.6, 10.5, 11.1 |
| 4 KB, lists of 120 MB and a compaction every 8 s, busy machine | 2.00, 1.98, 2.02 | 1.72, 1.69, 1.70 | 11.1, 11.5, 11.3 | 11.8, 12.2, 11.4 |
| A real disk's own syncs, idle machine | 3.67, 3.45, 3.46 | 3.77, 3.30, 3.49 | 4.2, 3.7, 3.7 | 4.2, 4.2, 3.9 |
| The same on a busy machine | 2.71, 2.63, 2.65 | 2.51, 2.40, 2.42 | 6.0, 4.7, 5.2 | 6.5, 5.4, 5.7 |

## What was rejected

These were run-time switches of prototypes that are not in the history. The baseline has the new poller, the workers, one processor and the encoder of puts.

| Option | Outcome |
|---|---|
| Profile-guided optimization | 0.191-0.195 ms against 0.187-0.198 at the target, and 2% at the reference load. A cold build takes five times the CPU time. The guess was 7%, because the profile is flat. |
| Huge pages for the Go heap | 3% at the target and 4% at the reference load. **Rejected:** with `MADV_HUGEPAGE`, a page fault in the consensus loop can wait for the kernel to compact memory. [A background collapse](watch-resumption.md#huge-pages) came later. |
| Huge pages for the executable | Nothing |
| A poll period and a batch delay of 2 ms | 0.165-0.176 ms at the target, 0.36-0.38 at the reference load and 1.30-1.48 at 1,000 writes/s. **Rejected:** p50 rose by 0.5-1.5 ms, and p99 by 2 ms at the reference load. |
| `GOMAXPROCS=4` instead of 6 at the target | 0.169-0.177 ms, with the same latency. The adaptive count takes part of this; a fixed count turns it off. |
| Two processors at the reference load | 0.42, 0.57 and 0.38 ms against 0.45, 0.45 and 0.41, with a p99 of 16.9 ms in the second run |
| Unary writes without a goroutine | Not built. Channels and the scheduler are 13% at the target, of which it could save about half, and routing, the gate, auth and the budgets can each wait. |

## The generator

Each tick of a lean loop visited every client and stream, which was a tenth of the loop's time. It now visits a tenth of them.
At the target it used 0.078, 0.068 and 0.069 ms per write, against 0.073, 0.071 and 0.073, beside members with `GOMAXPROCS=6`; the first pair had 3% CPU steal.
Beside members with their defaults it uses 0.063-0.065 ms (goal 0.06), and for 140,000 plain writes/s 0.018-0.019 ms (goal 0.02).

## Result

**All three goals are missed.** The baseline is `2f6e49e6`, and the other side adds only these changes. The method is that of the table above.

| Load | CPU per write before, ms | After | Write p99 before, ms | After |
|---|---|---|---|---|
| 1,000 writes/s, after 8 s | 1.99, 1.92, 2.05 | 1.39, 1.38, 1.43 | 10.1, 9.6, 9.6 | 10.0, 9.9, 9.9 |
| Reference, 4 KB | 0.471, 0.454, 0.456 | 0.453, 0.451, 0.411 | 11.6, 10.8, 11.1 | 11.4, 11.0, 11.0 |
| Target, `GOMAXPROCS=6` | 0.219, 0.203, 0.202 | 0.205, 0.188, 0.189 | 25.3, 13.2, 12.4 | 28.2, 12.7, 13.3 |
| Target, the default count | Not run | 0.158, 0.159, 0.162 | | 13.2, 13.2, 14.6 |

The first two rows precede the change to 85%. The first runs with `GOMAXPROCS=6` had 3% CPU steal. What is left at the reference load is mostly a cost per message and
wake-up, which only longer batches lowered.

## Five members under faults

These are the joint effect of this work and of [the applier's](applier-stalls.md). [The manual](../docs/performance.md) has the commands. Each commit had three 30 s runs on an idle 32-vCPU machine, alternating with ce72930.
At the target, ce72930 had `GOMAXPROCS=6`, and 6604519e its defaults. 6604519e precedes the fix of bug 985, so no standby took over in its runs. No run lost a lease or gave a wrong response.

| Load and fault | Commit | Write p99, ms | Worst second, ms | Watch p99, ms | CPU per write, ms | Failed calls | Steal, % |
|---|---|---|---|---|---|---|---|
| Target, stalling leader | ce72930 | 117, 115, 56 | failed, 170, 92 | 5,374, 3,899, 4,588 | 0.23, 0.25, 0.25 | 2,157, 0, 0 | 10, 1, 0 |
| | 6604519e | 16.6, 14.5, 14.7 | 38, 24, 70 | 18, 16, 16 | 0.20, 0.18, 0.19 | 0 | 3, 0, 0 |
| Target, lossy leader and follower | ce72930 | failed | failed | 3,539, 5,308, 5,308 | 0.32, 0.27, 0.31 | 426,674, 101,113, 399,628 | 1, 0, 1 |
| | 6604519e | 16.9, 18.9, 18.7 | 31, 79, 127 | 18, 20, 21 | 0.22, 0.21, 0.21 | 0 | 1, 0, 0 |
| Reference, stalling leader | ce72930 | 24.8, 12.0, 11.9 | 72, 24, 26 | 28, 13, 13 | 0.61, 0.51, 0.51 | 0 | 6, 0, 0 |
| | 65797608 | 12.5, 12.7, 12.7 | 23, 21, 29 | 13, 13, 13 | 0.48, 0.46, 0.47 | 0 | 0 |
| Reference, lossy leader | ce72930 | 15.7, 12.3, 12.5 | 42, 63, 79 | 17, 13, 13 | 0.69, 0.64, 0.62 | 0 | 0 |
| | 65797608 | 14.0, 13.7, 12.9 | 61, 50, 55 | 15, 14, 14 | 0.56, 0.55, 0.52 | 0 | 0 |

At the target the generator's lag had a p99 of 2.2-2.5 ms with 6604519e, and 3.6-4.7 ms with ce72930, in the lossy runs. Without steal, the reference load's p99 is 0.4-1.4 ms higher than that of ce72930.

Before this work, c6a6da51 had two 20 s runs at the target with `GOMAXPROCS=6`. Write p99 was 20.2 and 20.5 ms with a lossy leader, 28 and 25 ms with a stalling leader and follower,
30 and 25 ms with both lossy, and 28 and 84 ms with a lossy leader and a dead follower. After that last fault, ce72930's restarted follower had not caught up when its runs were ended.

### A slow zone

fb592dd5 and ce72930 alternated at the target load for 60 s, with zones 2 ms apart and the disks of the leader's zone stalling.

| Pair | Time that the vCPUs waited for the host, s | fb592dd5 | ce72930 |
|---|---|---|---|
| 1 | 1,117 and 1,840 | 54,000-63,000 writes/s; ended at its time limit | 23,000-40,000 writes/s; ended at its time limit |
| 2 | 708 (15% steal in the measurement) and 1,494 | 1,245,222 of 4.5 million writes rejected; no lost lease or wrong response | 39,000-71,000 writes/s; ended at its time limit |
| 3 | 5 and 2 | p99 23.8 ms, worst second 94 ms, watch p99 25 ms, no failure | 28.7 ms, 49 ms, 4,260 ms, no failure |

In pair 2 the members used 12.4 cores, against 14.2 in pair 3, and rejected 28% of the writes at 15% steal. That is more than the steal explains. [cpu-steal.md](cpu-steal.md) has the causes.
