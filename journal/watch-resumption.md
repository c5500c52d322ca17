# Resuming the watches of a dead member

[unverified-watchers.md](unverified-watchers.md) later changed the probes, and has newer results.

## Problem

At the target load a killed member's 300,000 watches had a p99 of 2.3 s, and 3,371 writes failed where about 100 can be in flight.
The benchmark could not say why. It now prints when the first stream ended, how long each took to have all its watches again, the worst second of
watch delivery, and the failed calls that were *not* in flight on the killed member (`failed-on-survivors`). A model ran and read all of these measurements.

| Stage | Cause of the delay | Controlled by |
|---|---|---|
| Detection | The kernel frees a killed process's memory before it closes its sockets | The server's page size |
| Choice of a member | The lean client moved all streams to one survivor | The generator |
| Creation | A limit of 200,000 requests/s | The server |
| Replay | 10 µs for each watch, on one processor that waited for the store's lock at every read | The server |
| clientv3 sends one request at a time | A paced poller took 1 ms for each, and auth a round trip for each of the first 16 | Both |

The second row was an artifact. grpc-go starts its rotation at a random connection after a change, and the lean client kept its counter. It now does the same.

## The limit

Each of four members gets 75,000 watches. Its least work for one is a request and a response (about 2 µs), an insertion into the index (1.2 µs),
and a search among 10 million keys to learn whether the range has changed (about 20 cache misses, 2 µs if they overlap). The generator needs about 2.5 µs.
That is an estimate from profiles. It makes 2.3 s of CPU time, or **150 ms** on the 15 CPUs that the target load leaves idle. The insertions alone, under the hub's lock, take 90 ms.

A fifth of the events belong to the dead member. With detection after D and resumption spread over R, the worst second's p99 is about D + R - √(R × 0.1 s).
For the goal of 100 ms, R must then be under 200 ms even if D is 40 ms. No server can notice a machine's death that early for a stock client.

## Probes

Nearly all resumed watches have missed nothing. Replay found that out, but had first inserted each into a scan's index and then removed it.

| Option | Outcome |
|---|---|
| More processors for replay | Not built. Evicted watchers must stay on one, and the scan's index is a quarter of the cost. |
| Insert the watch as live first, and read its history afterwards | Not built. Every user of the live index would need a third state. |
| Search the store again under the hub's lock | Not built. The dispatcher would wait for the applier. |
| **A probe searches without a lock, while the dispatcher gives it the keys that it passes** | Chosen; `watch/probe.go` has the invariants. Changed watches go to replay as before. |

A probe also accepts compacted history that is not trimmed yet. Otherwise every idle watch needs a seek in the seconds between a compaction and its idle records.

| Change | Before | After | Measured with |
|---|---|---|---|
| Probes: CPU time of replay for a watch | 10.0 µs | 6.2 µs | One profile each of `BenchmarkResume` |
| The index adopts the watcher's bucket, a split keeps its abbreviations, a stream is locked once: time under the hub's lock | 3.1 µs | 1.2 µs | One profile each of an empty member |
| With that, three processors for creation: 75,000 watches on an empty member | 370-436 ms | 231-305 ms | Seven rounds each on 8 shared CPUs, not alternated |
| The ranges of a search are scanned in lockstep | 10.5, 6.6, 6.8 µs | 6.5, 6.2, 6.3 µs | `BenchmarkFindLastChanges`, alternated on a busy machine |

**The first version delayed writes.** At the target load, 42,224 writes took over 100 ms with a stalling leader, and a member lagged. With a lossy leader the cluster refused
writes for over 10 s. The likely cause: four probes waited for the store's lock, and each owned it before it was scheduled. Now a probe or a seek takes the lock only while it is free, for up to 32 holds of the
applier, and a backlog of probes raises GOMAXPROCS at once. The next run had 4,603 and 17,701 slow writes, failed ones included, and no refusal. It also had the huge pages, so the gains are not separate.

In a trace of that run, the four probes of a member ran for 483 ms of 1,600, were runnable for 528, waited for the applier for 323 and for the hub's lock for 264.
A probe took 8 µs there. The four members and the generator then needed more than the 32 CPUs, which other tests shared.

## Huge pages

A test process with 1.3 GB closed its socket 224 ms after SIGKILL in small pages, and after 9 ms in huge ones. A member at the target load has that much Go heap.
`MADV_HUGEPAGE` had been [rejected](write-cpu.md), because any page fault could then wait for the kernel to compact memory. Instead one goroutine calls `MADV_COLLAPSE` for regions
that are at least 15/16 resident, in a fifth of the time. It does nothing below 128 MB, before Linux 6.1, or unless transparent huge pages are set to `madvise`.
A member's small pages fell from 1.29 GB to 0.34 GB at the same RSS. A second process that shares the address space would defer the whole teardown; it needs assembly, and was not built.

