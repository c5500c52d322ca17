# Performance

These figures describe the commits that they name. The manual has the [latest ones](../../docs/performance.md).

Throughput, CPU and single operations beside etcd 3.7.4. [Faults](faults.md) has the latency under faults, and
[benchmarks](benchmarks.md#method) has the method and the reference load.

One 32-vCPU AMD EPYC virtual machine with one disk runs five members and the load generator over loopback, without TLS.
Every sync takes an extra 2 ms at p50 and 8 ms at p99. etcd has `GOMAXPROCS=6 GOGC=400`, and steadykv its defaults. The
servers' runs alternate. Lists show each run, and "fail" means that over 1% of the writes failed. "Steal" is the share of CPU
time that the hypervisor withheld in the worst 5 s of a run, including its preload. steadykv is commit `0be5d97`.

```sh
make build && (cd test && go build -o ../bin/etcd go.etcd.io/etcd/server/v3)
SERVER="--baseline-fsync --server bin/steadykv"   # or bin/etcd
OPERATIONS="operations $SERVER --watches 15000 --leases 2000 --read-rate 300 --write-rate 3000 --warmup 1s --compaction-interval 0"
```

## CPU, memory and disk

These runs have no compaction. `v0.1.0` is commit `4d63de0`. etcd ran only with 300,000 keys, so the CPU ratios are for that size.

```sh
bin/steadykv-bench run $SERVER --warmup 10s --duration 30s
bin/steadykv-bench run $SERVER --warmup 5s --duration 20s --keys 300000 [--random-values] [--scale 0.3]
```

| Load | Server | Steal, % | Write p99, ms | Cores, all members | CPU ms per write | Peak RSS, GB | Disk bytes per user byte |
|---|---|---|---|---|---|---|---|
| Reference: 2,000,000 keys, 15,000 writes/s | steadykv | 0, 0, 1 | **26.4**, 12.8, **26.1** | 7.1, 7.2, 7.2 | 0.48, 0.49, 0.48 | 5.7-5.9 | 0.64-0.65 |
| | `v0.1.0` | 1, 2, 1 | 25.6, 14.6, 13.6 | 12.2, 12.7, 12.3 | 0.82, 0.85, 0.83 | 5.6-5.7 | 0.64-0.66 |
| 300,000 keys | steadykv | 0, 0, 0 | 13.4, 12.7, 12.9 | 6.5, 6.6, 6.6 | 0.44, 0.44, 0.44 | 1.7 | 0.57 |
| | etcd | 0, 0, 1 | fail, fail, fail | 15.7, 15.8, 15.7 | 2.26, 1.67, 2.01 | 7.3-8.3 | |
| 300,000 keys, random values | steadykv | 0, 0, 1 | 13.6, **215**, 14.1 | 7.1, 6.7, 6.9 | 0.48, 0.45, 0.46 | 2.3 | 1.07-1.08 |
| The same on tmpfs (`--data-root /dev/shm`) | steadykv | 0, 0, 0 | 11.1, 11.3, 11.5 | 6.9, 6.9, 7.0 | 0.47, 0.47, 0.47 | 2.3-2.6 | |
| 300,000 keys, `--scale 0.3`: 4,500 writes/s | steadykv | 0, 1, 0 | 11.8, 12.2, 11.8 | 3.7, 4.0, 3.8 | 0.83, 0.91, 0.85 | 1.6 | 0.56-0.58 |
| | etcd | 0, 0, 0 | 410, 516, 885 | 9.1, 8.7, 9.0 | 2.05, 1.95, 2.02 | 6.6-7.1 | 2.4 |

- No run of steadykv failed a write, changed the leader or gave a wrong answer.
- Of 15,000 writes/s, etcd completes 6,900, 9,400 and 7,800. Its verification did not end within the runs' 150 s, so that row comes from the progress lines.

| Goal | Result |
|---|---|
| A third of etcd's CPU | Met per successful write at 15,000 writes/s (0.19-0.26). **Missed** in cores (0.42), and at the load that both sustain (0.41-0.46). See the [profile](../grpc-cpu.md#problem) and the [attempts](../write-path.md#what-each-change-gained) |
| Write p99 under 15 ms | **Missed** in two of three runs at the reference load, for a cause that is not established, and in one with random values, when the shared disk slowed down ([analysis](../benchmark.md#the-tail-at-0be5d97)). Met with 300,000 compressible values |
| 12 GB per member | Met |
| 1 disk byte per user byte, 1.5 for random values | Met |

## Write rate

The goal is four times the highest rate that etcd holds for 60 s with a p99 under 100 ms. The load includes 100,000 keys,
15,000 watches, 2,000 leases and a compaction every 25 s. At its default pace of compaction, etcd
[fails at much lower rates](../benchmark.md#comparing-write-rates-with-etcd), so it gets two more flags.

```sh
bin/steadykv-bench run --baseline-fsync --scale 0.05 --warmup 3s --compaction-interval 25s --duration 60s --write-rate RATE \
  --server bin/steadykv --server "bin/etcd --compaction-sleep-interval=200ms --compaction-batch-limit=500" \
  [--random-values] [--value-size 256 --fixed-value-size]
```

steadykv ran at fixed rates, so a pass is a lower bound. etcd's rate rose by about 14% after a pass and fell by 10% after a failure. It does not
compress, so both kinds of values count toward its highest rate: 12,700 writes/s with 256 B, 4,100 with 4 KB, and 10,500 with 4 KB on tmpfs.
† marks a run with 10-15% steal time, and ‡ one with over 30%. The others had at most 6%.

| Values | steadykv, writes/s | Write p99, ms | Ratio | Runs under 100 ms | etcd, writes/s: p99 in ms |
|---|---|---|---|---|---|
| 256 B, compressible | 72,000 | **126**†, 21, 20 | 5.7 | 2 of 3 | 12,400: 68; 14,100: fail; 12,700: fail |
| 256 B, random | 72,000 | 23, 18, 19 | 5.7 | 3 of 3 | 12,400: 53; 14,100: 385; 12,700: 52 |
| 4 KB, compressible | 34,000 | 14, **195**, 14 | 8.3 | 2 of 3 | 4,100: 397; 3,700: 86; 4,200: 145 |
| | 25,000 | 14, 27, **1,180**‡, 26 | 6.1 | 3 of 4 | |
| 4 KB, random | 18,000 | **266**, 14, **126** | 4.4 | 1 of 3 | 4,100: 80; 4,700: 195; 4,200: 229 |
| | 16,500 | 53, 14, 40 | 4.0 | 3 of 3 | |
| 4 KB, random, on tmpfs | 48,000 | 15, 19, **fail**‡, **fail** | 4.6 | 2 of 4 | 9,900: 70; 11,300: fail†; 10,200: fail†; 10,500: 54 |
| | 30,000 | **141**†, 12, 15† | 2.9 | 2 of 3 | 7,600: 44; 8,700: 45; 9,900: 414† |

On the disk, each kind of value has a rate of at least four times etcd's that passed every run with under 10% steal time. On tmpfs, where etcd is much faster,
the goal is **not met reliably**.

- The slow 4 KB runs on the disk without a mark are [limited by the one virtual disk](../benchmark.md#collapse-with-random-values) that the five members share:
  its mean write latency rose from 0.2 ms to between 1 and 5 ms after about 30 s.
- At 48,000 writes/s the two failed runs failed 1,596,049 and 321,992 writes, and the generator itself lagged by up to 5.8 and 2.3 s. The second had little steal time,
  and its cause is not known. The run with ‡ at 25,000 failed 312 writes. No other run of steadykv failed one.
- The rows with 25,000 and 16,500 writes/s were added after the higher rates had failed. They ran on other machines of the same type than etcd's runs on the disk.
- No run of steadykv had a wrong answer, a leader change or a lost lease.

## Other operations

The goal is half of etcd's time, while other clients' write p99 stays under 100 ms.

```sh
bin/steadykv-bench $OPERATIONS --keys 1000000 --operations get,list,range-stream,count,range-delete,transaction,\
watch-create,watch-replay,watch-fan-out,watch-stuck,lease-grant,lease-renew,lease-revoke
```

Times are in ms, and the ratio is that of the medians. A small delete, watch creation, replay or lease operation is itself the median
of 5 to 15 repetitions. The last two columns show the worst run. Steal was 4, 1 and 6% for steadykv, and 1, 2 and 6% for etcd.

| Operation | Size | steadykv | etcd | Ratio | Others' write p99, steadykv | etcd |
|---|---|---|---|---|---|---|
| 200 gets per client | 1 client | 455, 375, 427 | 5,627, 6,878, 6,956 | 16 | 15 | 369 |
| | 500 clients | 1,059, 801, 1,002 | 7,184, 7,017, 6,409 | 7.0 | 35 | 55 |
| List in pages of 10,000 | 500 keys | 7.5, 7.7, 7.9 | 50, 37, 34 | 4.8 | 13 | 66 |
| | 1,000,000 keys | 30,667, 12,277, 12,784 | 29,870, 30,242, 27,500 | 2.3 | 13 | 549 |
| RangeStream | 500 keys | 19, 9.4, 9.3 | 68, 72, 60 | 7.2 | 13 | 215 |
| | 1,000,000 keys | 9,984, 5,588, 5,125 | 8,256, 7,129, 8,546 | **1.5** | 14 | 352 |
| 20 counts | 500 keys | 52, 50, 48 | 562, 559, 753 | 11 | 13 | 68 |
| | 1,000,000 keys | 44, 45, 47 | 3,667, 3,752, 5,444 | 84 | 12 | 332 |
| Range delete | 100 keys | 8.4, 7.2, 7.9 | 22, 22, 22 | 2.8 | 12 | 53 |
| | 100,000 keys | 96, 135, 108 | 471, 467, 683 | 4.4 | 93 | 1,163 |
| 200 transactions | 4 puts | 1,671, 1,580, 1,503 | 4,116, 5,073, 5,193 | 3.2 | 14 | 434 |
| | 128 puts | 2,959, 2,283, 2,321 | 5,906, 5,800, 8,499 | 2.5 | 18 | 76 |
| Create watches | 100 | 1.8, 2.0, 2.2 | 2.6, 2.9, 3.0 | **1.5** | 14 | 45 |
| | 300,000 | 526, 527, 397 | 905, 737, 1,414 | **1.7** | 63 | 199 |
| Replay | 100 events | 2.6, 2.5, 2.4 | 43, 67, 72 | 27 | 14 | 45 |
| | 100,000 events | 439, 403, 399 | 1,343, 1,595, 4,266 | 4.0 | 14 | 623 |
| 10 puts to a watched key | 100 connections | 97, 101, 89 | 250, 251, 268 | 2.6 | 15 | 299 |
| | 40,000 connections | 2,823, 1,741, 1,937 | 4,461, 4,049, 7,787 | 2.3 | 69 | 1,491 |
| Stuck watchers | 1 | | | | 14 | 121 |
| | 100 | | | | 12 | 58 |
| Grant leases | 100 | 11, 11, 11 | 31, 32, 37 | 3.0 | 13 | 46 |
| | 40,000 | 1,416, 1,338, 1,370 | 4,175, 4,556, 4,414 | 3.2 | 14 | 188 |
| Renew leases | 100 | 5.2, 4.7, 4.9 | 9.4, 7.6, 6.6 | **1.5** | 12 | 52 |
| | 40,000 | 490, 477, 519 | 1,071, 985, 928 | 2.0 | 13 | 45 |
| Revoke leases | 100 | 11, 10, 11 | 746, 764, 730 | 69 | 13 | 827 |
| | 40,000 | 1,445, 1,427, 1,491 | Only 1,347, 1,373 and 1,387 in 12-13 s | 252 per lease | 51 | fail |

The goal for other clients is met in every row: steadykv failed no write, changed no leader and gave no wrong answer. In the first run, the large list and RangeStream were no faster than etcd's,
for an unknown cause. By the medians, the four bold ratios **miss** the goal:

- The large RangeStream is [bound by the client](../large-operations.md#lists-are-bound-by-the-client).
- Both servers [answer the creation of 100 watches locally](../large-operations.md#creating-100-watches), without a sync.
- steadykv [paces the creation of 300,000 watches](../large-operations.md#what-broke-at-full-size), to protect other clients.
- Of the 100 renewals' 5 ms, [3 ms remain](../large-operations.md#renewing-100-leases) when a member answers without asking the leader.

## 40,000 connections and lease expiry

Each client connects, reads a key and creates a watch, all at once. The time of an expiry is the longest delay after a TTL.
Steal was under 1% for steadykv, and 6, 1 and 1% for etcd.

```sh
taskset -c 0-19 bin/steadykv-bench $OPERATIONS --keys 20000 --operations connect,reconnect --agent-wrapper "taskset -c 20-31"
bin/steadykv-bench $OPERATIONS --keys 20000 --operations connect,reconnect,lease-expiry
```

| Operation | Server | Time, ms | Others' write p99, ms |
|---|---|---|---|
| Connect, clients on separate CPUs | steadykv | 2,656, 2,715, 2,711 | 13, 13, 14 |
| Reconnect, clients on separate CPUs | steadykv | 3,274, 3,287, 3,346 | 16, 56, 13 |
| Connect, shared CPUs | steadykv | 3,174, 3,291, 3,307 | **116, 135, 186** |
| | etcd | 3,779, 3,312, 3,160 | 2,064, 1,753, 1,753 |
| Reconnect, shared CPUs | steadykv | 3,646, 4,140, 4,158 | **143, 184, 291** |
| | etcd | 3,935, 3,627, 3,482 | 1,786, 1,638, 1,475 |
| One lease expires | steadykv | 9.2, 13, 11 | 12, 12, 12 |
| | etcd | 231, 205, 446 | 51, 54, 43 |
| 40,000 leases expire | steadykv | 92, 96, 88 | 13, 13, 12 |
| | etcd | Only 1,190, 1,152 and 1,123 within 10 s | Not measured, not measured, fail |

The goal that 40,000 clients connect and reconnect is met: no run of steadykv failed a write, changed the leader or lost a lease. Other
clients' p99 [exceeds 100 ms](../overload.md#reconnection) when the 40,000 clients compete with the members and the generator for CPUs. After the
large expiry, none of etcd's runs ended within the timeout of 110 s.

## Overload

These runs precede [fair admission](../../docs/clients.md#overload), which has [its own figures](../fairness.md#figures).

```sh
bin/steadykv-bench max-rate --server "GOMAXPROCS=1 bin/steadykv" --baseline-fsync --scale 0.05 --warmup 1s --write-rate 36000 \
  --max-write-rate 36000 --step-duration 2s --duration 2s --overload-duration 20s --overload-rate 75000
```

Each member has one processor, so that the generator can outpace it. The cluster is offered 75,000 writes/s for 20 s, and then, without
a pause, half of its sustained rate for 2 s. Its capacity is the highest rate that it served in any step.

| Steal, % | Offered / capacity | Served per second | Rejected | Peak RSS, GB | Failed writes in each second after | Write p99 in the last second, ms |
|---|---|---|---|---|---|---|
| 0 | 2.71 | 22,114 | 1,060,768 | 1.34 | 1,222, 0 | 111 |
| 0 | 2.52 | 23,885 | 1,023,868 | 1.35 | 161, 0 | 88 |
| 0 | 2.52 | 21,513 | 1,070,524 | 1.37 | 416, 0 | 178 |

The goal is met, except that [recovery is not immediate](../overload.md#open): writes still fail in the first second after the overload.
At [over twice the capacity](../overload.md#twice-the-capacity) every error is `too many requests`, memory is bounded, no leader changes and no lease is lost.

For an overload of the disks, a blkio cgroup limits the five members together to 60 MB/s of writes. This command ran in it three times:

```sh
bin/steadykv-bench max-rate $SERVER --scale 0.005 --keys 60000 --random-values --warmup 1s --write-rate 1500 \
  --max-write-rate 1500 --step-duration 6s --duration 2s --overload-duration 30s --overload-rate 6500
```

| Offered / capacity | Served per second | Rejected | Peak RSS, GB | Failed writes in the 4 s after | Write p99 in the fourth, ms |
|---|---|---|---|---|---|
| 2.14 | 3,051 | 105,048 | 1.25 | 712, 186, 0, 0 | 91 |
| 2.10 | 3,103 | 103,054 | 1.26 | 522, 225, 9, 0 | 492 |
| 2.13 | 3,055 | 104,214 | 1.26 | 282, 0, 0, 0 | 573 |

Every error was `too many requests`, no leader changed and no lease was lost. **Recovery takes seconds:** the queued writes drain first, and in two runs
p99 was still 400 to 550 ms in the fifth second. [Overload](../../docs/clients.md#overload) has the limits.
