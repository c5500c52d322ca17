# CPU and memory of the client API

## Problem

Prototype measurements put a gRPC call at 21-30 µs saturated, but over 110 µs at 15,000/s. In a profile of five
members at 15,000 writes/s, gRPC with its handlers was 39% of all CPU time. Socket reads and writes were 9%, allocation
under gRPC 7%, request decoding 3.5%, and the scheduler another 14% outside it.

## What is built

grpc-go's own transport, with static windows, 256 stream workers, pooled buffers, socket calls that do not notify the
scheduler, one dispatcher instead of interceptors, per-method counters without label lookups, and an in-place decoder
for Kubernetes' compare-and-swap. The process has a 256 MiB heap ballast and at most 8 processors.

## Measurements

Decoding a 4 KB compare-and-swap: 0.85 µs, 2 allocations and 688 B, against 6.2 µs, 16 and 4,864 B with the library.

End to end: CPU µs per write of all five members, 15,000 writes/s from 8 clients, loopback, tmpfs with a 2 ms median
sync, 3 s runs, alternating. **The 32-core machine was shared, with a load average of 15-51.**

| Variant | Three runs |
|---|---|
| As built | 400, 586, 636 |
| `GOMAXPROCS=2` | 347, 408, 461 |
| `GOMAXPROCS=4` | 500, 543, 582 |
| `GOMAXPROCS=32` | 491, 552, 673 |
| No ballast | 284, 542, 665 |
| Ordinary socket calls | 476, 569, 671 |
| No stream workers | 489, 513, 598 |
| Dynamic windows | 505, 617, 696 |
| Library decoder | 438, 485, 672 |

**Only `GOMAXPROCS=2` stands out from the noise**, at about 30% less. No other choice has a demonstrated end-to-end
gain; they rest on the prototype and the profile. Runs with higher latency used less CPU, presumably because batches
grow and wake-ups fall, so this table needs repeating on a quiet machine. Two processors would cap peak throughput, so
the default stayed 8. The count has since become adaptive; see [write-path.md](write-path.md).

## Many connections

19,000 connections to one member (the machine allows 20,000 descriptors), each with a lease, a keepalive stream and a
watch, connected at once and then reconnected at once, beside a writer at 500/s. No call failed. One run each.

| Admission | Reconnect, plain / TLS | Writer p99, plain / TLS | Resident after it, plain / TLS |
|---|---|---|---|
| Unpaced | 2.1 / 3.5 s | 300 / 372 ms | 1.3 / 2.3 GB |
| One at a time, yielding the processor | 2.1 / 3.2 s | 171 / 113 ms | 1.6 / 2.1 GB |
| 4,000 per second (chosen) | 5.0 / 6.1 s | 89 / 149 ms | 1.3 / 1.9 GB |

TLS handshakes occupy at most half of the processors in all rows. A connection has seven goroutines, whose stacks
(37 KB) are the largest part of its memory, and probably of the remaining latency, through the collector's scan.
