# The CPU time of a write, second round

## Problem

Five members used 0.21 ms of CPU per write at the target, 0.40-0.47 ms at the reference load and 1.9-2.2 ms at 1,000 writes/s.
The goals are 0.15, 0.25 and 1.2 ms, with a write p99 that is no worse. [wakeups.md](wakeups.md) has the first round.

## Budget

Shares of all five members' samples in `perf record -g`, kernel included, at `c6a6da51`. The machine had 12 CPUs for the cluster and was otherwise busy,
so the last column is from an overload. A profile of a leader that kept up, with 10 million keys, had the same shares within 3 points.

| Share, % | 1,000 writes/s, 256 B | 15,000, 4 KB | 75,000, 256 B |
|---|---|---|---|
| Peers' sockets and the consensus steps that they start | 38 | 20 | 12 |
| Go's scheduler and monitor thread | 26 | 11 | 8 |
| Reading and parsing clients' sockets | 4 | 9 | 8 |
| Unary handlers and their socket writes | 8 | 22 | 27 |
| Watch and keepalive streams, and their socket writes | 4 | 10 | 15 |
| Applier | 6 | 11 | 13 |
| Watch dispatcher | 3 | 9 | 9 |
| Log writer, and the step after a sync | 8 | 5 | 2 |
| Checkpoints | 0 | 0 | 3 |
| *Across those rows:* the kernel | 33 | 24 | 20 |
| Copies | 1.6 | 7.6 | 3.8 |
| Compression and decompression | | 8.5 | 1.0 |
| Checksums | 1.1 | 3.3 | 1.9 |
| Allocation; collection is under 0.1 | 3.1 | 2.6 | 3.3 |
| Channels | 3.8 | 3.1 | 5.5 |
| The protobuf library | 1.9 | 3.8 | 4.6 |
| Reading the clock | 2.1 | 1.3 | 1.4 |
| Prometheus metrics | 0.5 | 0.1 | 0.1 |
| Fair admission, usage and `top` | 0.6 + 0.3 + 0.7 | 1.0 + 0.3 + 0.4 | 1.3 + 0.4 + 0.3 |
| System calls per write | 120 | 16 | 6 |
| Context switches per write | 29 | 2.2 | 0.6 |

Fair admission, usage and `top` together take 1.6-2.0%, against a limit of 3%. The memory budgets of calls add 0.1-0.6%.

No function of ours has over 1.2% at the target, and even one that only calls the next costs 0.3 µs. The time goes to caches that are cold after each wake-up and each
move to another CPU, so fewer wake-ups and fewer processors help, and faster instructions do not.
