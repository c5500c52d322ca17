# The fleet on separate machines

## Problem

On separate machines, 0.2.0 had a write p99 of 191 and 333 ms with 19,000 agents and no fault, and collapsed with 40,000. The targets are:

- Write p99 is under 100 ms (goal 40): healthy, with a stalling leader, with 30% loss on the leader's peer links, with its disk capped, and with one slow member.
- No trigger loses a renewed lease, and p99 is back under 100 ms within 5 s of the trigger's end.

At 727cfd4, before the routing policy was rewritten, 6 of 24 steady windows missed (114-1,114 ms), as did 4 of 36 triggers. This file has those runs at d3be6f2.
They had an MTU of 60,000, so the two series are not directly comparable.

## Result at d6e3b5b

Neither target is met in every run. In the 76 windows, no lease was lost and no answer was wrong.

- **Steady:** 19 of 23 windows have a write p99 of 39-86 ms, and four have 111-211 ms. No write failed.
- **Triggers:** 31 of 36 runs recover within 5 s. Three kills and two loss spikes take 5.9-8.7 s.
- **One slow member:** 9 of 17 rows are under 100 ms. Four have 100-172 ms. Stops of 1 s and a 10 Mbit/s interface miss by far.

## Hardware

Three sets of five members and five generators ran at once. All are virtual machines on shared hosts: 8 virtual CPUs, 32 GiB, and 20,000 descriptors for each process. The network is a
user-space tunnel with an MTU of 9,000, which uses the machines' own CPUs and drops packets from about 80,000 a second.

CPU steal reaches 20-60% on one to three members at a time, and moves between them. **Every window is tainted**, because a generator's steal exceeded 2%.

## What the machines revealed

The simulated faults were one at a time, steady, and cost nothing to react to. Here a second member is nearly always somewhat slow, and a reaction uses the slow member's own
CPU and link. The figures in this section are single runs that were not alternated, and steal differed between them: they show mechanisms, not exact gains.

| Observation | Cause | Change | Afterwards |
|---|---|---|---|
| A leader with 30 ms of delay drained, and p99 by second was 1,704, 778, 365 ms | A drained TLS connection costs about 20 received packets. At 100,000 GOAWAYs a second, the tunnel dropped 30,000 packets. | 10,000 a second, unless the fault is severe; no closing alert to a client that has left | 139, 180, 60 ms |
| Drains for steal raised p99 from 0.1 to 2-3 s, for 3-6 s | One long pause could count as severe. With two endpoints, a second drain also leaves a tenth of the agents on two drained members. | Severity must last, and a second drain needs it | The worst second of any steady window without a capped disk was 565 ms |
| 5,857 writes failed in a rolling restart with two endpoints | A drained member held agents whose other member stopped. They share five addresses, and the trials took 3-11 s to notice. | The drain records each certificate's only alternative | 111 failed for one restart. The readmission still takes 5 s. |
| Three times the load caused three handoffs in 4 s | Delay, loss and slow clients were separate kinds of fault | They share a hold-down in a surge | One or two |
| A leader drained 2-5 s after an overload | The budget deferred the drain, and its sums outlasted the symptom | A deferred drain ends with its symptom | It still occurs while the symptom lasts |
| A delayed leader drained but led for 5 s, and 14,262 writes were refused | A handoff for steal had started the hold-down | A drained leader does not wait. That kept leases from expiring under pauses that follow the leadership, which dd580f5 exempts. | Only simulated |
| The preload caused a handoff and a drain | Probably the gaps in its queue counted as spare capacity | They do not once a queue fills 30% of the time | **Not solved:** later preloads did too, some for probe loss just after their end |
| An import took 228 s | Its pacer stayed at the minimum of 2 MiB/s | Four consecutive long round trips make a queue | **Not solved:** 282 s with 47% steal. Beside a catch-up on a capped link, p99 rose from 8.5-9.8 to 9.3-10.8 ms (three alternated runs). |
| With one member stopped for 1 s of every 3 s, a leader with 39% steal stayed, and 9,082 writes were refused | Each return of that member renewed the leader's allowance for a catch-up | The allowance covers at most half of the time (5809a17) | Only simulated; the tables below precede it |

### A 10 Mbit/s interface

