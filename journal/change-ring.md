# The change ring, and back pressure from watches

## Problem

The watch dispatcher matched keys and copied values under the store's read lock, and yielded to a waiting applier after 16 changes. So the times of the two stages added up,
and beyond their sum the dispatcher fell behind without a bound. Nothing slowed the applier, and the member reported no lag.

## The ring

| Option | Outcome |
|---|---|
| A larger share of the lock for readers | An earlier prototype: watches caught up, at 0.54 times the throughput. |
| A ring whose entries point into the arena | An earlier prototype: 104,000 to 242,000 writes/s. The reader races with evictions and defragmentation, only a checksum rejects a reused block, and slabs need deferred unmapping. It covered only revisions of one put. |
| A ring of keys, with the values read under the lock | Not built. The dispatcher would still wait for the applier at each step, and block it while it copies. |
| **A ring of copies** | Chosen. The applier copies the key, the value and the previous value, so the reader shares no memory with the index. |

The ring is a cache in front of `ReadChanges`, and the hub's logic is unchanged. The index serves a revision that overflowed, exceeds an eighth of the ring, or is compacted, and everything
across a gap or an import. That read ends at the ring's next revision. A value that was not resident is read from the disk, as before. The ring is created by its first reader, and
once it is full the applier copies nothing, so a member without watches pays nothing.

`go test ./internal/kv/watch -run '^$' -bench Stages` runs the applier, the dispatcher, senders and 0.2 reads per write on one store, with 0.55 events with `prev_kv` per write and uniform keys.
Three alternating runs with `GOMAXPROCS=8` on an otherwise idle 32-vCPU machine, both sizes at once, in thousands of writes/s:

| Store | Together, before | Together, with the ring | Roofline: the applier alone, in all six runs |
|---|---|---|---|
| 3 million keys of 256 B | 129, 160, 111 | 300, 262, 270 | 521-671 |
| 1 million keys of 4 KB, incompressible | 102, 102, 98 | 150, 142, 126 | 195-313 |

The gains are 2.1 and 1.4 times. The stages together reach half of the roofline. The applier is now the limit: it waits for point reads, which still take the lock, and it copies.
In one profile at 4 KB on a busy machine, the copies were a sixth of the applier's time, and the dispatcher took half as long as the applier. Two fifths of the dispatcher's time at 256 B
were `selectKey`, whose lookups `matchEvent` repeats for the selected keys.

End to end: three members with `GOMAXPROCS=6` on tmpfs, 1 million keys of 256 B, 200,000 watches, and 110,000 writes/s with 22,000 reads/s from `--lean-client` for 8 s. No answer was wrong.
Each row is from a series in which it alternated with the third row's code, which gave 86-96 in all three.

| Code | Committed, thousands/s | Watch p99, s |
|---|---|---|
| Before | 59, 56, 63 | 1.1, 1.4, 1.1 |
| Ring | 89, 92, 95 | 1.2, 1.0, 1.0 |
| Ring and back pressure | 87, 96, 95 | 1.1, 0.8, 0.8 |
| Those, with prefetching and the faster checkpoint (`637228d`) | 108, 107, 107 | 0.45, 0.44, 0.46 |

**No run sustained the offered rate.** With the ring, 13 of 15 runs held it for the first 5 s with a write p99 of 22-35 ms, and then lagged and refused writes. The old code refused writes from the start.
The drop comes at about 600 MB of log, so the first checkpoint is the likely cause. That was not confirmed, but the last row refused only 1-2% of the writes.

## Back pressure: built and removed

Commit `c3fe907` has a first attempt, with its tests. [The second](watch-back-pressure.md) is in use.

| Option | Outcome |
|---|---|
| The applier blocks on a full ring | Not built. One large revision, one fan-out or one slow disk read would delay writes. |
| The backlog is a second input of the lag | Not built. If all members are late, moving clients helps nobody, and nothing slows the writes. |
| The applier waits up to 100 ms before each entry, once a revision has awaited the dispatcher for 250 ms | Built and removed. |

The idea holds: the dispatcher's backlog becomes one of unapplied entries. If one member has it, that is lag. If all have it, writes slow down.
The test had three members with 200,000 filtered watches of one key each, which cost about 3 ms for each put, and 64 writers for 5 s. Without back pressure, 46,720 writes were acknowledged, and a further event had not arrived after 5 s.
With it, about 2,000 were, and that event took under 0.2 s. With such watches only on the leader, it reported no lag for 60 s before, and within 3 s with it.

The first test then failed in one of its seven runs. Its message was not kept, and the failure did not recur. By calculation, the rule has two holes that would explain it:

- In the first 250 ms the applier runs freely. At 20,000 writes/s that is 15 s of work for such a dispatcher.
- Ten entries a second can hold more writes than the dispatcher matches, so the backlog can still grow. Without the bound on the wait, one client's watches could stop all writes for seconds.

A next attempt should give the applier credit in revisions that the dispatcher has passed, instead of time. That needs a dispatch step that is bounded by the watchers that it visits: `maxStepMatches` counts only those that accept an event.
It must also decide whether one client's watches may slow everyone's writes, or should lag alone.

## Five members at the target

    steadykv-bench run --server "GOMAXPROCS=6 steadykv" --data-root /dev/shm --scale 5 --value-size 256 --duration 30s --warmup 3s --cooldown 0s \
        --baseline-fsync --lean-client --faults disk-stall --compaction-interval 20s

That is 10 million keys, 75,000 writes/s, 1.5 million watches and 200,000 leases, with a stalling leader, on an otherwise idle 32-vCPU machine. Both servers had the same generator,
and ran alternately. de884d1 has the ring and the [faster index stages](index-cache-misses.md), so this is their joint effect. CPU steal was at most 1%.

| Commit | Write p99, ms | Worst second, ms | Watch p99, ms | Members' CPU per write, ms | Generator's lag p99, ms |
|---|---|---|---|---|---|
| ce72930 | 68, 63, 46 | 129, 135, 73 | 1,229, 2,818, 1,982 | 0.244, 0.239, 0.238 | 4.0, 2.6, 2.1 |
| de884d1 | 73, 23, 23 | 112, 65, 48 | 78, 36, 22 | 0.233, 0.228, 0.228 | 3.2, 2.1, 2.0 |

No run failed a call, lost a lease or gave a wrong answer. Watches no longer fall seconds behind. The goals of 20 ms and 0.15 ms of CPU are missed, and these runs were not profiled.
The generator took 0.070-0.075 ms per write here, more than with 1 million keys.
