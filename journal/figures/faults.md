# Measurements under faults

These figures describe the commits that they name. The manual has the [latest ones](../../docs/performance.md).

The [promise](../../docs/guarantees.md#promises): while the disk of one member of five stalls, or its links lose 30% of their packets, write p99 stays under 100 ms, with at most one
leader change. The tables hold every other fault of one member to the same limit.

![Write latency of steadykv and etcd while the leader's disk stalls for 1 s of every 3 s](../../docs/disk-stall.svg)

Both servers ran at 750 writes/s for the plot: steadykv's p99 was 14 ms, and that of etcd 3.7.4 was 1,040 ms. Neither failed a write.

    steadykv-bench faults --scale 0.05 --faults disk-stall --roles leader --server steadykv --server etcd --fresh-clusters --warmup 2s --cooldown 1s

## Method

Five members and the generator shared an otherwise idle machine with 32 AMD EPYC vCPUs. The load is the [reference load](benchmarks.md#method)
over 1,160 connections, but with 400,000 keys on tmpfs. `steadykv-bench faults --help` defines the faults.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --cooldown 0s --duration 20s --faults slow-member

Windows start at the fault's onset and are **shorter than the usual 60 s**, so the first second often sets their p99, and a later loss of leases would not show.
Times are in ms, and "fail" means that the quantile is a failed write. Cells are leader / follower. No run had a wrong answer or a second leader change.

## A stalling or lossy leader

These three runs have the full 2 million keys and windows of 60 s, at commit `bd41254`. None failed a call or lost a lease. CPU steal was 0-11%, and highest in the slowest run.

    steadykv-bench faults --baseline-fsync --data-root /dev/shm --faults disk-stall,loss --roles leader --warmup 5s --cooldown 0s --compaction-interval 30s

| Fault | Write p99 | Its worst second | Watch p99 |
|---|---|---|---|
| `disk-stall` | 12-14 | 25-31 | 13-15 |
| `loss` | 12-18 | 47-84 | 13-18 |

The journal has [every run](../cost-of-the-fixes.md#release-050), beside release 0.4.0.

## Slow members

At commit `5809a17`, before [changes](../leaving-quickly.md) for loss and quotas. The p99 is from one run of 20 s (30 s for CPU quotas). The other columns are the worst of that run and up to two more of 8 s.

| Fault | Write p99 | Worst second's p99 | Failed calls | Watch streams over 5 s late |
|---|---|---|---|---|
| `disk-pageout` (20 IOPS) | 15 / 15 | 29 / 26 | 0 / 0 | 0 / 0 |
| `pause-periodic` (1 s of 3 s) | 213 / 164 | 1,130 / 1,040 | 0 / 0 | 0 / 0 |
| `pause-periodic=150ms/200ms` | 18 / 16 | 336 / 188 | 0 / 0 | 0 / 0 |
| `delay-all` (200 ms) | 254 / 15 | 2,785 / 2,359 | 0 / 0 | 0 / 0 |
| `delay-all=70ms` | 124 / 35 | 1,008 / 811 | 0 / 0 | 0 / 1 |
| `delay-out` (30 ms) | 143 / 16 | 590 / 348 | 0 / 0 | 0 / 1 |
| `repeated-request` | 16 / 13 | 2,392 / 36 | 0 / 0 | 0 / 0 |
| `loss-client-port` (30%) | 24 / 20 | 1,163 / 1,671 | 3 / 1 | 5 / 3 |
| `loss-all` (30%) | 35 / 13 | 1,737 / 680 | 70 / 2 | 4 / 28 |
| `bandwidth-all` (10 Mbit/s) | 487 / 16 | 975 / 1,130 | 135 / 61 | 0 / 0 |
| `bandwidth-all=100Mbit` | 182 / 3,211 | 3,670 / fail | 8 / 908 | 0 / 2 |
| `cpu-quota` (20% of a CPU) | 3,965 / 26 | fail / fail | 4,653 / 1,148 | 0 / 0 |
| `cpu-quota=5%` | fail / fail | fail / fail | 101,779 / 41,822 | 39 / 50 |

Most faults are slow only for one or two seconds. **The limit is missed even over a minute** under a 5% CPU quota, where the leader's run also **lost 8,000 leases**,
with 10 Mbit/s on the leader, with 100 Mbit/s on a follower, and in one of two runs with a 20% quota on the leader.

Faults of only the disk or the peer link failed no call. Each had one run of 20 s at `163c6d2`:

| Fault | Write p99 | Worst second's p99 |
|---|---|---|
| `disk-stall`, `disk-hang`, `fsync-slow`, `fsync-tail` | 12-13 / 12-13 | 38 / 24 |
| `loss`, `loss-in`, `loss-out` | 11-15 / 11-12 | 39 / 23 |
| `loss-5`, `loss-burst` (8 s, at `5809a17`) | 29-46 / 11-12 | 64 / 22 |
| `delay` | 15 / 13 | 2,589 / 26 |
| `bandwidth` | 186 / 14 | 4,784 / 244 |

Both tables precede a change that holds writes back from a slow peer link. The journal has [every run](../routing-runs.md), and
[earlier figures](../fault-runs.md#release-020) for crashes, partitions and faults of all members. Without a proxy, a crash or partition fails the
writes that the member had accepted, and calls to a frozen member wait until it resumes.

## Through proxies

With `--proxies 8`, at the same two commits. **No call failed, no lease was lost and no watch stream restarted.**

| Fault | Runs | Write p99 | Worst second's p99 | Commit gap, leader |
|---|---|---|---|---|
| `kill` | 3 of 8-15 s | 21-72 / 14-16 | 127 / 43 | 91-95 |
| `freeze=45s` | 1 of 46 s | 15 / 14 | 91 / 80 | 91 |
| `loss-all=100%` | 3 of 8-15 s | 36-80 / 14 | 133 / 29 | 102-122 |
| `loss-all` | 3 of 8-15 s | 60-84 / 12-13 | 143 / 45 | 13-25 |
| `cpu-quota=5%` | 1 of 15 s | 162 / 15 | 291 / 23 | 149 |
| Pauses, delays, caps and a 20% quota, leader only | 1 of 8 s | 41-680 | 737 | 38-293 |

Without a fault the proxy adds 0.7 ms at p50, and 0.17 ms of CPU per write; the goals are 0.5 and 0.1 ms. The journal has [every run](../proxy-runs.md).

## Power loss

At commit `0be5d97`, five members on separate machines lost power 65 times under load, which includes 12 losses of all five.
**Each then had all 359,183 acknowledged writes, and none of the 35,029 refused ones.** The injected power loss tears no block and keeps
direct writes, so it cannot reveal a missing sync of the log; the [simulator](../../docs/internals/simulator.md) covers both.

With all disks capped at half of the offered bytes, acknowledged writes took 3.0 s at p50, and 1,437 timed out in 30 s.
[The journal](../power-loss.md) has the method and the figures.
