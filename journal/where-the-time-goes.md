# Where the time goes

The main job at full size: the target load (10 million keys, 75,000 writes/s of 256 B, 15,000 reads/s, 1.5 million watches, 200,000 leases) while the leader's disk stalls for 1 s of every 3 s.
Five members and the generator shared one virtual machine with 32 AMD EPYC vCPUs. This command prints the tables:

```sh
steadykv-bench run --network namespaces --data-root /dev/shm --scale 5 --value-size 256 --duration 30s --warmup 3s --cooldown 0s \
  --baseline-fsync --lean-client --compaction-interval 20s --faults disk-stall:leader --breakdown
```

For the slow zone, use `--zones 2,2,1 --zone-round-trip 2ms --faults disk-stall:leader-zone`.

## The instrument

On request, each member records when it appends, syncs, commits, applies and dispatches each entry, and the stages of one call in 32 (`base/timeline`). The benchmark joins those events with its own
samples by revision and log index (`bench/breakdown`), so the members must share its clock. A write's critical path leads through the member whose sync completed the majority, and its phases add up to its latency.

Phase histograms in `/metrics` were rejected: they cannot show which member completed the majority, nor which phase made one write slow. Without a recording, each stage costs one atomic load.
With one, the members used 0.162 ms of CPU per write, against 0.164 ms in the 30-minute run without.

## Result and limit

One run at `140f4a63`, with 1% CPU steal. `perf record` ran for 20 of its 30 s, and builds at a lower priority shared the machine. Times are in ms, and a pair is p50 / p99.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Write | 11.0 / 21.8 | 4.4 / 8.5 | 2.5 / 2.6 |
| Its watch event | 11.5 / 22.8 | The same | 2.6 / 2.7 |
| Renewal | 8.1 / 20.7; a read takes the same path, and 5.6 / 16.3 | 0.6 | 9 at p50, for a read |
| CPU per write, five members | 0.162 | 0.077 | 2.1 |
| Writes/s with these watches | 75,000 offered; this CPU cost allows 143,000 | 230,000 | 1.6 |

- **Syncs.** A sync is log-normal with a p50 of 2 ms and a p99 of 8 ms. The third fastest of five takes 2.0 / 4.2. With group commit an entry first waits for the sync in progress.
  An event simulation of that, with no other delay, gives 3.6 / 6.9 for five disks and 4.2 / 8.9 for four. With one disk stalled a third of the time it is 3.8 / 7.9.
- **Hops.** A write through a follower takes six: two to and from the client, and four between members. A hop took 0.1 ms on the nearly idle machine. A renewal takes the same six, and no sync.
- **CPU.** The limit is what the profile shows for the kernel's socket work (40 µs), the five appliers (20), watch matching (12), and the log and checkpoints (5), with free gRPC, consensus steps and scheduling.
- **Throughput.** 32 vCPUs divided by that cost plus the generator's 0.062 ms. The applier, at 4.1 µs per write, would allow 240,000.

About 1.3 ms of each measured write is the benchmark's own. Its injected syncs sleep on Go timers, and take 2.5 ms at p50 instead of 2.0. The generator sends and reads once in 0.5 ms.
It visits a keepalive stream only every 5 ms, which adds 2.5 ms to a renewal.

## Phases

The cause of a slow write is the phase that most exceeds its own mean.

| Phase | Duration | Mean | Mean of the slowest 1% | Their cause, % |
|---|---|---|---|---|
| Generator's lag | 0.37 / 3.90 | 0.57 | 2.24 | 14 |
| Client's send to member's read | 0.90 / 4.06 | 1.05 | 5.47 | 21 |
| Read to handler | 0.18 / 1.07 | 0.24 | 2.26 | 2 |
| Admission and encoding | 0.01 / 0.05 | 0.01 | 0.03 | 0 |
| Proposer's batch | 0.36 / 2.88 | 0.57 | 3.36 | 8 |
| Forwarding, to the leader's append | 0.70 / 3.39 | 0.84 | 1.96 | 3 |
| Replication | 0.35 / 3.04 | 0.52 | 1.26 | 1 |
| Sync in progress | 1.58 / 5.50 | 1.76 | 2.04 | 3 |
| Write and sync | 2.62 / 6.46 | 2.79 | 3.09 | 3 |
| Acknowledgement | 0.34 / 2.75 | 0.51 | 1.03 | 1 |
| Commit notice | 0.30 / 3.01 | 0.47 | 2.72 | 7 |
| Applier's queue | 0.46 / 3.01 | 0.60 | 2.80 | 5 |
| Apply | 0.12 / 0.76 | 0.16 | 0.65 | 0 |
| Result to handler | 0.42 / 3.01 | 0.61 | 2.88 | 11 |
| Response, to the client's read | 0.58 / 3.87 | 0.79 | 3.62 | 13 |

"Client's send to member's read" is mostly the poller's period of 1 ms, and "Forwarding" mostly the leader's batch delay. Apart from the syncs, no phase takes over a tenth of the time.

