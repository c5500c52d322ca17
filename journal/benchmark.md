# Benchmark method

## Problem

The headline figure is write p99 from the onset of a fault, and a figure is worthless if the server gave a wrong answer
while earning it. The benchmark must check every answer at 15,000 writes/s on 8 GB, treat steadykv and etcd alike, and
share one machine with five members without becoming the bottleneck.

## Checking every answer

| Option | Memory | Verdict |
|---|---|---|
| Record the history and check it with porcupine | grows with the run | Kept for the small multi-process tests. Not tried at this size. |
| Keep a copy of each value | 8 GB | Not built. |
| One writer per key; values derived from (key, change counter) | 32 bytes per key, plus 16 per key and covering watch | **Chosen.** |

With one write in flight per key, the generator knows each key's state to within that write. A read must lie between
the states acknowledged before and after it, and no response may have a lower revision than one that completed before
it started. The counter includes deletes, so a watch sees consecutive numbers and a gap shows at the next put. A tail
gap shows when the watch's replayed state is compared with the writer's after each phase.

- etcd's `version` was the first candidate for the counter. It restarts after a delete, so an old incarnation's value
  would pass.
- A write that timed out may still commit. The next write compares the same revision, so at most one of them does, and
  the failure branch tells which. A timed-out *create* compares revision 0 and could commit after a later create and
  delete, so a key with a failed write is never deleted again.
- A compaction is recorded in a key before it is requested. Any generator can then tell a false 'compacted' from a true one.
- The price: concurrent writers to one key are not exercised here, apart from 1% deliberately stale compares.

`internal/testing/bench/load` has a test in which each check rejects a constructed wrong answer.

## The load

- Arrivals are Poisson. Latency starts at the scheduled time, and a failure is infinite. The generator's own share is
  reported as schedule lag; a step whose lag is near its p99 measures the generator, not the server.
- The narrow watches partition the keys, and so do four wide `prev_kv` watches. Each write is delivered twice, as about
  three values.
- Writes, reads and lists use clientv3. Watches and renewals use raw gRPC streams on clientv3 connections and resume as
  clientv3 does: its Watcher hides stream restarts and needs a goroutine per watch. They recreate watches in a pipeline,
  which is faster than clientv3's one at a time.
- Compressible values are JSON-like text: 2.75x with zstd and 1.95x with s2, each value on its own. Prototype measurements
  of Kubernetes Pods and Nodes gave 2.4-2.9x with zstd. Bodies are slices of a 256 MiB corpus, so checking one is a `memcmp`.

## The generator's cost

Measured on a 32-vCPU virtual machine that other jobs were loading, one run each, so the figures are rough.

| Version | 100,000 writes/s offered | Cause |
|---|---|---|
| First | Collapsed at 14 GB; 46% of its CPU in `runtime.adjustsudogs` | The collector shrank the stacks of a great many blocked goroutines. All requests shared two mutexes: the parent context's and the error log's. |
| No shared lock; idle workers exit; no copy of the value | `adjustsudogs` gone from the profile. Still collapsed, on 11 cores, even against a stub server | Each late request got a new goroutine, which made requests costlier and so more of them late. |
| At most 16 new workers per scheduler wait for a CPU | Against the stub, without watches: 7.8 cores for 256 B and 9.0 for 4 KB, no failure; schedule lag p99 15 and 43 ms | |

The throttle acts only while the generator lacks CPU. During a 1 s server stall at 15,000 writes/s its lag p99 was 16 ms.
That work also exposed a flattering bug: a measurement could end before a lagging scheduler had dispatched the last
requests of the interval, which were then left out.

At the reference load the generator takes 4 to 5 cores, mostly in gRPC, system calls and scheduling; 4 threads were too
few. It collects garbage every 12-14 s and its heap reaches 7.5 GB. Fewer connections or static HTTP/2 windows should be
cheaper, but would also lower the server's cost per request, so the defaults stay stock. 100,000 writes/s *with* watches
has not been shown from one process; `--shard-count` divides the load.

## Faults

