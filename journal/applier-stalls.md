# What stalled the applier, and the spikes at compactions

## Problem

At the target, the worst seconds of write latency coincided with compactions and checkpoints, and the peak was 200,000 writes/s.
CPU profiles were flat and explained neither. Go's execution trace (`/debug/pprof/trace`) did, once it was reduced to each goroutine's waits by stack, and to its intervals over 5 ms.

| Found in the trace of one member | Cause |
|---|---|
| The applier waited for the lock, and then for a processor, 21% of the time at the target and 39% in overload | A checkpoint took the read lock twice for each 1,024 keys. A waiting reader owns an `RWMutex` before it is scheduled. |
| The same for 30% of the time of a member that caught up | A scrape of `/metrics` starts the survey of prefixes. Like every long scan, that took a turn after each entry. |
| One step of the consensus loop took 29 ms | `pool.Queue` copied the disk log's references. The queue of superseded values copied 8 MB in the same way. Both follow the log, so all members do that at the same entry. |
| After a compaction, several goroutines ran for 10 to 24 ms at a time for 2 s, and the dispatcher waited up to 9 ms for a stream | All members record and exchange their [idle watches](idle-watches.md) at once. |

The first guesses were wrong. Trimming took 0.3 s of CPU in 20 s. A collection marked for about 0.1 s every 11 s, and was left alone.

## Changes

Figures marked † are single runs on a shared machine with a load average of 12 to 70.

| Change | Its own gain |
|---|---|
| A checkpoint takes the lock only to list key IDs, and the lock's writer runs that, like statistics and point reads (`store_mutex.go`). The scan reads each key's latest version atomically. A version has its uncompressed length. The scan's time counts as the disk's pause. | † At the target, the applier's waits for the lock and a processor fell from 2.6 s in 12 s to 0.5 s in 14 s. A checkpoint of 13 million versions took 3.1 to 3.4 s instead of 6.6 to 10.4. |
| A long scan yields for 128 revisions, and then takes a larger batch | Not measured apart |
| `pool.ChunkedQueue` for both queues | † The next trace had no such step. |
| Idle records are added in prefetched groups of 128, one import runs at a time, and all of that yields | † Recording 300,000 took 0.24 and 0.29 s instead of 0.39, and importing 1.2 million 0.36 and 0.44 s instead of 0.77. |
| A series of transactions publishes its revision once | † Its 8% of a replay disappeared, but about half reappeared at later stores. The copy of a value misses the cache either way. |
| One lookup and one hash for a compare-and-swap, hints for skip links, faster varints and range lookups | Each was 2 to 4% of its stage, which is below the noise here. |
| `FindLastChanges` shows for 32 resumed watches at once that they missed nothing | † Three members, 450,000 watches, 45,000 writes/s and a kill: watch p99 0.94 s instead of 13.2 s |

The length needed 3 bytes in a record of 80, so the resident block now has 40 bits, and a length from 8 MiB on is rounded up. A backup reads such a value for its exact length.

These were reasoned and not built:

| Option | Why not |
|---|---|
| Decode and verify entries on another goroutine | That is 13% of the applier, and would add CPU time. |
| The change ring points to previous values | It would save up to 17% of the applier, but only a checksum would reject a reused block. |
| Prefetch instructions in assembly | They could hide most of the 22% that prefetching takes. The project stays in Go. |
| Pace the idle records, or let members take turns at them | Until a record is shared, a kill ends its watch as compacted. |
| A replay of at most 2 million revisions | Five checkpoints of 20 million versions would no longer fit between two of one member. |

## Result

Five members with `GOMAXPROCS=6` on an otherwise idle 32-vCPU machine, with tmpfs, `--baseline-fsync`, `--lean-client` and 256 B values.
`0eccbd84` also has the work on [CPU time](write-cpu.md), so these are joint effects. No run had a wrong answer.

The target with a stalling leader, by the [earlier command](maintenance-turns.md#five-members-at-the-target), in alternating runs of 36 s with three compactions. No call failed.

| Commit | Write p99, ms | Worst second, ms | Watch p99, ms | CPU per write, ms | Generator's lag p99, ms | CPU steal |
|---|---|---|---|---|---|---|
| `c6a6da51`, two runs | 53.8, 18.7 | 116, 156 | 59.9, 22.0 | 0.229, 0.214 | 3.7, 1.9 | 1%, 0 |
| `0eccbd84` | 21.5, 25.1, 31.5 | 43, 38, 58 | 22.8, 26.4, 33.8 | 0.200, 0.193, 0.197 | 3.1, 3.8, 5.1 | 2%, 4%, 7% |

**The worst second now meets its goal, and the p99 of 20 ms is missed in all three runs.** Most seconds have 12 to 15 ms, and that of the compaction with most idle records has 15 to 23.
The p99 follows the CPU steal. In the last two runs it comes from 5 to 8 consecutive slow seconds near the end. Steal was not recorded by second, so that cause is not proven.
Before, up to three members wrote checkpoints at once, for 6 to 11 s. Now none overlapped, and they took 2.8 to 5.8 s.

One run each at `0eccbd84`:

| Load | Result |
|---|---|
| 300,000 writes/s on 2 million keys for 10 s | p99 40 ms, worst second 57 ms, no failure, 0.064 ms of CPU per write |
| 250,000 | p99 32 ms |
| 200,000 with 300,000 watches | Write p99 49 ms, watch p99 54 ms, no failure |
| The target without added sync time; a follower is killed after 36 s and started at once | It opened in 8.9 s, and was ready and within 15,000 revisions after 13.2 s. 3,659 writes failed. |
| The target with a lossy leader and a killed follower, 20 s | Write p99 26 ms, 3,371 failed writes in the second of the kill. **Watch p99 2.3 s**, and 8 s at most; two runs of `c6a6da51` had 3.3 and 3.7 s. |

† With three members and the generator on 12 CPUs of the shared machine, a restart took 31 s, of which the open took 17. That was before scans yielded for longer.

## Roofline

In µs per write, from profiles and traces of one member.

| Stage | Before | After | Writes/s alone, after |
|---|---|---|---|
| Applier at the peak, with its answers | † 4.1 | 3.0 | 335,000 |
| Its waits there for the lock and a processor | † 2.6 | Under 0.35: it ran 90% of the time | |
| Applier at the target, with the change ring | † 5.1 | † 4.9, before the smaller changes; 3.9 at 200,000 writes/s on 2 million keys | 260,000 |
| Dispatcher | † 3.8 with 300,000 ranges | 2.8 with about 60,000, so not comparable | 360,000 |
| Consensus steps at the peak | † 1.7 in overload | 0.8 | 1,300,000 |
| Checkpoint, wall time for each version | 0.5-0.9 | 0.2-0.45 | |

The applier is again the first limit. At the target, about half of its profile is on loads and stores that miss the cache, even though they overlap.
Only a denser index, such as keys inside their records, would remove some.

## Open

- Resuming a watch still takes † roughly 13 µs on one processor: a third for the probe, a third to scan the changes during its batch, and a fifth to enter the live index.
  The streams of a killed member can all move to one other. Why the slowest took 8 s is not known.
- Checkpoints overlapped in the runs at 200,000 writes/s and more. By calculation they also do at the target above about 30 million versions, as with a compaction every five minutes.
- Open is serial in the insertion of keys and in the replay. About a fifth of the replay is reading and verifying, which another goroutine could do.
