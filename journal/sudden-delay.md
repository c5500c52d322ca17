# A sudden rise of the round trip

## Problem

A sudden 250 ms between all members failed thousands of writes with `too many requests`. A trace of the channels showed three steps:

1. TCP's window is too small for the new path, and the channel moves to UDP after 0.55 s.
2. The base round trip is still 30 µs, so the window falls from 256 to 64 KiB. The base rises 1.6 s later, after two useless reductions.
3. Writes are shed after 1 s in the queue.

Raft's window was not the limit. The simulator missed this because its TCP had no rate limit, so the channel never left TCP, and because
the test of a long path discarded the first 20 round trips. The delay that a member injects itself does not limit TCP either.

## Changes

- **A window that is acknowledged in a burst did not cause the delay**, so the base rises without reductions.
- **A loaded channel stays on UDP.** Each return to TCP repeated the stall: 288 ms on a simulated path of 100 ms.
- **Shedding allows six round trips** for the growth of windows, as the routing policy does.

Worst simulated latency at 8 MB/s, in ms, before and after:

| New round trip | Starts on TCP | Starts on UDP |
|---|---|---|
| 70 | 514, 282 | 307, 159 |
| 250 | 2,038, 1,092 | 1,657, 969 |
| 500 | 4,159, 2,205 | 3,530, 2,094 |

The first version took a queue for distance in 3 of 144 simulated overloads (1-6 flows, caps of 0.25-125 MB/s), all with 30% loss.
It now skips lossy links, and errs in none. With 20 ms of jitter it gains nothing. With four flows behind 20 MB/s and a deep buffer,
the worst latency rose from 2.3 to 2.9 s; behind 40 MB/s it fell from 2.1 to 1.3 s.

## In a cluster

`steadykv-bench faults --faults all-links-delay`, writes only, on a shared machine with a load average of 50-160. One run each at 2,250 writes/s, with the delay relay 12 ms late:

| Version | Failed writes | Worst second's p99, ms |
|---|---|---|
| Before | 203 | fails |
| Transport changes | 0 | 1,622 |
| With the change to shedding | 0 | 1,311 |

At 3,750 writes/s the comparison is inconclusive. The relay was 29-2,490 ms late, and both versions collapsed in some runs: 986-24,391 writes
failed before, and 0-26,651 after. The leader changes occurred only in runs with the relay over 180 ms late. The reference load was not measured.

## Unsolved

The window for a new base assumes 16 MiB/s for each peer. Behind 8 MB/s, four simulated flows built a queue of 1.8 s, before and after.