With 19,000 agents, writes fail for 14-15 s, until the clients' keepalive closes the connections. The member receives a few thousand packets a second instead of 20,000.
The GOAWAY of a busy connection probably waits behind data whose acknowledgements are dropped. Before 053cb45, four runs on a follower failed 9,752 writes by timeout at 100,000 GOAWAYs a second,
9,325 and 8,633 at 25,000, and 8,348 at 4,000. **They lost 2, 22, 19 and 21 leases.** The two runs below lost none.

### Watches that end as compacted

clientv3 resumes a watch after the last revision that it received. If the watch has been idle since before the last compaction, a killed member leaves it with a compacted revision.
The benchmark compacts every minute. With one member and one idle watch:

| Stop | steadykv | etcd 3.7.4 | Either, with `WithProgressNotify` |
|---|---|---|---|
| SIGKILL | Compacted | Compacted | Resumes |
| SIGTERM | Resumes | Compacted | Resumes |

`--watch-progress-notify-interval` must be shorter than the retention. Unrequested progress would reach every application as empty responses, so it was not built.

## Method

Every series ran d6e3b5b on a new cluster, with the baseline fsync and 15,000 writes/s. Server flags were the defaults, with pprof and a metrics URL.

```sh
steadykv-bench fleet-authority ca
# On each member I:
steadykv-bench fleet-member --authority ca --index $I --client-address $HOST:2379 --peer-addresses $PEERS --echo-address :2382 --pid-file server.pid
# On each generator J, with the flags of a series. SHAPE is 19000x5 or 40000x2.
steadykv-bench fleet --authority ca --endpoints $ENDPOINTS --echo-addresses $ECHO_ADDRESSES --coordinator $FIRST_GENERATOR:2390 \
    --shard-count 5 --shard-index $J --shape $SHAPE --keys $KEYS --json result.json
```

An external fault uses `--windows external --external-duration 2s --start-at $T --run-interval $INTERVAL`. MoveLeader gives the victim its role 3-8 s earlier.

| Series | Keys | Window | Flags or external fault |
|---|---|---|---|
| Steady | 2 million | 60 s | `--windows none,disk-stall,loss --runs 3` |
| Capped disk | 1 million | 60 s | The host limits the leader's disk to 10 operations/s |
| Triggers | 1 million | 12 s after the trigger | `--windows connect,leader-change,overload --runs 3 --duration 12s` |
| Kill, loss spike | 1 million | 16 s | SIGKILL with an immediate restart; every machine drops 20% of what it sends for 2 s |
| Rolling restart | 1 million | 75-80 s | SIGTERM to each member as soon as the previous one passes `/readyz` |
| Slow member | 500,000 | 60 s | The host delays, drops or caps the member's traffic, or caps its disk; SIGSTOP |

The tables have every run. Latencies are in ms, and "fail" is a p99 with over 1% of the writes failed. Steal is the window's mean from `/proc/stat`, in percent,
for each member and for the worst generator. A slow second has a write p99 of 100 ms or more. The TCP echo includes the faulty member. Leader changes and drains come from the logs.

## Steady windows