- The benchmark starts itself again in a private network namespace and holds the members' namespaces by descriptor, so it
  changes nothing on the machine and leaves nothing behind, however it exits.
- Packets are dropped at the ingress of the receiving veth end, so that senders see no local error, and with
  `gso_max_segs 1`, so that a drop is one packet and not 64 KiB.
- Link delay is in-process and for steadykv only, because the development machine has no netem. Each row of a report
  names its mechanism.
- For other servers, seccomp user notification delays `fsync` and `fdatasync`, with the same code and distributions as
  steadykv's layer. Their writes are not stalled, so their disk faults are the milder ones.
- Runs share one preload by default: 8 GB took 27 s on steadykv, and 0.8 GB took 19 s on etcd. The cost is carried-over
  state. With 4 s runs, steadykv's growing hold-down suppressed later handoffs. It resets 40 s after a first handoff, so 60 s
  runs are not affected; shorter ones need `--fresh-clusters`.
- Repeated catch-up bytes are the link's bytes beyond those of an undisrupted control run, so they do not rely on the
  server's own accounting. With a retained disk the two runs transferred different amounts (308 and 141 MB on etcd),
  so the control run requires an empty disk.
- The open-file limit of 20,000 could not be raised, so 40,000 connections are spread over child processes.

## A false alarm: 2,433 wrong answers

One run on a starved host reported 2,433 wrong answers, and its messages were lost. A frozen leader and a compaction every
300 ms reproduced such counts on `v0.1.0` and on main, each equal to the number of resynchronized watches. After 'compacted', the generator created
the watch again under the same ID without canceling it. The server keeps that ID until it is canceled, as etcd does, and
refused it as a duplicate. The generator now cancels first. No earlier run had resynchronized a watch.

## Comparing write rates with etcd

etcd's first figures were upper bounds from 3 s steps: 10,478-13,500 writes/s with 256 B and 3,614-9,000 with 4 KB, and every
rate that was then tried for 60 s failed. The cause was compaction at etcd's default pace. Single runs, with 100,000 keys:

| Values | Compaction | etcd's flags | Writes/s: p99 in ms |
|---|---|---|---|
| 256 B | Every 15 s | Default | 8,000: fail |
| 256 B | None, 30 s | Default | 8,000: 54 |
| 256 B | Every 25 s | `--compaction-sleep-interval=200ms` | 8,000: 77; 10,000: 52 |
| 4 KB | Every 15 s | Default | 2,700: 1,262; 4,500: fail |
| 4 KB | None, 30 s | Default | 4,500: 195 |
| 4 KB | Every 25 s | `--compaction-sleep-interval=200ms` | 4,000: 401 |
| 4 KB | Every 25 s | That, and `--compaction-batch-limit=500` | 2,500: 47 |

With the defaults, the slow seconds were the 6 to 11 after each compaction request. Each batch of 1,000 revisions commits under
the lock that the applier needs, and etcd sleeps only 10 ms between batches. The comparison therefore uses both flags. They favor etcd:
it then scans at most 2,500 revisions a second, which could not keep up with these write rates for long.

