# The fleet benchmark

## Problem

Every figure of 0.2.0 came from a load that shares 200 connections. Real machines share none, and clientv3 connects to every
endpoint. The earlier benchmark missed the difference on purpose: to stay cheap it multiplexed watches and renewals on streams of
its own, and so it had no handshakes, no state for each connection, no fan-out, and none of clientv3's reactions.

## Design

`steadykv-bench fleet` gives each agent a stock clientv3, with clientv3's own `Watch` and `KeepAlive`, and its own certificate.

- **The checks are the old ones.** A worker process is a `load.Generator` with a shard of the keys, whose requests go through a random
  agent. A stream interceptor records what clientv3 hides: stream restarts, and the send time of each renewal, which the check for an
  early expiry needs. It changes no byte on the wire.
- **Keys that all agents watch** carry one sequence number for the whole range. The existing checker keeps a state for each key, which
  would be 200 million states for 40,000 watches on 5,000 keys.
- **One mechanism for processes and machines.** Workers meet the coordinator at barriers over mutual TLS. They exchange start times,
  durations and histograms; the plan comes from each machine's own flags, and is only compared. Fixed start times, as in `load --start-at`,
  were rejected because nobody knows in advance how long a preload or a rolling restart takes. Sixteen round trips estimate the clock offset.
- **A trigger's window** lasts until the trigger has ended, plus `--duration`. In `connect`, agents keep their leases and resume each narrow
  watch at the latest revision up to which the model proves that it has no event, so gaps stay detectable without replaying idle history.
- **Departures from the reference load.** Compaction runs every minute, so that each window has one and five members fit on one disk. The
  common value has 256 bytes, there are no wide watches, and peers use no TLS. All but the last have flags. The load pauses between
  windows, because the completeness checks need quiescence.

## The generator's own cost

At 19,000 agents with five endpoints, six workers use 5.2-6.8 cores and allocate 324-376 MB/s. A profile shows no dominant function: the time
is in wake-ups and in clientv3's channels.

| Option | Result |
|---|---|
| Collect garbage only between windows | No collection in a 60 s window, for 38-49 GB of memory. Kept; a collection in a window taints it. The default collector was not measured. |
| Transparent huge pages for the heap | Write p99 143 ms with them and a collapse without (300,000 keys). That is one run each, on a machine whose other load varied, so it proves little. A first touch cost 0.3-2.4 µs per 4 KiB with them and 2.7-4.2 µs without. Kept. |
| Touch a window's memory before it | 11.7 s before the first full window, which the window would otherwise pay. Kept; its effect on p99 was not isolated. |

## Wrong guesses

- The first full run failed 82% of its writes, with a schedule lag of 5 s. It ran at nice -15 beside other jobs, but with
  `sched_autogroup_enabled` a nice value counts only within a session. The benchmark got 10 of 32 cores. Its taint report showed that.
- The overload window reused the surplus of `max-rate`, which stops at a wall-clock time. A late generator counted 239,430 writes of an
  expected 360,000. It now dispatches or fails every scheduled request.

## Baseline

0.2.0, 19,000 agents with five endpoints, 2 million keys, 15,000 writes/s, baseline fsync, no fault, 60 s, on one 32-core machine that
ran other jobs too.

| Figure | Value |
|---|---|
| Write p50, **p99**, worst second | 8.6, **145**, 291 ms |
| Failed writes, lost leases, leader changes, restarted streams, wrong answers | 0 |
| Narrow watches' p99; the common key at every agent | 158 ms; 201 ms |
| Each member | 1.5-1.9 cores, 7.7-7.8 GB, 116-128 MB/s allocated, 6 collections, 30,000-38,000 goroutines |
| An idle connection with its streams | 25.6 KB when new, 40.7 KB after the load |
| TCP echo p99; schedule lag p99 | 2.0 ms; 2.0 ms |
| Preload; connection | 26 s; 8.5 s |

This is one run, and 2.3% of CPU steal tainted it. Half of its seconds had a p99 of 11-15 ms, which bounds the generator's share.
A second earlier run without effective priority had a p99 of 1,343 ms and a schedule lag p99 of 128 ms.

The generator shares the CPUs with the members. With 40,000 agents and no effective priority, it saturated together with them in the
`loss-spike`, `overload` and `connect` windows, so those runs cannot say which side collapsed first.

## The generator's share of a disruption

Each window reports its handshakes, dials, retries, redirects and packets, and the CPU time of both sides during its trigger. Handshakes and retries are counted in the agents.
Dials and packets are the kernel's counts, so they include some dozens of the benchmark's own requests. Recovery now covers watches, and ends at the last slow request instead of a whole second.

The schedule lag was 2.6-5 s in `connect` and `quorum-loss`, although the CPUs were only 76-81% busy. That was the mean of the window: during the lag they were 92-97% busy.
A profile shows no lock, logger or parser that serializes; see [the reconnection's table](fleet-reconnection.md). Two things were the generator's own:

- **Late calls.** A scheduler started 16 workers for each pass through the run queue. While calls are blocked, each needs a new worker, so the load fell when it should have piled up.
  A fleet no longer has that bound, which makes the load harder. With 2,400 agents on 5 CPUs, the lag of `connect` fell from 3.2-3.6 s to 1.0-2.1 s. At full size it is still 2-5 s,
  because one pass through the run queue takes that long. Limiting the agents' concurrency would shorten it, but would also soften the burst.
- **Memory.** With 2 million keys, a worker died in `rolling-restart` in three of three runs. Workers do not collect until they have 40% of the machine's memory, 50 of 125 GB,
  and that longest window comes closest: with 200,000 keys they grew from 25 GB to 44 GB. The target load needs about 70 GB by itself, and a worker is the largest process, which the kernel kills first.
  Before each window, workers now limit their growth to half of the available memory. The cause is inferred from these sizes; no run with 2 million keys has checked it.