| Shape | Window | Write p50 | Write p99 | Worst second | Slow seconds | Failed writes | Leader changes | Drains | Watch p99 | Echo p99 | Members' steal | Generator steal | Schedule lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19000x5 | healthy | 16 | 51 | 160 | 2 | 0 | 0 | 0 | 52 | 39 | 4 3 3 23 9 | 41 | 5 |
| 19000x5 | healthy | 19 | 86 | 451 | 6 | 0 | 0 | 1 | 82 | 40 | 13 2 3 48 6 | 31 | 5 |
| 19000x5 | healthy | 19 | 77 | 205 | 6 | 0 | 0 | 1 | 73 | 27 | 3 24 1 47 4 | 34 | 7 |
| 19000x5 | disk stalls | 17 | 41 | 92 | 0 | 0 | 1 | 0 | 41 | 31 | 6 3 3 14 18 | 37 | 4 |
| 19000x5 | disk stalls | 21 | 73 | 143 | 5 | 0 | 1 | 0 | 61 | 23 | 7 12 3 44 11 | 39 | 7 |
| 19000x5 | disk stalls | 19 | 63 | 152 | 4 | 0 | 1 | 0 | 50 | 22 | 5 11 2 45 4 | 29 | 3 |
| 19000x5 | 30% loss | 20 | 68 | 145 | 3 | 0 | 1 | 0 | 61 | 37 | 5 8 2 42 10 | 38 | 5 |
| 19000x5 | 30% loss | 20 | 79 | 209 | 11 | 0 | 1 | 1 | 78 | 22 | 4 3 4 34 11 | 37 | 6 |
| 19000x5 | 30% loss | 19 | 62 | 188 | 3 | 0 | 1 | 0 | 46 | 20 | 2 7 3 45 4 | 26 | 3 |
| 19000x5 | capped disk | 25 | 164 | 328 | 11 | 0 | 1 | 0 | 182 | 17 | 30 5 1 15 21 | 11 | 2 |
| 19000x5 | capped disk | 16 | 51 | 98 | 0 | 0 | 1 | 0 | 48 | 9 | 10 11 1 12 5 | 23 | 3 |
| 19000x5 | capped disk | 16 | 40 | 1,008 | 3 | 0 | 1 | 0 | 39 | 22 | 15 8 1 12 5 | 23 | 3 |
| 40000x2 | healthy | 16 | 46 | 104 | 2 | 0 | 0 | 0 | 46 | 11 | 5 7 8 23 8 | 44 | 4 |
| 40000x2 | healthy | 17 | 62 | 336 | 6 | 0 | 0 | 1 | 83 | 27 | 6 8 16 18 17 | 11 | 2 |
| 40000x2 | healthy | 16 | 39 | 170 | 3 | 0 | 0 | 0 | 45 | 17 | 3 3 7 12 10 | 16 | 2 |
| 40000x2 | disk stalls | 17 | 77 | 256 | 10 | 0 | 1 | 1 | 197 | 48 | 7 2 7 19 19 | 34 | 7 |
| 40000x2 | disk stalls | 23 | 111 | 231 | 6 | 0 | 3 | 0 | 176 | 64 | 3 18 18 18 20 | 25 | 5 |
| 40000x2 | disk stalls | 17 | 211 | 565 | 7 | 0 | 2 | 1 | 295 | 44 | 5 3 28 14 19 | 16 | 2 |
| 40000x2 | 30% loss | 23 | 76 | 414 | 9 | 0 | 1 | 0 | 123 | 22 | 8 8 28 16 15 | 31 | 3 |
| 40000x2 | 30% loss | 22 | 55 | 166 | 4 | 0 | 1 | 0 | 58 | 12 | 7 3 10 8 15 | 16 | 2 |
| 40000x2 | 30% loss | 21 | 49 | 483 | 4 | 0 | 1 | 0 | 54 | 10 | 2 4 9 14 12 | 14 | 2 |
| 40000x2 | capped disk | 23 | 112 | 729 | 10 | 0 | 1 | 0 | 344 | 15 | 26 5 10 16 3 | 8 | 1 |
| 40000x2 | capped disk | 19 | 72 | 287 | 7 | 0 | 1 | 0 | 74 | 16 | 7 16 5 27 4 | 27 | 3 |

The third capped window of `40000x2` is missing: its series was stopped while it waited for the member's import, before it had merged the results.

## Triggers

Recovery lasts from the trigger's end until the first three consecutive seconds that are not slow. Slow seconds after that are counted separately. The
benchmark's own `Recovery` is stricter: it ends at the window's last slow second.

