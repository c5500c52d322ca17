# Raising the load on separate machines

## Problem

The goal was five times the reference load on five members. [docs/scale.md](../docs/scale.md) has the method and the figures that stand. This page has
the runs that led there. They are at `9213f0e` with 256 B values unless stated, and times are write p99 from the worst generator.

## Sizing the generators

The tunnels cost about as much CPU as a generator does. Six 4-core generators at 3x were 69 to 89% busy, with their own lag at 182 ms and write p99 at 377 ms.
Four of them at the reference load with 4 KB values gave 459 ms, for the same reason. Six 8-core generators had a lag of 9 ms at 3x. Half the reference load
from six 4-core generators gave 28 to 33 ms without a fault, where one 8-core generator had given 37 to 72 ms at an earlier commit.

## The preload concentrated the watches

A bulk preload leaves some followers seconds behind. Watches created right after it went to the others, and stayed: one member held 60% of
them at 2x, and another none. The documented runs therefore preload separately. These did not:

| Load | No fault | `disk-stall` on the leader | `loss` on the leader |
|---|---|---|---|
| 2x, 60 s | 56, 93, 79 ms | 52, 88 ms, and one that never finished (74 to 127 ms in each 5 s on one generator) | 83, 80 ms |
| 2.5x, 25 s | 74 ms | | 102 ms |
| 2.5x, 60 s | 125 ms | 227 ms | |

The even spread did not clearly lower p99, and `loss` at 2x was slower with it. The machines drift by as much: the same 2.5x load gave 74 and 125 ms five minutes apart.
The runs after the two stuck ones were abandoned, because they would have missed their scheduled faults.

## Moved watch streams did not catch up

In the 2.5x `disk-stall` run, the former leader lagged by 500 ms and ended about 190 streams. Their events then arrived up to 83 s late, and 96,646 watches were resynchronized.
The third 2x run did the same, and its watches were still incomplete 80 s after the load had stopped.

Each stream has its own replay cursor, and one with over 1,024 watches scans every change. In round robin, 150 streams at 37,500 writes/s need 5.6 million changes a second.
`ec3e604` lets a stream near the head finish. That cause was read from the code, and is at best partial:

- An attempt to reproduce it before the fix moved 128 streams at 2x with `delay` on a follower of three. They caught up, with a watch p99 of 2.2 s.
- After the fix, the 2.5x run failed again. The new leader's machine lost 9 to 20% of its CPU time to the host, and members ended their streams ten times in 50 s.
- In a 2 s profile taken afterwards, over half of the replay was `listChanges`, which is wasted whenever it exhausts its budget.

Smaller loads never showed it, because no member lagged by 500 ms without being the victim.

## Wrong guesses about the tail at 3x

| Guess | Test | Result |
|---|---|---|
| The adaptive count of 4 processors is too low | `GOMAXPROCS=8`, 30 s | 108 ms against 101 ms on the one generator that reported |
| Collections every 5 s cause the lag | `GOGC=400`, 30 s | Worse: 150 to 356 ms in each 5 s, then failed writes. The machines may have been slower then. |
| The leader is the bottleneck | `perf record -a -g` | 60% idle; it lagged once, and the followers dozens of times |

## At 5x

With 75,000 writes/s offered, about 50,000 were acknowledged. Members shed calls and redirected them to each other. The leader's machine was 40% idle, and
its tunnel process took 82% of one core. The leader handed off for `send_backlog`, and an election followed just after the measurement.

## Open

- Narrow watches now [seek](watch-delivery.md#seeks) instead of scanning. The 2.5x run was not repeated on separate machines.
- The streams that a member ends can all resume on one other member.
- Streams do not return to a member that has recovered.
- How much of the tail remains on a real network.
