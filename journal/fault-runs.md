# Fault runs of earlier commits

[the page on faults](figures/faults.md) has the figures of the current code. These runs add repetitions, smaller loads, etcd's figures
and separate machines. Except for [those of release 0.2.0](#release-020), they precede the changes to [watch replay](watch-delivery.md#seeks), to
[overload](overload.md#twice-the-capacity) and to the [release of disk space](log-as-store.md#deleting-files-stalled-syncs).

## Reading the tables

Each run lasts 60 s from the onset of the fault, under open-loop load from stock clients. `steadykv-bench faults --help`
defines the faults. Times are in milliseconds. A cell lists each run, or else shows the worst. A failed request counts
as infinitely slow, so "fail" means that the quantile is a failed request; the timeout is 5 s.

The reference load ran on [32 vCPUs](figures/benchmarks.md#method). All other machines are virtual, with 8 AMD EPYC cores, 32 GiB and Linux 7.3.
Their speed varies by up to a factor of 2. The commit is `9213f0e` unless stated. etcd 3.7.4 has `GOGC=400` and a large quota. Its columns are one run on an
8-core machine at a **twentieth of the reference load**, because more overloads it there.

Every sync has a baseline of p50 2 ms and p99 8 ms. Loss and partitions are real (nftables in network namespaces), as is the cap (tbf).
`delay` is shaped in the process, so etcd has no figure. Disk faults use steadykv's delay layer, and seccomp for etcd.

No steadykv run had a wrong answer, a lost lease or a leader change during recovery.

## Misses

- **Promise:** it held in every run at the reference load. One [single-endpoint run](#clients-with-one-endpoint) on a small machine had 130 ms, and
  a lossy leader at [twice the reference load](scale.md#five-voters) has 102 to 115 ms.
- **25 ms** is missed in 17, 16 and 4 of the 24 runs of the three series. The five members share one disk there, and runs without a fault have 13 to 28 ms.
- **`bandwidth` and `delay` on the leader** have the least margin. Detection and the handoff cross the faulty link, so the worst second has 340 to 390 ms.
  In 2 of 13 short development runs, `bandwidth` also failed one or two writes, for an unknown cause.
- **The commit gap** at a handoff has a goal of 20 ms. It is about 195 ms under `delay`, and otherwise 16 to 73 ms. The figure is the longest
  gap of the run, whatever its cause; runs without a handoff have similar ones.
- **Loss on client links** fails the writes on connections that stall, and delays their watches by seconds. An idle watch whose progress is lost resumes from
  an old revision, which may be compacted: up to 2,869 of 300,000 were resynchronized, in four of six runs.
- **Read and watch p99 under 50 ms:** reads miss it under `bandwidth` on the leader, and watches in the worst run of 12 of the 24 rows.
- **Watch streams move** off a member under `bandwidth`, `delay`, `loss-client` and `disk-hang`. Only `loss-client` resynchronized a watch.
- **A frozen member** gives a p99 of 2 to 5 s. Clients keep sending it a fifth of their calls, and a stopped process
  cannot redirect them. The commit gap stays under 400 ms.
- **`kill`, `freeze`, `isolate` and one-way partitions** fail the writes that the victim had accepted.
- **A bulk load** that saturates the leader's interface can cause a handoff without a fault, and once caused two.

## The reference load

Three series, each on one cluster: at commits `9213f0e`, `d13c44d` and `77aeb5c`, in that order. The later ones differ in watch replay,
the end of a drain and the batch size of maintenance.

    steadykv-bench faults --cooldown 2s --warmup 10s --compaction-interval 45s --seed N \
        --faults disk-stall,loss,bandwidth,delay,loss-client,disk-hang,fsync-slow,fsync-tail,loss-in,loss-out,loss-5,loss-burst

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 | etcd write p99 | etcd failed | etcd changes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fsync-tail` | leader | 26, 23, 18 | 0, 0, 0 | 1, 1, 1 | 74 | 28 | 15 | 70 | 557 | 0.0% | 0 |
| `fsync-tail` | follower | 25, 21, 16 | 0, 0, 0 | 0, 0, 0 | 68 | 26 | 13 | 40 | 455 | 0.0% | 0 |
| `fsync-slow` | leader | 17, 31, 26 | 0, 0, 0 | 1, 1, 1 | 61 | 28 | 18 | 41 | fail | 1.6% | 1 |
| `fsync-slow` | follower | 17, 33, 20 | 0, 0, 0 | 0, 0, 0 | 108 | 94 | 18 | 53 | 2720 | 0.0% | 0 |
| `disk-stall` | leader | 17, 18, 16 | 0, 0, 0 | 1, 1, 1 | 42 | 29 | 6 | 20 | 1065 | 0.0% | 0 |
| `disk-stall` | follower | 28, 24, 22 | 0, 0, 0 | 0, 0, 0 | 63 | 31 | 11 | 32 | 967 | 0.0% | 0 |
| `disk-hang` | leader | 27, 26, 20 | 0, 0, 0 | 1, 1, 1 | 70 | 63 | 17 | 47 | fail | 21.6% | 1 |
| `disk-hang` | follower | 22, 22, 20 | 0, 0, 0 | 0, 0, 0 | 63 | 37 | 12 | 33 | fail | 19.9% | 0 |
| `loss` | leader | 22, 29, 22 | 0, 0, 0 | 1, 1, 1 | 100 | 73 | 11 | 32 | fail | 26.6% | 1 |
| `loss` | follower | 35, 30, 20 | 0, 0, 0 | 0, 0, 0 | 75 | 33 | 27 | 45 | fail | 19.8% | 0 |
| `loss-in` | leader | 31, 26, 16 | 0, 0, 0 | 1, 1, 1 | 73 | 34 | 22 | 46 | fail | 9.6% | 1 |
| `loss-in` | follower | 33, 31, 15 | 0, 0, 0 | 0, 0, 0 | 84 | 47 | 23 | 68 | fail | 1.2% | 0 |
| `loss-out` | leader | 30, 27, 20 | 0, 0, 0 | 1, 1, 1 | 65 | 38 | 22 | 52 | fail | 58.0% | 0 |
| `loss-out` | follower | 35, 29, 20 | 0, 0, 0 | 0, 0, 0 | 70 | 26 | 23 | 86 | fail | 8.3% | 0 |
| `loss-5` | leader | 34, 27, 22 | 0, 0, 0 | 1, 1, 1 | 72 | 29 | 25 | 38 | 877 | 0.0% | 0 |
| `loss-5` | follower | 37, 27, 18 | 0, 0, 0 | 0, 0, 0 | 82 | 35 | 27 | 82 | 2392 | 0.1% | 0 |
| `loss-burst` | leader | 33, 24, 20 | 0, 0, 0 | 1, 1, 1 | 64 | 46 | 22 | 43 | fail | 22.2% | 1 |
| `loss-burst` | follower | 39, 34, 19 | 0, 0, 0 | 0, 0, 0 | 72 | 32 | 27 | 61 | fail | 19.9% | 0 |
| `loss-client` | leader | 25, 25, 29 | 36, 49, 16 | 1, 1, 1 | 1065 | 56 | 19 | 2327 | fail | 24.3% | 1 |
| `loss-client` | follower | 19, 24, 23 | 18, 31, 51 | 0, 0, 0 | 1786 | 41 | 15 | 983 | fail | 19.2% | 0 |
| `delay` | leader | 53, 59, 40 | 0, 0, 0 | 1, 1, 1 | 365 | 195 | 48 | 73 | - | - | - |
| `delay` | follower | 31, 28, 22 | 0, 0, 0 | 0, 0, 0 | 84 | 25 | 22 | 43 | - | - | - |
| `bandwidth` | leader | 86, 56, 45 | 0, 0, 0 | 1, 1, 1 | 389 | 69 | 72 | 94 | fail | 43.6% | 1 |
| `bandwidth` | follower | 30, 28, 24 | 0, 0, 0 | 0, 0, 0 | 91 | 30 | 21 | 69 | fail | 19.7% | 0 |

The next rows check the commit gap and the number of leader changes. They last only **15 s**, so an outage of 0.3 s sets their p99.

    steadykv-bench faults --roles leader --duration 15s --cooldown 3s --warmup 5s --compaction-interval 45s \
        --faults kill,freeze,isolate,partition-in,partition-out,partition-link,rejoin,all-disks-slow,all-links-loss,cpu-saturation

| Fault | Victim | Commit gap | Leader changes | Write p99 | Failed writes |
|---|---|---|---|---|---|
| `kill` | leader | 248, 286, 311 | 1, 1, 1 | 174, 190, 307 | 311, 317, 273 |
| `freeze` | leader | 246, 253, 244 | 1, 1, 1 | 4981, fail, 4653 | 2233, 3079, 1848 |
| `isolate` | leader | 347, 344, 321 | 1, 1, 1 | 270, 244, 217 | 114, 116, 115 |
| `partition-in` | leader | 211, 187, 212 | 1, 1, 1 | 116, 91, 123 | 134, 98, 108 |
| `partition-out` | leader | 240, 225, 222 | 1, 1, 1 | 150, 135, 137 | 114, 116, 110 |
| `partition-link` | leader | 8, 12, 11 | 0, 0, 0 | 18, 16, 14 | 0, 0, 0 |
| `rejoin` | leader | 371, 314, 318 | 1, 1, 1 | 299, 225, 242 | 0, 0, 0 |
| `all-disks-slow` | - | 106, 106, 103 | 0, 0, 0 | 213, 213, 213 | 0, 0, 0 |
| `all-links-loss` | - | 9, 26, 12 | 0, 0, 0 | 19, 23, 21 | 0, 0, 0 |
| `cpu-saturation` | - | 35, 123, 60 | 0, 0, 0 | 614, 565, 664 | 0, 0, 0 |

With `--single-endpoint --roles follower`, one faulty member gets the whole reference load for 60 s. Write p99 was 19, 20 and 22 ms under `disk-stall`, and 27, 31
and 24 ms under `loss`, with no failed write and no leader change.

An abandoned lease expired 9 ms after its TTL, and the last of 40,000 after 619 ms. During that trial of 11 s, write p99 was 70 ms and its
worst second **283 ms**. That is one run, at `77aeb5c`.

    steadykv-bench operations --baseline-fsync --warmup 3s --operations lease-expiry

## A tenth of the load

Five members share an 8-core machine with the generator, at 1,500 writes/s and 30,000 watches.

    steadykv-bench faults --faults FAULT --roles ROLE --fresh-clusters --warmup 5s --cooldown 3s --scale 0.1 --runs 3
    steadykv-bench faults --faults FAULT --roles ROLE --fresh-clusters --warmup 5s --cooldown 3s --scale 0.05 --server etcd

### Crashes and partitions

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 | etcd write p99 | etcd failed | etcd changes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `kill` | leader | 21, 22, 14 | 40, 48, 26 | 1, 1, 1 | fail | 247 | 11 | 22 | fail | 1.6% | 1 |
| `kill` | follower | 19, 16, 13 | 43, 47, 26 | 0, 0, 0 | fail | 94 | 10 | 19 | 37 | 0.1% | 0 |
| `freeze` | leader | 2327, 2163, 2163 | 76, 57, 31 | 1, 1, 1 | fail | 255 | 2261 | 3932 | fail | 1.6% | 1 |
| `freeze` | follower | 2261, 2130, 2130 | 71, 38, 33 | 0, 0, 0 | fail | 20 | 2359 | 3506 | 3277 | 0.5% | 0 |
| `isolate` | leader | 23, 17, 18 | 15, 9, 14 | 1, 1, 1 | 401 | 368 | 13 | 23 | fail | 21.7% | 1 |
| `isolate` | follower | 25, 14, 18 | 20, 13, 17 | 0, 0, 0 | fail | 19 | 13 | 25 | fail | 19.9% | 0 |
| `partition-in` | leader | 23, 14, 14 | 12, 9, 13 | 1, 1, 1 | 287 | 275 | 12 | 23 | fail | 22.0% | 1 |
| `partition-in` | follower | 15, 18, 14 | 13, 11, 16 | 0, 0, 0 | fail | 35 | 7 | 19 | fail | 20.0% | 0 |
| `partition-out` | leader | 17, 20, 14 | 11, 10, 11 | 1, 1, 1 | 262 | 246 | 10 | 20 | fail | 21.2% | 1 |
| `partition-out` | follower | 13, 20, 15 | 11, 15, 8 | 0, 0, 0 | 52 | 15 | 9 | 20 | fail | 20.0% | 0 |
| `partition-link` | leader | 11, 15, 13 | 0, 0, 0 | 0, 0, 0 | 63 | 11 | 7 | 15 | fail | 20.0% | 0 |
| `partition-link` | follower | 12, 13, 12 | 0, 0, 0 | 0, 0, 0 | 532 | 10 | 6 | 13 | fail | 20.1% | 0 |
| `rejoin` | leader | 58, 37, 32 | 0, 0, 0 | 1, 1, 1 | 2261 | 343 | 45 | 41 | fail | 6.7% | 1 |
| `rejoin` | follower | 26, 25, 26 | 0, 0, 0 | 0, 0, 0 | 2294 | 18 | 15 | 28 | 3178 | 0.0% | 0 |

### Clients with one endpoint

With `--single-endpoint`, all load goes to the victim. A member with capped or delayed links cannot serve such clients
well, and is outside the promise.

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 | etcd write p99 | etcd failed | etcd changes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fsync-slow` | leader | 21, 14, 13 | 0, 0, 0 | 1, 1, 1 | 31 | 19 | 9 | 21 | fail | 36.6% | 0 |
| `fsync-slow` | follower | 21, 17, 13 | 0, 0, 0 | 0, 0, 0 | 65 | 37 | 10 | 22 | fail | 52.0% | 0 |
| `disk-stall` | leader | 42, 17, 13 | 0, 0, 0 | 1, 1, 1 | 103 | 32 | 25 | 43 | 1065 | 0.0% | 0 |
| `disk-stall` | follower | 130, 18, 13 | 0, 0, 0 | 0, 0, 0 | 197 | 90 | 90 | 139 | 1065 | 0.0% | 0 |
| `disk-hang` | leader | 50, 14, 23 | 0, 0, 0 | 1, 1, 1 | 85 | 42 | 28 | 52 | fail | 99.7% | 1 |
| `disk-hang` | follower | 14, 14, 18 | 0, 0, 0 | 0, 0, 0 | 27 | 17 | 8 | 18 | fail | 99.7% | 0 |
| `loss` | leader | 17, 15, 16 | 0, 0, 0 | 1, 1, 1 | 31 | 22 | 9 | 18 | fail | 95.4% | 1 |
| `loss` | follower | 18, 14, 19 | 0, 0, 0 | 0, 0, 0 | 45 | 23 | 10 | 19 | fail | 76.5% | 0 |

The run with 130 ms misses the promise. Its machine was probably starved: the generator's own lag had a p99 of 20 ms
instead of 1 to 6, and the next preload took three times as long.

### Faults of all members

These must cause no leader change. `all-disks-slow` adds 100 ms to every sync.

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 | etcd write p99 | etcd failed | etcd changes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `all-disks-slow` | - | 211, 213, 205 | 0, 0, 0 | 0, 0, 0 | 266 | 120 | 16 | 215 | 1016 | 0.0% | 0 |
| `all-links-loss` | - | 23, 24, 21 | 0, 0, 0 | 0, 0, 0 | 44 | 23 | 14 | 23 | 158 | 0.0% | 0 |
| `cpu-saturation` | - | 120, 90, 123 | 0, 0, 0 | 0, 0, 0 | 299 | 74 | 102 | 124 | 199 | 0.0% | 0 |

## Five machines

Each member has a virtual machine. The machines are joined by tunnels with a round trip of 2 to 4 ms and an MTU of 60,000
bytes. steadykv, at commit `9213f0e`, gets half of the reference load (1 million keys, 7,500 writes/s, 150,000 watches) and the baseline sync delay,
from generators on six more machines. Latencies and gaps are those of the worst generator. [Scale](scale.md) has higher loads.

    steadykv-bench load --endpoints $ENDPOINTS --scale 0.5 --baseline-fsync --compaction-interval 60s \
        --shard-count 6 --shard-index $INDEX --clients 6 --wide-watches 1 --wide-watch-share 1 \
        --start-at $TIME --run-interval 71s --warmup 3s --cooldown 2s --fault-command true $FAULTS

`FAULTS` is `--faults none,disk-stall,fsync-slow --roles leader,follower --runs 3` for shard 0, and `--runs 21` for the others.
During the `--fault-command` runs, nftables on each receiver dropped 30% of the peer packets to and from the victim. All 21 runs
used one cluster, and none was discarded. No recovery caused a leader change, and no watch stream restarted.

etcd gets 2,250 writes/s from one generator, and no baseline delay. Its `disk-stall` is `fsfreeze` of its file system, and its `loss` is nftables on the victim; it has no
`fsync-slow` here. Three runs of etcd were discarded and repeated: one started after its fault, and two never finished.

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 | etcd write p99 | etcd failed | etcd changes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `none` | - | 33, 32, 28 | 0, 0, 0 | 0, 0, 0 | 88 | 20 | 27 | 39 | 62 | 0.0% | 0 |
| `disk-stall` | leader | 29, 31, 35 | 0, 0, 0 | 1, 1, 1 | 77 | 33 | 28 | 36 | 1024, fail | 0.0%, 5.0% | 0, 0 |
| `disk-stall` | follower | 33, 27, 36 | 0, 0, 0 | 0, 0, 0 | 113 | 22 | 30 | 38 | 1835 | 0.0% | 0 |
| `fsync-slow` | leader | 39, 30, 40 | 0, 0, 0 | 1, 1, 1 | 154 | 25 | 33 | 46 | - | - | - |
| `fsync-slow` | follower | 39, 30, 35 | 0, 0, 0 | 0, 0, 0 | 112 | 28 | 31 | 47 | - | - | - |
| `loss` | leader | 39, 46, 40 | 0, 0, 0 | 1, 1, 1 | 229 | 25 | 39 | 59 | fail | 28.2% | 1 |
| `loss` | follower | 34, 42, 46 | 0, 0, 0 | 0, 0, 0 | 168 | 41 | 40 | 49 | fail | 20.0% | 0 |

## External fault injection

A separate program ran the members in network namespaces, delayed their system calls with seccomp and dropped packets with nftables, while
`steadykv-bench load` ran for 60 s. Each row is one run at commit `77aeb5c`. Times are in ms.

| Fault | Write p99 | Worst second | Failed writes | Leader changes | Read p99 | Watch p99 |
|---|---|---|---|---|---|---|
| Leader's disk stalls for 1 s of every 3 s | 20 | 44 | 0 | 1 | 7 | 22 |
| Every sync of the leader takes 300 ms | 23 | 70 | 0 | 1 | 8 | 25 |
| 30% loss on a follower's peer link | 21 | 58 | 0 | 0 | 11 | 23 |
| 30% loss on the leader's peer and client links | 26 | 2,785 | 70 | 1 | 15 | 61 |

None had a wrong answer, a lost lease or a resynchronized watch. In the last row, some watch events were 34 s late.

## Changes at `e892035`

Against the three series above, one series had a write p99 of 15-23 ms in 22 of 24 rows, and 53 and 67 ms under `bandwidth` and `delay` on the leader. The series did not alternate, and the host's speed varies.
Three of the short runs were worse, with one run each and no control:

- `freeze` failed 11,436 writes, against 1,848-3,079. That was [bug 20](overload.md#the-backlog-after-a-pause).
- `kill` failed 817 writes, against 273-317. All lost their connection.
- `cpu-saturation` had a p99 of 1,376 ms, against 565-664.

## The series that filled the disk

At `ed5f3b9` the matrix ran on a machine with 7% steal time, where members used 0.77 to 0.91 ms of CPU per write. The five directories filled the 78 GB disk after
15 minutes. The largest then had 17.6 GB, about 2.6 times the estimated retained data, and it grew to 21 GB once maintenance failed for lack of space.
The manual had advised twice the retained data, and now advises three times. The analysis found [two bugs in the cleaner](log-as-store.md#the-cleaner-ignored-compactions).

| Fault | Victim | Disk | Write p99 | Failed writes | Leader changes |
|---|---|---|---|---|---|
| `fsync-slow` | leader | Not yet full | 64 | 0 | 1 |
| `fsync-slow` | follower | Briefly full | 64 | 0 | 1, for `disk_full` |
| `fsync-tail` | leader | Full; no commit for 31 s | fail | 523,516 | 2, for `disk_full` |
| `fsync-tail` | follower | Nearly full | 64 | 0 | 0 |
| `loss-in` | leader | Full until the cluster was stopped | No result | | |
| `loss-in` | follower | New cluster | 41 | 0 | 0 |

Once a majority's disks are full, neither a compaction nor a checkpoint can be written, so the cluster does not free space by itself.
These three faults were run again, with 1% steal time, and had a write p99 of 17 to 23 ms. The later rows of the series ran on the new cluster.
The rows with 7% steal time had 29 to 83 ms, apart from [`delay` on the leader](#delay-on-the-leader). `loss-client` failed 104 writes on a follower. On the leader,
828 of 300,000 watches were resynchronized: an idle watch whose progress is lost resumes from an old revision, which may be compacted.

`cpu-saturation` failed most writes on that machine. So did `e892035` there (112,394 failed writes), under heavier steal time and without alternation.
Alternating on that machine with 300,000 keys, neither failed a write: p99 was 2,654 and 2,359 ms at `e892035`, and 2,392 and 1,262 ms at `ed5f3b9`.

The series at `0be5d97` starts a new cluster for every four faults, so it does not show whether one cluster would now fit that disk for the whole matrix.

## Delay on the leader

At `ed5f3b9` this row had a write p99 of 143, 295 and 217 ms, against 40 to 67 ms at earlier commits. The first figure was wrongly attributed to steal time.
The next guess was that `retryTracker` classified connections as their client's only endpoint. Four runs in a row on one cluster, with a log line for that, had 26, 215, 32 and
215 ms and no such classification. In both slow runs, the victim returned to the mode `serve` exactly 10 s after the onset: its verdict had expired.

The rule for saturation suspends the verdict of a successor whose links become slow just after a handoff, while a peer also has slow links. Two things made the victim look like one:

- Its own handoff takes 200 ms on the delayed link, so it still led when that handoff was the latest.
- The previous run's victim had recovered 5 s earlier, and still had its verdict. In the matrix, that is the row `bandwidth` on a follower.

Each further slow measurement then extended the suspension, even on a follower. Three earlier pairs of runs had missed this because each had a new cluster.
The rule now needs a handoff from an earlier term, and applies only while the member leads. Four runs of 45 s in a row then had 48, 35, 37 and 36 ms.

The run with 295 ms also had one second with a median of 229 ms, 2 s after a compaction was due. That did not recur, and its cause is not known.

## Release 0.2.0

The runs are of commit `0be5d97`, under the [reference load on one machine](figures/benchmarks.md#method), and start at the onset of the fault.
`steadykv-bench faults --help` defines the faults. Times are in milliseconds. A failed request counts as infinitely slow, so "fail" means that
the quantile is a failed request; the timeout is 5 s.

Loss and partitions are real (nftables in network namespaces), as is the cap (tbf). `delay` is shaped in the process, and disk faults use steadykv's
delay layer.

### Slow members

Each row is one run of 60 s, and none had a wrong answer, a lost lease or a leader change during recovery.
The hypervisor withheld at most 1% of the CPU time on average ("steal time"), and up to 4% in 5 s.

    for faults in disk-stall,loss,bandwidth,delay loss-all,disk-hang,fsync-slow,fsync-tail loss-in,loss-out,loss-5,loss-burst; do
        steadykv-bench faults --cooldown 2s --warmup 10s --compaction-interval 45s --faults $faults
    done

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 |
|---|---|---|---|---|---|---|---|---|
| `disk-stall` | leader | 15 | 0 | 1 | 34 | 11 | 5 | 16 |
| `disk-stall` | follower | 15 | 0 | 0 | 23 | 18 | 5 | 16 |
| `loss` | leader | 15 | 0 | 1 | 24 | 13 | 6 | 16 |
| `loss` | follower | 13 | 0 | 0 | 27 | 8 | 6 | 14 |
| `bandwidth` | leader | 25 | 0 | 1 | 303 | 53 | 16 | 29 |
| `bandwidth` | follower | 16 | 0 | 0 | 112 | 14 | 6 | 19 |
| `delay` | leader | 24 | 0 | 1 | 348 | 194 | 15 | 30 |
| `delay` | follower | 16 | 0 | 0 | 61 | 13 | 7 | 18 |
| `loss-all` | leader | 14 | 0 | 1 | 623 | 11 | 6 | 2,589 |
| `loss-all` | follower | 14 | 0 | 0 | 27 | 17 | 5 | 16 |
| `disk-hang` | leader | 16 | 0 | 1 | 22 | 14 | 6 | 18 |
| `disk-hang` | follower | 17 | 0 | 0 | 35 | 19 | 7 | 20 |
| `fsync-slow` | leader | 20 | 0 | 1 | 30 | 22 | 7 | 22 |
| `fsync-slow` | follower | 17 | 0 | 0 | 28 | 14 | 6 | 19 |
| `fsync-tail` | leader | 16 | 0 | 1 | 32 | 26 | 7 | 18 |
| `fsync-tail` | follower | 15 | 0 | 0 | 30 | 14 | 6 | 17 |
| `loss-in` | leader | 13 | 0 | 1 | 29 | 18 | 5 | 15 |
| `loss-in` | follower | 15 | 0 | 0 | 25 | 20 | 6 | 16 |
| `loss-out` | leader | 16 | 0 | 1 | 36 | 20 | 6 | 17 |
| `loss-out` | follower | 13 | 0 | 0 | 27 | 9 | 5 | 14 |
| `loss-5` | leader | 14 | 0 | 1 | 44 | 15 | 7 | 16 |
| `loss-5` | follower | 13 | 0 | 0 | 24 | 11 | 5 | 14 |
| `loss-burst` | leader | 14 | 0 | 1 | 27 | 11 | 7 | 15 |
| `loss-burst` | follower | 15 | 0 | 0 | 21 | 10 | 7 | 17 |

The promise and both goals held in every row; the highest write p99 was 24.6 ms. The figures depend on idle CPUs: an [earlier commit with 7% steal time](#the-series-that-filled-the-disk)
had two to four times these latencies. Three further goals are missed:

- **A worst second under 100 ms** is missed under `bandwidth`, and under `delay` and `loss-all` on the leader. Detection and the handoff, or the clients' calls, cross the faulty link.
- **A commit gap under 20 ms** is missed under `bandwidth` and `delay` on the leader, and narrowly in three more rows. The gap is the longest of the run, whatever its cause.
- **Watch streams moved**: 8 to 79 streams restarted under `bandwidth` and `disk-hang`, and under `delay`, `loss-all` and `fsync-slow` on the leader. No watch was resynchronized.

Loss on a client's own link can stall its connection for seconds, as the watch p99 of `loss-all` shows. Its calls can then time out.

### Crashes, partitions and faults of all members

These rows check the commit gap, whose goal is 400 ms, and the number of leader changes. They last only **15 s**, so an outage of 0.3 s sets their p99.
Faults of all members must cause no leader change; `all-disks-slow` adds 100 ms to every sync. Each cell has two runs, with at most 1% steal time on average.

    steadykv-bench faults --roles leader --duration 15s --cooldown 3s --warmup 5s --compaction-interval 45s \
        --faults kill,freeze,isolate,partition-in,partition-out,partition-link,rejoin,all-disks-slow,all-links-loss,cpu-saturation

| Fault | Victim | Write p99 | Failed writes | Leader changes | Worst second | Commit gap | Read p99 | Watch p99 |
|---|---|---|---|---|---|---|---|---|
| `kill` | leader | 158; 147 | 753; 484 | 1; 1 | fail; fail | 228; 240 | 103; 115 | 176; 123 |
| `freeze` | leader | 4,784; 4,522 | 1,593; 602 | 1; 1 | fail; fail | 253; 245 | 4,719; 4,456 | 5,112; 5,112 |
| `isolate` | leader | 295; 256 | 116; 112 | 1; 1 | 455; 422 | 369; 325 | 231; 203 | 307; 307 |
| `partition-in` | leader | 106; 96 | 109; 108 | 1; 1 | 254; 231 | 202; 201 | 68; 58 | 479; 508 |
| `partition-out` | leader | 150; 150 | 101; 113 | 1; 1 | 279; 303 | 229; 226 | 85; 92 | 156; 373 |
| `partition-link` | leader | 15; 19 | 0; 0 | 0; 0 | 41; 46 | 21; 9 | 8; 11 | 19; 1,655 |
| `rejoin` | leader | 223; 270 | 0; 0 | 1; 1 | 373; 401 | 308; 357 | 199; 250 | 221; 1,360 |
| `all-disks-slow` | - | 215; 217 | 0; 0 | 0; 0 | 221; 221 | 107; 103 | 27; 35 | 221; 221 |
| `all-links-loss` | - | 18; 24 | 0; 0 | 0; 0 | 36; 40 | 11; 14 | 13; 16 | 24; 27 |
| `cpu-saturation` | - | fail; fail | 23,781; 118,895 | 0; 0 | fail; fail | 50; 197 | 926; 852 | 11,010; 8,651 |

- The second series had no wrong answer, lost lease, resynchronized watch or leader change during recovery. Streams that move to another member can be over 1 s late.
- `kill`, `isolate` and one-way partitions fail the writes that the victim had accepted.
- **A frozen member** cannot redirect its clients, which keep sending it a fifth of their calls. It redirects that backlog when it resumes.
  Calls whose timeout is shorter than the freeze fail.
- **Under `cpu-saturation` a tenth to a half of the writes failed**, nearly all by timeout. The busy processes also starve the generator.
- A leader that fails while its CPU is congested is [replaced 400 ms later](overload.md#rules-and-limits-at-0cbe9992).