| Shape | Window | Length, s | Recovery, s | Later slow seconds | Write p99 | Failed writes | Hung watch streams | Leader changes | Drains | Echo p99 | Members' steal | Generator steal | Schedule lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19000x5 | connect | 13.6 | 2.4 | 2 | fail | 17,312 | 2,586 | 0 | 1 | 156 | 39 5 0 47 2 | 34 | 2,195 |
| 19000x5 | connect | 12.6 | 0.4 | 1 | fail | 16,185 | 2,468 | 0 | 0 | 36 | 36 11 1 32 1 | 4 | 1,212 |
| 19000x5 | connect | 10.4 | 0.0 | 0 | fail | 4,760 | 687 | 0 | 0 | 29 | 11 6 4 22 1 | 12 | 1,589 |
| 19000x5 | connect | 10.4 | 2.6 | 2 | fail | 13,618 | 469 | 2 | 1 | 39 | 11 11 13 26 3 | 22 | 1,688 |
| 19000x5 | leader-change | 0.3 | 0.0 | 3 | 418 | 0 | 0 | 2 | 0 | 51 | 14 4 15 14 17 | 33 | 5 |
| 19000x5 | leader-change | 0.4 | 0.0 | 3 | 203 | 0 | 0 | 1 | 1 | 240 | 36 11 9 8 1 | 21 | 58 |
| 19000x5 | leader-change | 0.3 | 0.0 | 0 | 51 | 0 | 0 | 1 | 0 | 17 | 23 1 4 19 3 | 24 | 2 |
| 19000x5 | overload | 5.0 | 2.0 | 0 | fail | 94,728 | 0 | 1 | 0 | 68 | 13 5 12 36 1 | 10 | 4 |
| 19000x5 | overload | 5.0 | 5.0 | 0 | fail | 125,597 | 4 | 1 | 0 | 68 | 42 8 13 30 3 | 10 | 3 |
| 19000x5 | overload | 5.0 | 1.0 | 0 | fail | 65,382 | 0 | 1 | 0 | 38 | 13 2 26 5 5 | 10 | 5 |
| 19000x5 | kill, leader | 0.1 | 7.9 | 0 | 655 | 1,708 | 1 | 1 | 1 | 1,868 | 45 3 3 25 7 | 37 | 27 |
| 19000x5 | kill, follower | 0.1 | 6.9 | 0 | 508 | 1,654 | 3 | 0 | 1 | 557 | 40 25 2 20 3 | 17 | 5 |
| 19000x5 | kill, leader | 0.1 | 2.9 | 2 | 233 | 1,978 | 0 | 1 | 0 | 504 | 15 27 1 6 8 | 49 | 16 |
| 19000x5 | loss spike | 2.3 | 7.7 | 1 | 549 | 19 | 1 | 0 | 0 | 438 | 21 21 7 40 5 | 42 | 7 |
| 19000x5 | loss spike | 2.3 | 0.7 | 1 | 549 | 8 | 0 | 0 | 0 | 549 | 15 3 1 7 14 | 23 | 2 |
| 19000x5 | loss spike | 2.3 | 2.7 | 5 | 483 | 1 | 0 | 0 | 0 | 786 | 16 33 2 39 2 | 27 | 4 |
| 19000x5 | rolling restart | 69.7 | 0.0 | 0 | 430 | 0 | 0 | 2 | 2 | 76 | 25 16 6 13 4 | 42 | 190 |
| 19000x5 | rolling restart | 70.8 | 0.0 | 0 | 54 | 0 | 0 | 1 | 0 | 22 | 9 9 4 15 3 | 15 | 4 |
| 19000x5 | rolling restart | 64.6 | 0.0 | 1 | 96 | 0 | 0 | 2 | 0 | 28 | 6 3 10 25 5 | 25 | 18 |
| 40000x2 | connect | 9.8 | 0.2 | 0 | fail | 10,154 | 114 | 1 | 0 | 85 | 15 2 11 3 3 | 16 | 4,162 |
| 40000x2 | connect | 10.8 | 0.0 | 0 | fail | 6,712 | 1,593 | 1 | 0 | 35 | 0 11 2 17 5 | 23 | 2,048 |
| 40000x2 | connect | 12.6 | 0.0 | 0 | fail | 10,930 | 8,303 | 0 | 1 | 42 | 2 2 6 23 28 | 18 | 2,327 |
| 40000x2 | leader-change | 0.4 | 0.0 | 0 | 46 | 0 | 0 | 1 | 0 | 12 | 0 19 26 11 10 | 17 | 1 |
| 40000x2 | leader-change | 0.4 | 0.0 | 1 | 54 | 0 | 0 | 1 | 0 | 7 | 3 1 9 1 5 | 31 | 2 |
| 40000x2 | leader-change | 0.3 | 0.0 | 1 | 45 | 0 | 0 | 1 | 0 | 10 | 4 4 3 8 22 | 44 | 4 |
| 40000x2 | overload | 5.0 | 5.0 | 0 | fail | 76,975 | 0 | 1 | 0 | 39 | 1 21 10 21 3 | 14 | 3 |
| 40000x2 | overload | 5.0 | 3.0 | 0 | fail | 25,613 | 2 | 1 | 0 | 36 | 1 2 19 8 13 | 17 | 3 |
| 40000x2 | overload | 5.0 | 2.0 | 0 | fail | 78,813 | 0 | 2 | 1 | 111 | 4 2 6 2 3 | 12 | 3 |
| 40000x2 | kill, leader | 0.1 | 5.9 | 0 | 3,539 | 1,869 | 32 | 1 | 0 | 76 | 8 2 25 23 20 | 30 | 28 |
| 40000x2 | kill, follower | 0.1 | 0.9 | 0 | 94 | 1,391 | 0 | 0 | 0 | 63 | 0 4 9 10 2 | 29 | 8 |
| 40000x2 | kill, leader | 0.1 | 1.9 | 1 | 279 | 1,839 | 0 | 1 | 0 | 38 | 1 1 10 15 11 | 31 | 6 |
| 40000x2 | loss spike | 2.3 | 0.7 | 1 | 455 | 0 | 0 | 0 | 0 | 860 | 12 0 5 7 15 | 36 | 4 |
| 40000x2 | loss spike | 2.3 | 1.7 | 0 | 266 | 0 | 0 | 0 | 0 | 373 | 1 0 34 2 10 | 34 | 4 |
| 40000x2 | loss spike | 2.3 | 8.7 | 0 | 455 | 0 | 0 | 0 | 1 | 1,622 | 26 3 6 27 4 | 28 | 3 |
| 40000x2 | rolling restart | 62.2 | 0.0 | 0 | 111 | 1,269 | 367 | 1 | 0 | 19 | 2 27 13 8 10 | 13 | 4 |
| 40000x2 | rolling restart | 73.1 | 0.0* | 0 | 96 | 0 | 0 | 2 | 1 | 37 | 11 12 11 29 5 | 16 | 4 |