## Members

Of five members, the 90% mark falls between the last two. Member 2 has the stalling disk.


| Since the leader's append | Half of the members | All but one | All | Last, % by member |
|---|---|---|---|---|
| Appended | 0.34 / 1.50 | 0.48 / 2.40 | 0.83 / 5.82 | [0 27 21 19 31] |
| Synced | 4.93 / 9.22 | 6.27 / 14.1 | 9.60 / 999 | [9 14 48 12 14] |
| Knows the commit | 5.82 / 10.6 | 5.95 / 10.9 | 6.46 / 13.3 | [0 26 21 20 30] |
| Applied | 6.46 / 11.4 | 6.72 / 12.0 | 7.36 / 16.1 | [3 24 22 21 27] |

The long tail is in the syncs, where the faulty member is last, and nothing waits for it: all five have applied an entry 1 ms after the first three. In the other stages each follower is last about equally often.
From the leader's commit to the event at a client takes 2.9 / 9.5.

## Activity

| | Computing | Sending | Disk | Waiting |
|---|---|---|---|---|
| Time of the fastest 90% of the writes | 1% | 19% | 26% | 16% for the sync in progress, 26% for a batch or a poll, 12% for a processor |
| The members' CPU time (`perf`) | 64% | 25% in the kernel's sockets | 3% | 8% in Go's scheduler |

The members used 12.0 of the 32 vCPUs, and the generator 4.6. Each log writer was busy for 95-97% of the time, each applier for 31%, and each dispatcher for 14-25%.
A hop takes 0.3 ms instead of 0.1, so most of "sending" is the receiver's wait for a processor too.

## The slowest 1%

Not the fault: a run without it had 10.9 / 21.2, and syncs caused 6% of the slow writes. The rest waited for a CPU. Every phase that begins with a wake-up has a p99 of 3-4 ms,
the generator's own lag included, so threads waited in the kernel or in the hypervisor. On an otherwise idle machine with 2% steal, the same load had 10.9 / 22.0 with the same pattern.
The worst seconds have another cause, the members' garbage collections (see the 30-minute run).

## A slow zone

Two members' disks stall, and the zones are 2 ms apart. During a stall all three healthy disks must sync, so group commit takes 4.1 / 11.4. A write adds one or two round trips, for a limit of about 8.7 / 16.

| Run | Write | Forwarding | Replication | Sync in progress | Write and sync | Acknowledgement | Commit notice | Watch event | Renewal |
|---|---|---|---|---|---|---|---|---|---|
| 2 million keys, shared machine | 14.1 / 30.5 | 1.7 / 5.5 | 1.5 / 5.4 | 1.6 / 7.9 | 2.6 / 8.6 | 1.4 / 4.3 | 1.4 / 4.7 | 14.7 / 32.0 | 11.8 / 25.3 |
| 10 million keys, idle machine | 12.5 / 24.1 for those that succeeded | 1.5 / 3.8 | 1.4 / 3.2 | 1.6 / 7.8 | 2.5 / 8.3 | 1.3 / 2.9 | 1.3 / 3.0 | 13.3 / 24.8 | 10.8 / 17.9 |

**In the second run about 15% of the writes failed,** and over 1% of the reads, with no CPU steal. Its errors were not kept.

## Repeated on the final code

Three runs of `57afafbf` on an idle machine, with at most 0.1% CPU steal ([all rows](final-figures.md)). No call failed, in the slow zone either, so the failures above remain unexplained.
Only the slow zone ran with `--breakdown`. The limits are those derived above, and the ratios are of the median run.

| | Run 1 | Run 2 | Run 3 | Limit | Ratio |
|---|---|---|---|---|---|
| Write | 8.7 / 14.3 | 8.6 / 13.7 | 8.6 / 14.0 | 4.4 / 8.5 | 2.0 / 1.6 |
| Its watch event | 9.2 / 15.5 | 9.1 / 15.0 | 9.1 / 15.1 | The same | 2.1 / 1.8 |
| Renewal | 6.2 / 13.6 | 6.1 / 12.9 | 6.1 / 12.5 | 0.6 | 10 at p50 |
| CPU per write, five members | 0.180 | 0.174 | 0.171 | 0.077 | 2.3 |
| Write in the slow zone | 12.7 / 22.5 | 12.7 / 22.8 | 12.8 / 23.3 | 8.7 / 16 | 1.5 / 1.4 |