## clientv3's serial creation

| Change | Before, ms | After, ms | Conditions |
|---|---|---|---|
| The poller is not paced while a stream resumes | 1,642, 1,505, 1,352 | 591, 497, 435 | Two streams of 1,500 watches beside 3,000 writes/s; medians of three rounds |
| Held watches: 8 with auth | 412, 412, 417 | 154, 156, 153 | 50 ms from the leader, until each has its event |
| The same, 1,000 | 1,134, 1,064, 1,200 | 307, 308, 309 | |

Those runs alternated on a busy machine. The remaining 0.3 ms for each watch is a round trip through clientv3, which an idle member of either version also takes.

With auth, a watch must not deliver after a revocation that was acknowledged before its request. Letting each revocation outwait a shared confirmation would delay it by 660 ms.
Instead a watch in a series is answered at once and held until a later read index. That also ends the 100 ms in which a revoked user could read earlier events (bug 642).
The cost is that such a watch is created and then canceled, where it was rejected. The first watch of a stream still waits.

## Result

    steadykv-bench run --network namespaces --data-root /dev/shm --scale 5 --value-size 256 --duration 10s --warmup 3s --cooldown 0s --baseline-fsync \
        --lean-client --compaction-interval 20s --fresh-clusters=false --faults disk-stall:leader+dead,loss:leader+dead

**These are single runs, not three alternating pairs,** on 32 CPUs that tests of low priority shared. All used the corrected generator. Times are in ms.
The rows of one commit shared a cluster. A run of 6 or 10 s has a higher p99 than one of 60 s, because the first second sets it.

| Server, slow leader | First stream ends | Longest creation | No watch lags | Watch p99, worst second | Write p99 | Failed: all, on survivors | Other writes over 100 ms | Generator's lag p99, steal |
|---|---|---|---|---|---|---|---|---|
| Before these changes, loss | 277 | 582 | 1,451-1,844 | 133, 1,081 | 44.5 | 4,384, 0 | 0 | 3.4, 0% |
| `adef0b72`, stalls, 6 s | 268 | 274 | | 524, 680 | 385 | 4,221, 0 | 38,003 | 4.7, 1% |
| The same, loss | 399 | 324 | | 1,343, 1,393 | fail | 127,383, 121,135 | 165,954 | 5.9, 1% |
| As `2f148cac`, stalls, 6 s, with a trace | 94 | 348 | 694-871 | 118, 442 | 101 | 1,615, 0 | 2,988 | 29, 2% |
| The same, loss | 228 | 295 | | 209, 705 | 199 | 3,523, 0 | 14,178 | 7.4, 0% |
| `97c3550e`, stalls | 111 | 274 | 632-934 | 95, 549 | 69.6 | 1,871, 0 | 343 | 7.9, 0% |
| The same, loss | 191 | 231 | | 90, 414 | 68.6 | 2,968, 0 | 171 | 5.4, 0% |

No run lost a lease or gave a wrong answer. Most of the earlier 2.3 s was the generator's choice of one survivor. After the first second, the last two rows had a write p99 of 15 to 23 ms.

**The goals are missed.** Resumption takes 0.5 to 0.8 s after the detection, which is three to five times the limit, and the writes of that second are slower than before.

- Creation ends after about 0.25 s. Meanwhile the probes hardly advance, probably because the applier has priority and a backlog. Afterwards they pass 200,000 watches/s on each member, against 75,000 before.
  A probe takes 8 µs, not 2, and it waits for the scheduler after each hold of the applier.
- Detection takes 0.1 to 0.2 s, which alone exceeds the goal. The slower figures are from second kills, whose victims were not examined.

Not built: a record of the keys that changed in the last second would find the few changed watches without the store, so that they need not wait behind the unchanged ones.

## The peak, and one key for many streams

With `--value-size 256 --write-rate 200000 --duration 8s --baseline-fsync --lean-client` and 300,000 watches, one run of `9b7d9343` had a write p99 of 26 ms and a watch p99 of 25 ms.
The server from before these changes had 31 and 31 ms just before it. So the 54 ms of `0eccbd84` did not recur in either. Events follow the writes' answers within 1 ms.

A delivery to a stream with its own connection took 19 µs in one profile, of which 11 were the write to the socket, including the receiver's side of the loopback interface.
No function had more than a tenth of the rest. Only fewer writes would gain more than a third, and [pacing](watch-fleet.md#pacing) already merges them, so nothing was changed.
[The growth with replicas](replica-capacity.md#growth-from-4-to-16-replicas) has a new run.