- **Connect.** Writes fail by their 5 s deadline. The generators are 2-4 s late then, and new connections wait for a descriptor, because the old and the new ones exceed the limit together.
  The two causes were not separated. The first `19000x5` series ended after its first window, because a member's import took 282 s. The others ran on another set of machines.
- **Overload.** The leader's tunnel drops packets, and nearly all failures are refusals (`too many requests`).
- **Kill, loss spike.** Four of the five late recoveries coincide with another member's drain. Up to 10,329 watches ended as compacted.
  Once, between windows, 82 ms of silence caused an election without an injected fault.
- **Rolling restart.** `40000x2` has two runs, because two other restarts began before their fleet was ready. Recovery marked * had under three seconds left in its window, none slow.

## One slow member

19,000 agents, one run each. In the rows marked †, the fault began 12 s into the window. The kernel refused to page out the executable, because it is locked.

| Window | Write p50 | Write p99 | Worst second | Slow seconds | Failed writes | Hung watch streams | Leader changes | Drains | Watch p99 | Echo p99 | Members' steal | Generator steal | Schedule lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20 ms on what it sends, leader † | 18 | 59 | 168 | 3 | 0 | 0 | 1 | 1 | 57 | 29 | 15 8 22 4 8 | 15 | 2 |
| 40 ms on what it sends, leader † | 19 | 64 | 152 | 1 | 0 | 0 | 1 | 1 | 65 | 54 | 16 14 24 15 2 | 19 | 3 |
| 40 ms on what it sends, follower † | 20 | 84 | 520 | 6 | 0 | 0 | 0 | 1 | 106 | 56 | 14 4 17 6 6 | 19 | 3 |
| 200 ms on all traffic, leader † | 19 | 83 | 2,294 | 4 | 0 | 0 | 1 | 1 | 463 | 229 | 22 2 19 8 6 | 19 | 3 |
| 200 ms on all traffic, follower † | 22 | 61 | 1,458 | 3 | 0 | 0 | 0 | 1 | 85 | 260 | 18 3 18 14 8 | 23 | 3 |
| stopped 1 s of 3 s, leader | 133 | fail | fail | 48 | 9,082 | 0 | 1 | 1 | 2,294 | 58 | 39 1 4 14 9 | 25 | 6 |
| stopped 1 s of 3 s, follower | 33 | 623 | 1,040 | 38 | 20 | 0 | 0 | 1 | 885 | 37 | 29 2 17 18 7 | 19 | 3 |
| stopped 150 of 200 ms, leader | 23 | 98 | 1,049 | 5 | 0 | 0 | 1 | 1 | 236 | 24 | 22 0 16 10 13 | 31 | 5 |
| stopped 150 of 200 ms, follower | 21 | 95 | 1,622 | 9 | 0 | 0 | 0 | 1 | 246 | 20 | 23 4 10 16 8 | 20 | 3 |
| 30% loss on all links, leader | 22 | 137 | 1,065 | 10 | 1 | 26 | 1 | 1 | 307 | 2,851 | 17 5 7 24 4 | 33 | 3 |
| 30% loss on all links, follower | 21 | 133 | 950 | 6 | 25 | 5 | 1 | 1 | 147 | 2,163 | 19 9 4 8 15 | 28 | 3 |
| 100 Mbit/s, leader | 20 | 172 | fail | 5 | 273 | 0 | 2 | 1 | 248 | 967 | 10 2 9 13 7 | 41 | 6 |
| 100 Mbit/s, follower | 21 | 57 | 1,655 | 3 | 72 | 0 | 0 | 1 | 60 | 147 | 10 2 18 10 2 | 29 | 5 |
| 20 IOPS, page-out, leader | 17 | 46 | 105 | 1 | 0 | 0 | 1 | 0 | 48 | 11 | 9 3 18 1 3 | 13 | 2 |
| 20 IOPS, page-out, follower | 25 | 100 | 410 | 6 | 0 | 0 | 1 | 1 | 112 | 16 | 14 5 13 5 22 | 38 | 4 |
| 10 Mbit/s, leader | 25 | 4,915 | fail | 21 | 8,921 | 1,487 | 1 | 1 | 7,733 | 47 | 10 10 11 1 15 | 44 | 9 |
| 10 Mbit/s, follower | 23 | fail | fail | 19 | 12,537 | 759 | 0 | 1 | 2,589 | 51 | 17 1 21 20 5 | 34 | 5 |

