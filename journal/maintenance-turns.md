# Turns at maintenance, and less of it

## Problem

Members have the same log, so their checkpoints ended within 20 ms of each other. At the target, a second without maintenance has a write p99 of 11 to 14 ms.
**The seconds of the first checkpoint had 18 to 166 ms**, in the two runs without CPU steal, which supports the [suspected cause](change-ring.md) of the lost throughput.
On one member with a compaction every 10 s, checkpoints for cleaning also followed each other at once.

## Options

| Option | Outcome |
|---|---|
| A delay by the member's rank | Not built. A delay of each checkpoint gives the members different periods, and lengthens the last one's replay. |
| Time slots by the wall clock or the revision | Not built. A slot must be as long as a job, which members would have to agree on. |
| **One flag in the probes** | Chosen. It needs no clock or estimate, and a failure only costs the staggering. |
| Incremental checkpoints | Not built. Loading versions in revision order costs nearly as much as replaying them; only a sorted load is 12 times as fast. Sorted runs would need a merge, and a new way to count each segment's live bytes. |

Beside the turns, the replay is now a quarter of the versions instead of an eighth, but at most 3 million revisions. That halves the checkpoints at 11 million versions,
and shortens the longest replay at 55 million from 8.2 million revisions to about 4.5. **By calculation that restart takes 12 to 14 s instead of 17 to 22; it was not measured.**
A checkpoint that only frees space waits for ten times the last one's duration. Maintenance yields its processor between batches, so that it is not preempted with the lock.
The list of free records no longer grows by copying under the lock, which only the first trim did.

## Five members at the target

    steadykv-bench run --server "GOMAXPROCS=6 steadykv" --data-root /dev/shm --scale 5 --value-size 256 --duration 36s --warmup 2s --cooldown 0s \
        --baseline-fsync --lean-client --faults disk-stall --compaction-interval 12s

Alternating runs on an otherwise idle 32-vCPU machine, with one member under the CPU profiler. The commits also differ by [the dispatcher's speed](watch-back-pressure.md) and unrelated work, so no gain is isolated.

| Commit | Write p99, ms | Worst second, ms | Watch p99, ms | Failed writes | CPU steal |
|---|---|---|---|---|---|
| `88fafc0` | 203, 56, 45 | failed, 205, 166 | 451, 75, 74 | 9,604, 0, 0 | 4%, 0, 0 |
| `5e0dee8f` | 46, 24, 22 | 145, 74, 42 | 82, 38, 23 | 0, 0, 0 | 0, 0, 0 |

**The goal of 20 ms is missed.** While one member checkpoints, most seconds have 15 to 20 ms. The worst ones are at a compaction, or have two checkpoints at once.
A checkpoint takes 7 to 9 s, of which about 4 s are CPU time, so five fill the interval of 36 s. In the first round two members therefore became overdue and overlapped.
Whether later rounds spread out was not measured. A faster scan, or fewer syncs of the checkpoint, would leave more slack.

## The cleaner

| Option | Outcome |
|---|---|
| Move only current values | An earlier prototype: 90% fewer copies, 45% more space. A segment then needs a second pass if no compaction comes. |
| **Count a superseded value eight times when selecting segments** | Chosen, while compactions are periodic and the disk is under 60% full. In `TestCleanerAwaitsPeriodicCompactions` it copies 62 KB instead of 379, and has 73 segments instead of 51. |

Three members had 300,000 keys of 700 B, 20 MB/s of updates and a compaction every 3 s, in one run each. On file systems of 800 MiB their files levelled off at 550 to 590 MiB, and at 540 in release 0.4.0.
On 1,800 MiB, one member was patched to claim the turn forever, as with a hung disk. It reached 780 MiB, and the others 1,100 MiB, where a disk counts as short. No write failed.

## Stalls on a shared disk

Five members had 600,000 keys of 4 KB, 15,000 writes/s and a compaction every 20 s, on the ext4 disk of a busy machine, before these changes. Another process timed one `fdatasync` every 10 ms. One run of 60 s:

| Second | Disk writes, MB | Slowest sync, ms |
|---|---|---|
| No maintenance | 180-200 | 2-7 |
| Five checkpoints at once | 220-270 | 2-9 |
| Five cleaners, which also read 110-250 MB | 300-370 | 4-15 |
| No maintenance, and another program's writes | 329, 932 | 43, 176 |

The two worst seconds, with a write p99 of 80 and 252 ms, were those of the last row. So in this run the members' maintenance caused no stall, and its disk pacing is unchanged.

On the disk of an idle machine, with 1.5 million keys, a compaction every 10 s and the same probe, three alternating runs of 40 s gave:

| Commit | Write p99, ms | Worst second, ms | Slowest probe sync, ms | Disk bytes per user byte | Data directory, GB |
|---|---|---|---|---|---|
| `88fafc0` | 20, 15, 6.7 | 91, 106, 29 | 53, 52, 6 | 0.79 | 4.3 |
| `ff29e3fb` | 11, 9.1, 6.4 | 60, 23, 9.9 | 35, 16, 7 | 0.64 | 4.6 |

The stalls of 380 to 530 ms that an earlier study saw did not recur. Every sync over 10 ms was in the first 15 s after the preload of about 20 GB, and later checkpoints and cleaning caused none.
Before, all five members ended each checkpoint in the same second. Now they are spread over 4 to 9 s. How far the directory grows in a long run with the new cleaner was not measured.

## Five-minute compaction

In a run of 30 minutes at the target with one-minute compaction, each member wrote a checkpoint about every 44 s, and the five kept a fixed rotation. The counters were sampled every 10 s, and no log line recorded a turn.
So that run shows staggering, but cannot exclude an overlap, and says nothing about trims. Each turn now has a debug line with its wait and duration.

With five-minute compaction a store has up to 55 million versions. In `BenchmarkCheckpointOfLongHistory`, with 11 million, half of the scan was the dependent cache misses in the chains of popular keys.
The scan now divides a long chain at its skip links, and prefetches the sections in lockstep. Three alternating runs on a busy machine took 204, 168 and 167 ns a version before, and 127, 104 and 138 after.

**Checkpoints probably still overlap at that size.** Five must fit into the 50 s after which one is overdue. By calculation the scan alone takes 7 s instead of 10, and under load a checkpoint has taken twice its CPU time.
A longer period would break the goal for a restart, so only incremental checkpoints remove the conflict. Letting an overdue member proceed only while a minority is busy was considered, and not built.

A run of the target's writes on one member with five-minute compaction failed. The member and the generator shared six processors with other work, got four, and served under 11,000 writes/s from the start.

A second run, at `17f67732`, had priority on all 32 CPUs, while tests at a lower priority kept the load average at 50-270. It lasted 11 minutes, with two compactions, of which the second removed 22 million versions.
The member had the target's keys, writes and leases, and a fifth of its reads and watches.

    steadykv-bench run --members 1 --data-root /dev/shm --keys 10000000 --write-rate 75000 --read-rate 3000 --list-rate 0.2 --watches 300000 --wide-watches 1 \
      --leases 200000 --value-size 256 --duration 11m --warmup 5s --cooldown 0s --baseline-fsync --lean-client

No call failed. Write p99 was 34 ms and watch p99 40 ms, with no steal and a generator lag of 3 ms. One second had a write p99 over 100 ms, at 113 ms, while the machine was busiest.
In the minute after the second compaction, each 5 s had a p99 of 15-20 ms. The member reached 9.8 GB of memory and 23.5 GB of disk, and the disk use had not levelled off.
