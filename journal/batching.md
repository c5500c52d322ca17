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