## An abandoned series

These windows ran 68b95a2, before the second and the eighth change above. The series was stopped for them.

| Shape | Window | Write p50 | Write p99 | Worst second | Slow seconds | Failed writes | Leader changes | Drains | Watch p99 | Echo p99 | Members' steal | Generator steal | Schedule lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19000x5 | healthy | 23 | 98 | 1,950 | 7 | 0 | 0 | 1 | 672 | 696 | 4 25 2 37 12 | 29 | 6 |
| 19000x5 | disk stalls | 23 | 95 | 254 | 9 | 0 | 1 | 0 | 91 | 27 | 8 15 3 30 13 | 27 | 7 |
| 19000x5 | 30% loss | 18 | 81 | 414 | 8 | 0 | 1 | 1 | 344 | 28 | 3 12 1 6 16 | 32 | 5 |
| 19000x5 | healthy | 20 | 61 | 166 | 2 | 0 | 0 | 0 | 56 | 18 | 4 11 13 31 8 | 30 | 5 |
| 19000x5 | stopped 1 s of 3 s, leader | 21 | 98 | 1,081 | 8 | 0 | 1 | 2 | 238 | 34 | 39 1 7 11 5 | 18 | 3 |
| 19000x5 | stopped 1 s of 3 s, follower | 20 | 90 | 1,114 | 5 | 0 | 0 | 1 | 79 | 28 | 31 4 16 6 8 | 12 | 3 |
| 19000x5 | stopped 150 of 200 ms, leader | 20 | 65 | 590 | 4 | 0 | 1 | 1 | 56 | 20 | 29 1 13 7 6 | 15 | 3 |
| 19000x5 | stopped 150 of 200 ms, follower | 21 | 52 | 565 | 5 | 0 | 0 | 1 | 59 | 19 | 18 6 11 7 12 | 17 | 3 |
| 40000x2 | healthy | 18 | 215 | 3,047 | 13 | 20 | 1 | 2 | 1,180 | 65 | 6 12 13 16 27 | 16 | 2 |
| 40000x2 | disk stalls | 17 | 129 | 2,818 | 11 | 15 | 1 | 1 | 401 | 40 | 2 3 7 22 19 | 16 | 3 |
| 40000x2 | 30% loss | 16 | 53 | 406 | 4 | 0 | 1 | 0 | 54 | 14 | 2 7 12 15 4 | 20 | 2 |
| 40000x2 | healthy | 14 | 54 | 223 | 3 | 0 | 0 | 0 | 63 | 12 | 4 11 4 14 5 | 17 | 2 |
| 40000x2 | disk stalls | 23 | 207 | 524 | 14 | 0 | 2 | 1 | 455 | 59 | 2 4 35 19 12 | 21 | 5 |

## Wrong guesses

- **A probe can select good machines.** Eight busy loops had 0-4% steal on every machine, and 0% on the one that then had the most in its cluster.
- **Idle polling removes the steal's effect.** With `guest_halt_poll_ns` at 20 ms, steal became an even 7%, but the echo's p99 in quiet seconds
  rose from about 9 to 18 ms, and write p50 from 15 and 18 to 19 and 28 ms. It was reverted.
- **Steal shows as late timers.** A follower with 40% steal had 1-30 ms of slow time. Steal shows as link delay and lag, because it slows the tunnel.
- **Slower GOAWAYs get through a capped interface.** See above.
