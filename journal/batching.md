# Batching of requests in the consensus loop

## Problem

At 15,000 writes/s five members used 0.86-0.87 ms of CPU per write. On a saturated machine the same code used 0.35 ms,
with a flat profile: gRPC reader 14%, gRPC writer 14%, handlers 17%, apply 11%, watch dispatch 9%, allocation 9%,
checkpoints 3-13%. So about half of the cost at ordinary load was thread wake-ups. The consensus loop ran once per
request, and sent a message for each.

## Options

Five members and the generator on one 32-core VM, 100,000 keys, 30,000 watches, fsync p50 2 ms and p99 8 ms, three runs
each. Figures are CPU ms per write, summed over the members.

| Variant | `GOMAXPROCS=8` | Fewer processors | Cost |
|---|---|---|---|
| A step per input | 0.86-0.87 | 0.55 with 2 | With 2, p99 34-47 ms against 19-22 ms |
| The whole loop paced at 1 ms | 0.72 | 0.47 with 2 | p50 3 ms higher |
| Batching delay (chosen), on a noisy host | 0.82-1.02 to 0.78-0.83 | 0.75-0.81 to 0.59-0.67 with 4 | |

Pacing was rejected because it delays acknowledgements and commits too. It would halve the closed-loop throughput on
fast disks.

## Choice

Only new requests wait, only while earlier writes are uncommitted, and for a sixth of the measured commit latency, at most
1.5 ms. A lone client is never delayed. [write-path.md](write-path.md) and [wakeups.md](wakeups.md) have the later changes.

## One batch for each commit (rejected)

[The breakdown](where-the-time-goes.md) shows 1.8 ms of waiting for the sync in progress, and 3.0 ms for batches and polls before it. An event simulation of five disks with syncs of p50 2 ms and p99 8 ms,
and hops of 0.15 ms, gave the time from a request's arrival at the leader to its commit:

| Rule of the leader | p50 / p99, ms | Batches/s | Syncs/s on each disk |
|---|---|---|---|
| No delay and no hops, the limit of group commit | 3.6 / 6.9 | | 419 |
| Every 0.3 ms, and with each commit | 4.0 / 7.2 | 3,910 | 419 |
| Every 1 ms, and with each commit (as built) | 4.3 / 7.6 | 1,485 | 418 |
| Every 2 ms, and with each commit | 4.6 / 7.9 | 877 | 413 |
| Only with each commit | 4.2 / 8.0 | 356 | 336 |
| As built, with two or three [overlapping syncs](log-syncs.md) | 3.9 / 6.8, 3.7 / 6.6 | 1,600 | 594, 691 |

Sending only with each commit looked free, because the disks then begin together and no entry waits for a sync in progress. Four variants were run-time switches of one build, in three alternating runs of 4 s
on an idle 32-vCPU machine, with 500,000 keys at most. The commit "Make the leader send one batch for each commit" has the first, and the next one removes it.

| Load | Variant | Write p50, ms | Write p99, ms | Read p50, ms | CPU per write, ms |
|---|---|---|---|---|---|
| 1,000 writes/s | As built | 6.0-6.1 | 9.9, 10.1, 9.7 | 1.7-1.9 | 1.50, 1.68, 1.63 |
| | Only with each commit | 6.8-7.0 | 11.5, 10.6, 11.1 | 3.3-3.5 | 1.31, 1.42, 1.39 |
| | The same, and followers wait 2 ms | 6.7-7.1 | 11.5, 11.1, 11.5 | 3.4-3.7 | 1.59, 1.41, 1.52 |
| | Only entries wait for the commit, not reads | 6.7 | 10.9, 11.0, 11.1 | 1.8-1.9 | 1.63, 1.51, 1.69 |
| Reference | As built | 7.4-7.5 | 11.4, 11.4, 11.3 | 2.9-3.0 | 0.445, 0.444, 0.430 |
| | Only with each commit | 7.9-8.5 | 13.1, 13.8, 12.7 | 4.5-4.9 | 0.404, 0.397, 0.379 |
| | The same, and followers wait 2 ms | 8.1-8.3 | 13.2, 13.4, 14.0 | 4.8-4.9 | 0.391, 0.375, 0.372 |
| | Only entries wait | 7.7-8.1 | 13.1, 12.7, 12.4 | 2.6-2.8 | 0.455, 0.435, 0.420 |
| | A quarter of the leader's delay | 6.9-7.0 | 10.8, 10.9, 10.5 | 2.5-2.7 | 0.516, 0.491, 0.489 |
| Target's rates | As built | 7.8-8.1 | 15.4, 14.3, 13.8 | 3.4-3.6 | 0.171, 0.152, 0.149 |
| | Only with each commit | 8.6-9.0 | 20.2, 18.4, 16.3 | 5.3-5.6 | 0.155, 0.143, 0.138 |
| | The same, and followers wait 2 ms | 8.5-8.8 | 23.6, 19.5, 26.4 | 5.3-5.5 | 0.149, 0.144, 0.141 |
| | Only entries wait | 8.3-8.5 | 15.1, 15.9, 23.0 | 3.0-3.1 | 0.166, 0.163, 0.156 |
| | A quarter of the leader's delay | 7.4-7.6 | 14.0, 13.2, 12.4 | 2.9-3.0 | 0.180, 0.174, 0.170 |

The generator's lag had a p99 of 0.6, 1.0-1.4 and 1.5-1.9 ms at the three loads. The vCPUs waited for the host for under 0.3% of the time.

The simulation's prediction was wrong by 0.8 ms, probably because it has no cost for a larger batch and no spread in the hops. One batch for each commit saves 8-14% of the CPU time, and adds 1-4 ms to the write p99
and 1.7 ms to a read. A shorter delay saves 0.4 ms, and costs 11-13% more CPU time. Neither is better overall, so the rule is unchanged.