**Random 4 KB values** failed at 33,000 writes/s, and at 32,000 after freed segments were reused. Five members then write 700 MB/s
to one disk. During the failure, throughput fell to about 500 MB/s, I/O wait rose from 3% to 9-12%, and a fifth of the CPU time or more
stayed idle. A first `dd` of 6 GB reached 2.2 GB/s and seemed to rule the disk out; five synchronous writers fell to 950 MB/s after
20 GB. That suggested the disk, and 25,000 writes/s was chosen as a safe rate. The guess was wrong or incomplete: at `e892035` that rate failed
three times out of three at 500 MB/s, from second 45, 19 and 40 (one earlier slow second aside). `9213f0e` had held 27,000 three times, with p99 20-27 ms and compaction every
15 s instead of 25 s. [Later controls](#collapse-with-random-values) reproduced the slowdown with the disk alone. Compressible values write 450 MB/s at 38,000 writes/s, and had
a p99 of 52 ms in one run and 168 ms in another, with up to 10% steal time.

## What was unfair or broken in the comparison

- Single times of 2 to 9 ms varied by more than the ratio between the servers. Small trials now report the median of 5 to 15.
- The first version revoked each repetition's leases before the next. etcd's backlog of revocations then raised its 100 grants
  from 27 to 375 ms. The cleanup now follows all repetitions.
- etcd rejected revocations, and the put that checks 40,000 new watches, with `too many requests`. Both are now retried.
- etcd once exited because a sync returned ENOSYS, which happens when the sync delayer closes its descriptor. It did so after any poll
  result without POLLIN, and the kernel can return POLLERR for an interrupted poll. It now waits for POLLHUP. The cause is inferred, and no
  test reproduces it.
- The virtual machine's host can withhold much of the CPU time. At 30-43% steal time the generator lagged by up to 5 s, so the
  tables list the steal time beside the latency.

## Runs of `d5d5461`

Three runs each, with 8-12% steal time for the connections. On separate CPUs, other clients' write p99 was 19-24 ms while 40,000 clients connected, and
60, 51 and 88 ms while they reconnected; on shared CPUs it was 143-250 ms. An overload of 2.5-3.0 times the capacity caused no leader change or
lost lease. Then 315, 878 and 1,360 writes failed in the first second, and the p99 of the next was 74, 123 and 199 ms.

The next runs show what steal time does to the tail. `v0.1.0` alternated with them at the reference load, and had a p99 of 2,048, 22.3 and 13.8 ms
at 38, 21 and 0% steal time. The first run of `d5d5461` had 42,014 failed writes and a leader
change, and the generator itself lagged by 5 s.

| Load | Server | Steal, % | Write p99, ms | Cores, all members | CPU ms per write | Peak RSS, GB | Disk bytes per user byte |
|---|---|---|---|---|---|---|---|
| Reference: 2,000,000 keys, 15,000 writes/s | `d5d5461` | 43, 30, 9 | **fail**, **98.3**, 13.2 | 6.4, 6.9, 7.3 | 0.49, 0.46, 0.49 | 5.7-5.9 | 0.75, 0.64, 0.64 |
| 300,000 keys | `d5d5461` | 22, 10, 2 | **84.0**, **18.7**, 14.7 | 6.4, 6.9, 7.3 | 0.43, 0.46, 0.49 | 1.7 | 0.57 |
| 300,000 keys, random values | `d5d5461` | 35, 16, 2 | **295**, **30.5**, **16.1** | 6.2, 6.8, 7.2 | 0.41, 0.46, 0.49 | 2.3-2.4 | 1.07-1.08 |
| 300,000 keys, `--scale 0.3`: 4,500 writes/s | `d5d5461` | 2, 3, 2 | 12.3, 12.3, 12.0 | 4.1, 4.1, 4.1 | 0.92, 0.93, 0.92 | 1.6 | 0.56-0.58 |

## Collapse with random values

At 25,000 random 4 KB writes/s for 60 s, `e892035` failed four of five runs, once with 411,679 failed writes, and `bcc75f9` passed both of
its two. That suggested a regression. **The guess was wrong: the virtual disk slows down under sustained writes to newly allocated blocks.**

The runs below used [the write rate command](figures/performance.md#write-rate) on three fresh 32-core machines, each with one ext4 disk mounted with `discard`.
The rows of one machine were interleaved. No run had a wrong answer or a leader change. † marks a run with 10-21% steal time in its worst 5 s.

| Machine | Server | Writes/s | Variation | Write p99, ms | Failed writes |
|---|---|---|---|---|---|
| A | `e892035` | 25,000 | | **356**†, **1,376**, **2,130** | 0 |
| A | `bcc75f9` | 25,000 | | **500**, **2,261**, **fail** | 0, 0, 41,906 |
| B | `e892035` | 25,000 | | **274** | 0 |
| B | `e892035` | 25,000 | Data on tmpfs | 22, 13, 12 | 0 |
| B | `e892035` | 18,000 | | **295**, 24, 73 | 0 |
| C | `e892035` | 16,400 | | **231**†, 16, 50† | 0 |
| C | `e892035` | 25,000 | Compaction every 5 s instead of 25 s | 43†, 24, 39† | 0 |

- On A, `/proc/diskstats` showed the same for both commits. After 14-18 GB, the mean latency of a disk write rose from 0.2-0.4 ms to
  10-32 ms for 5 to 35 s, at mostly 460-550 MB/s. The load needs about 540 MB/s. The number of discards did not rise.
- **The disk does this without steadykv.** On B, five processes wrote 540 MB/s in total to new 64 MiB files for 65 s, with `O_DIRECT` and `fdatasync`.
  In both runs, after about 14 and 18 GB, throughput fell to 390-505 MB/s, and they lagged by up to 4.0 and 2.3 s.
  In one run in which each overwrote the same four files, they lagged by at most 9 ms.
- Compaction every 5 s frees segments for reuse sooner. Those runs passed although they wrote more, 580-710 MB/s. C had no control at
  25,000 writes/s with 25 s, and etcd was not run with 5 s, so that row gives no ratio.
- A lower rate is not safe: the slow run at 18,000 had slow disk writes at 390 MB/s, without steal time. In the slow run at 16,400, the
  intervals over 100 ms coincided with 8-21% steal time, and disk writes took 0.2-0.4 ms. So the goal of 16,400 writes/s was met in four of these six runs.

Unknown: the mechanism in the host (a write-back cache that fills would fit, but is not visible from the guest); whether one commit tolerates
a slow disk better, as the slow periods vary too much for three pairs; and the highest rate with one disk per member.

etcd is limited by that disk too. With 4 KB values on it, etcd missed a p99 of 100 ms in five of six runs at 3,300-4,700 writes/s. In all six, only two 5 s
intervals were slow, 30 s apart. On tmpfs it held 6,700 writes/s with a p99 of 39 ms, and no higher rate was tried.

## The tail with random values

With 300,000 random values at 15,000 writes/s, `ed5f3b9` had a write p99 of 19.5, 22.5 and 26.4 ms, where `e892035` had had 13.4 and 13.3 ms on another
machine. That suggested a regression, so the two alternated on a third machine. No write failed.

| Server | Steal, % | Write p99, ms | p99 of each 5 s, ms |
|---|---|---|---|
| `e892035` | 2, 0, 0 | 91.1, 16.3, 17.7 | 17, 24, 18, 127; 12, 12, 12, 19; 12, 12, 12, 21 |
| `ed5f3b9` | 0, 1, 39 | 21.0, 22.0, 2,195 | 13, 17, 15, 23; 13, 14, 12, 25; the generator lagged by 2 s in the third run |

Both commits miss 15 ms there, mostly in the last 5 s. That would fit the disk's slowdown under sustained writes, but the disk was not monitored and no
profile was taken. These runs do not exclude a regression of about 4 ms.

## The tail at `0be5d97`

The runs of [the performance page](figures/performance.md#cpu-memory-and-disk) sampled `/proc/diskstats`, and had at most 1% steal time.

- **Random values.** The run with a p99 of 215 ms had 12 to 24 ms in each of its first 19 seconds, and 274 ms in the last. In that second the mean latency of a disk write
  rose from 0.2 to 4.4 ms. Three runs on tmpfs had 11.1 to 11.5 ms. So the slow tail is the disk's, as guessed above.
- In one run each on the disk and on tmpfs with `GODEBUG=gctrace=1`, members collected every 2 to 3 s in both, and most of those seconds had a p99 under 16 ms.
  The slow second in the middle of each run (28 and 24 ms) coincided with a collection of the generator.
- **The reference load.** Both runs with 26 ms began with slower disk writes (0.4 and 0.5 ms over 5 s, just after the preload), as did `v0.1.0`'s run with 26 ms.
  One also had a second with 156 ms, and its generator lagged by up to 126 ms. Three pairs do not separate the two commits.

etcd's limit on tmpfs is at least 10,500 writes/s, not the 6,700 tried above. Four times that is near this machine's limit: 48,000 writes/s took 13.7 cores in the two
runs that passed. One run on another machine failed from its first second to about second 45 with 2% steal time, at 16.7 cores, and then recovered under the same load. It was not profiled.
