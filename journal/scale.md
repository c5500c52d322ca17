# Raising the load on separate machines

## Problem

The goal was five times the reference load on five members. [the page on scale](figures/scale.md) has the current code on one machine. This page has
the runs on separate machines, which precede the [seeks](watch-delivery.md#seeks) of watch replay. They are at `9213f0e` with 256 B values unless stated, and times are write p99 from the worst generator.

## Method

Members and generators each have a virtual machine with 8 AMD EPYC cores and 32 GiB. The machines are joined by tunnels, which use their
CPUs and have a round trip of 2 to 8 ms (p99 up to 37 ms under load). Speeds vary by up to a factor of 2, and the host withheld up to
29% of some machines' CPU time. Values average 256 B, because the reference's 4 KB take over 200 MB/s of the leader's tunnel at 1x.

Members have their default settings and `--unsafe-fault-injection`. Each of four to six generators runs:

```sh
shard="--endpoints $ENDPOINTS --shard-count $COUNT --shard-index $INDEX --scale 2 --value-size 256 --clients 6"
steadykv-bench load $shard --watches 0 --wide-watches 0 --leases 0 --write-rate 0 --warmup 0s --duration 1s   # preload
# Once all members have caught up, so that the watches spread over all of them:
steadykv-bench load $shard --wide-watches 1 --wide-watch-share 1 --baseline-fsync --compaction-interval 60s \
    --start-at $TIME --run-interval 68s --warmup 3s --cooldown 2s --runs 3
```

Faults are injected as on [five machines](fault-runs.md#five-machines). Times are in ms, from the worst generator. A cell lists each run, or else shows the worst.
No completed run had a wrong answer or a lost lease.

## Five voters

| Load | Writes/s | Fault on the leader | Write p99 | Failed writes | Leader changes | Read p99 | Watch p99 | Commit |
|---|---|---|---|---|---|---|---|---|
| 1.5x | 22,500 | `loss` | 42, 55, 57 | 0 | 1, 1, 1 | 51 | 63 | `77aeb5c` |
| 2x | 30,000 | None | 80, 63, 73 | 0 | 0, 0, 0 | 74 | 120 | `d13c44d` |
| 2x | 30,000 | `disk-stall` | 55, 79, 69 | 0 | 1, 1, 1 | 73 | 87 | `d13c44d` |
| 2x | 30,000 | `loss` | **102, 108, 115** | 0 | 1, 1, 1 | 109 | 1,024 | `d13c44d` |
| 2.5x | 37,500 | None | 85 | 0 | 0 | 79 | 231 | `d13c44d` |
| 2.5x | 37,500 | `disk-stall` † | **344** | 0 | 1 | 311 | **74,000** | `d13c44d` |
| 3x, 40 s ‡ | 45,000 | None | **117** | 0 | 0 | 105 | 467 | `9213f0e` |
| 5x with 2 million keys, 15 s ‡ | 75,000 | None | **fail** | a third | 1 | | | `9213f0e` |
| 5x keys, watches and leases | 30,000 | None | **106** | 0 | 0 | 104 | 145 | `77aeb5c` |

† Four of six generators had reported when the cluster was stopped. ‡ Without the separate preload, and stopped before the final checks.

Runs last 60 s unless stated. At 2x a member uses 1.8 to 2.7 cores and at most 3.4 GB. With 10 million keys, 1.5 million watches and 200,000 leases
(`--scale 5 --write-rate 30000 --read-rate 6000`) it uses about the same CPU and 6.5 GB.

## What limits it

- **The latency tail, before any resource.** At 2x the members' machines are half idle and the leader sends 56 MB/s. Yet some member
  lags by 40 ms about every 5 s and [redirects](../docs/internals/routing.md#serving-modes) its calls, 4% of all. Garbage collection (30 to 140 ms of marking
  every 5 s), queues in the tunnels and withheld CPU time probably all contribute; they were not separated.
- **Not the leader's CPU.** At 3x, `perf` shows its machine 60% idle, with 2 cores in steadykv and 1 in the tunnel. The applier,
  the consensus loop and the watch dispatcher each take under a quarter of a core.
- **Not the generators.** Up to 3x, their own lag has a p99 under 10 ms.
- **Moving watch streams.** A member that lags by 500 ms ends its streams. They replay history on the other members, which can then lag
  too. In the 2.5x `disk-stall` run this happened ten times: two members ended with all watches, events were over a minute late, and at least 232,000
  watches were resynchronized after a compaction. Streams never move back by themselves.

## Three, five and seven voters

`--scale 1.5 --keys 1000000 --duration 20s`: 22,500 writes/s and 450,000 watches, at commit `9213f0e`. No write failed.

| Voters | Write p50 | Write p99 | Watch p99 | Cores per member | Cores in all | Leader sends |
|---|---|---|---|---|---|---|
| 3 | 22 | 49, 49, 40 | 59 | 1.7-2.3 | 5.8 | 38 MB/s |
| 5 | 20 | 39, 43, 34 | 45 | 1.3-1.9 | 8.2 | 40 MB/s |
| 7 | 18 | 33, 26, 35 | 35 | 1.1-1.7 | 9.6 | 58 MB/s |

More voters share the clients' work, which at this load outweighs the larger quorum.

## Watches on learners

Five voters and permanent learners (`--max-learners 4`), all on **2-core** machines so that they saturate before the generators do. Clients use
all members. There are 1.5 million watches, 100 on each key. Each cell is one run of 15 s at commit `d13c44d`.

```sh
steadykv-bench load --endpoints $ENDPOINTS --shard-count 6 --shard-index $INDEX --start-at $TIME --baseline-fsync --warmup 3s --duration 15s \
    --keys 15000 --watches 1500000 --agents 1800 --clients 6 --wide-watches 0 --leases 9000 --read-rate 0 --list-rate 0 --value-size 256 --write-rate $RATE
```

| Writes/s | Deliveries/s | Watch p99: no learner | 2 learners | 4 learners | Cores in all: no learner | 2 learners | 4 learners |
|---|---|---|---|---|---|---|---|
| 500 | 48,000 | 63 | 71 | 72 | 2.8 | 3.5 | 4.4 |
| 1,000 | 96,000 | 143 | 128 | 104 | 3.2 | 3.8 | 4.7 |
| 2,000 | 193,000 | 260 | 182 | 139 | 3.4 | 4.1 | 5.1 |

Four learners double the deliveries at a p99 of about 140 ms. The tunnels limit these machines: the busiest is 77 to 94% busy, withheld time included, and steadykv takes at most 0.7 of its cores.

## Sizing the generators

The tunnels cost about as much CPU as a generator does. Six 4-core generators at 3x were 69 to 89% busy, with their own lag at 182 ms and write p99 at 377 ms.
Four of them at the reference load with 4 KB values gave 459 ms, for the same reason. Six 8-core generators had a lag of 9 ms at 3x. Half the reference load
from six 4-core generators gave 28 to 33 ms without a fault, where one 8-core generator had given 37 to 72 ms at an earlier commit.

## The preload concentrated the watches

A bulk preload leaves some followers seconds behind. Watches created right after it went to the others, and stayed: one member held 60% of
them at 2x, and another none. The runs above therefore preload separately. These did not:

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

## One machine

At `e892035`, one machine kept the promise at 3x, with a p99 of 59 ms under `disk-stall` and 78 ms under `loss`. At `ed5f3b9`, another machine did not: 166 and 467 ms.
Its CPUs were probably slower, since the generator needed 10 cores at 2x instead of 8. The two commits were not alternated at this load.

## Open

- Narrow watches now [seek](watch-delivery.md#seeks) instead of scanning. The 2.5x run was not repeated on separate machines.
- The streams that a member ends can all resume on one other member.
- Streams do not return to a member that has recovered.
- How much of the tail remains on a real network.