| Phase in the slow zone | Run 1 | Run 2 | Run 3 | Cause of the slowest 1%, % |
|---|---|---|---|---|
| Generator's lag | 0.32 / 1.66 | 0.32 / 1.62 | 0.32 / 1.78 | 0-1 |
| Client's send to member's read | 0.78 / 2.02 | 0.77 / 1.98 | 0.78 / 2.11 | 0-1 |
| Read to handler | 0.15 / 0.47 | 0.15 / 0.48 | 0.15 / 0.52 | 0 |
| Admission and encoding | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.03 | 0 |
| Proposer's batch | 0.28 / 1.62 | 0.27 / 1.65 | 0.28 / 1.71 | 1-2 |
| Forwarding, to the leader's append | 1.62 / 3.90 | 1.62 / 3.94 | 1.62 / 3.97 | 6-9 |
| Replication | 1.41 / 3.39 | 1.39 / 3.39 | 1.44 / 3.49 | 4-5 |
| Sync in progress | 1.55 / 7.49 | 1.55 / 8.00 | 1.55 / 8.00 | 40-48 |
| Write and sync | 2.50 / 8.32 | 2.50 / 8.45 | 2.50 / 8.70 | 25-30 |
| Acknowledgement | 1.31 / 3.33 | 1.30 / 3.04 | 1.33 / 3.10 | 0-2 |
| Commit notice | 1.36 / 3.14 | 1.34 / 3.20 | 1.36 / 3.17 | 2-3 |
| Applier's queue | 0.44 / 2.37 | 0.44 / 2.30 | 0.46 / 2.53 | 4-6 |
| Apply | 0.09 / 0.34 | 0.09 / 0.34 | 0.09 / 0.36 | 0 |
| Result to handler | 0.21 / 1.66 | 0.23 / 1.74 | 0.23 / 1.84 | 0-1 |
| Response, to the client's read | 0.50 / 1.97 | 0.50 / 2.00 | 0.51 / 2.08 | 0-1 |

There the fastest 90% of the writes spent 1% of their time computing, 31-32% sending and 21-22% on the disk, and waited 14% for the sync in progress, 24% for a batch and 8% for a processor.
The syncs caused 70-73% of the slowest writes, because all three healthy disks must sync during a stall.

## Thirty minutes

`abf05e5c` ran the target load for 30 minutes on loopback, without a fault, with a compaction every minute and 1% CPU steal. Builds and tests at a lower priority shared 8 of the CPUs.

```sh
steadykv-bench run --data-root /dev/shm --scale 5 --value-size 256 --duration 30m --warmup 10s --cooldown 0s --baseline-fsync --lean-client --compaction-interval 60s
```

| Write | Watch event | Renewal | Failed calls, lost leases, leader changes, wrong responses | CPU per write | Memory | Disk |
|---|---|---|---|---|---|---|
| 8.6 / 16.0, at most 207 | 9.1 / 16.9 | 6.3 / 14.6 | 0 | 0.164 | Flat at 7.0 GB | Flat at 14 GB after 18 minutes |

**Five seconds had a write p99 over 100 ms,** and 30 over 50 ms. The median second had 13.6 ms.

| Second | Write p99 | Steal in those 10 s | Members whose garbage collection ended then |
|---|---|---|---|
| 20 | 143 | 0.7% | Three |
| 150 | 100 | 0.9% | One |
| 166 | 111 | 1.7% | Two |
| 863 | 104 | 0.5% | The leader; all five logged slow requests |
| 1005 | 150 | 0.3% | The leader and another |

A collection ended in 29% of all seconds, and in 40 of the 45 with a p99 over 40 ms. Where a member logged slow writes, they mostly finished within 50 ms of the end of its collection. Steal and compactions do not explain them.
Each member wrote 45 or 46 checkpoints, and no more than two members finished one in the same 10 s.

[Stalls during garbage collections](collection-stalls.md) has the cause and the fix.

## What stands in the way

- **The sync in progress** is the largest single gap, 1.8 ms. With measured syncs, a majority needs 2.6 / 5.6 for its own and 4.4 / 8.6 with that wait. [Overlapping syncs](log-syncs.md) would remove only 0.6 / 1.0 of it
  in [a simulation](batching.md#one-batch-for-each-commit-rejected), because syncs must be reported in order, and it takes 65% more syncs. On ext4 they did not overlap in new files, so the gain would be mostly one of the injection. They were not restored.
- **Batches and polls** take 3.0 ms in four steps. Each is a trade against CPU time: 0.4 ms less costs 12% more, and 10% less CPU time costs 0.8 ms at p50 and up to 4 ms at p99.
- **The p99 at the target** is set by waits for a CPU on the shared machine. With the target's rates and 500,000 keys on an idle one, a write took 8.0 / 14.3. At 1,000 writes/s it took 5.9 / 9.3, against a limit of 4.2 / 7.5 without a fault.
- **CPU per write** is 0.162 ms at the full target (0.228 in the run with 2% steal), 0.43-0.45 ms at the reference load and 1.3-1.7 ms at 1,000 writes/s. The goals are 0.15, 0.25 and 1.2 ms.
  No function has over 2% at the target, apart from the kernel's context switch and wake-up. The kernel's sockets take 25%, and their number of calls follows from the clients' 1,200 connections and streams.
  All allocation is 3%, and channels 3%. At 1,000 writes/s on a busy machine, Go's scheduler takes 23% and the consensus steps with their messages 25%.
