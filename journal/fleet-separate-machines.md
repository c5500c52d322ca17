# The fleet on separate machines

## Problem

On separate machines, 0.2.0 had a write p99 of 191 and 333 ms with 19,000 agents and no fault, and a third run collapsed. With 40,000 agents it
failed 17-33% of the writes, lost 3,490 leases and did not recover. (An earlier generator measured that.) There were two targets:

- Write p99 is under 100 ms (goal 40): healthy, with a stalling leader, with 30% loss on the leader's peer links, and with its disk capped.
- No trigger loses a renewed lease, and p99 is back under 100 ms within 5 s of the trigger's end.

## Result

Neither target is met in every run. In the 60 windows, no lease was lost and no answer was wrong.

- **Steady:** 18 of 24 windows have a write p99 under 100 ms (41-90), and six do not (114-1,114). None reaches 40 ms. Two windows failed 818 and 2,361 writes.
- **Triggers:** 32 of 36 runs recover within 5 s. Three kills of the leader take 5.3 s, and one overload takes 6 s. Most runs have slow seconds later.
- With two endpoints for each agent, latency rose to seconds twice during the triggers, for 12 and 25 s.

## Hardware

Each shape had its own five members and five generators, and the two shapes ran at the same time. All are virtual machines on shared hosts: 8 AMD EPYC
virtual CPUs, 32 GiB, Linux 7.3, 20,000 descriptors for each process, and a disk that syncs in under 1 ms before the baseline delay. The network is a
user-space tunnel with an MTU of 60,000, which uses the machines' own CPUs and drops packets when its queue is full.

CPU steal reaches 20-60% on one to three members at a time, and moves between them. Machines were selected only for the additional runs.
**The benchmark marks every window as tainted**, because a generator's steal exceeded 2%.

## Method

Every series ran commit 727cfd4 with default server flags, the baseline fsync, 2 million keys and 15,000 writes/s, on a new cluster.

```sh
steadykv-bench fleet-authority ca
# On each member I:
steadykv-bench fleet-member --authority ca --index $I --client-address $HOST:2379 --peer-addresses $PEERS --echo-address :2382 --pid-file server.pid
# On each generator J, with the flags of a series. SHAPE is 19000x5 or 40000x2.
steadykv-bench fleet --authority ca --endpoints $ENDPOINTS --echo-addresses $ECHO_ADDRESSES --coordinator $FIRST_GENERATOR:2390 \
    --shard-count 5 --shard-index $J --shape $SHAPE --json result.json
```

| Series | Flags | External fault at each window's start |
|---|---|---|
| Steady | `--windows none,disk-stall,loss --runs 3` | None. The server injects the stalls and the loss itself. |
| Capped disk | `--windows external --runs 3 --duration 58s --external-duration 2s --start-at $T --run-interval 90s` | The host limits the leader's disk to 10 operations/s for the whole window. MoveLeader selects that leader 8 s earlier. |
| Triggers | `--windows connect,leader-change,overload --runs 3 --duration 20s` | None |
| Kill, loss spike | `--windows external --runs 6 --duration 20s --external-duration 2s --start-at $T --run-interval 45s` | In turn: SIGKILL with an immediate restart (the leader in runs 1 and 3, a follower in run 2), and every machine drops 20% of what it sends for 2 s. |
| Rolling restart | `--windows external --runs 3 --duration 20s --external-duration 105s --start-at $T --run-interval 155s` | SIGTERM to each member as soon as the previous one passes `/readyz` |

The tables have every run. Latencies are in ms, and "fail" is a p99 with over 1% of the writes failed. Steal is the window's mean from `/proc/stat`, in percent,
for each member and for the worst generator. A slow second has a write p99 of 100 ms or more.

## Steady windows

| Shape | Window, run | Write p50 | Write p99 | Worst second | Failed writes | Leader changes | Stream restarts | Echo p99 | Members' steal | Generator steal | Schedule lag p99 | Slow seconds | Watch p99 | Common key max |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19000x5 | healthy 1 | 22 | 508 | 1,786 | 0 | 2 | 28,171 | 20 | 5 15 29 10 11 | 24 | 2.1 | 11 | 705 | 410 |
| 19000x5 | healthy 2 | 19 | 114 | 418 | 0 | 1 | 6,947 | 23 | 1 25 2 30 22 | 38 | 4.5 | 6 | 162 | 401 |
| 19000x5 | healthy 3 | 18 | 71 | 598 | 0 | 0 | 2,324 | 18 | 6 8 18 31 11 | 15 | 2.4 | 11 | 63 | 401 |
| 19000x5 | disk-stall 1 | 15 | 48 | 96 | 0 | 1 | 0 | 12 | 1 7 7 9 23 | 15 | 1.6 | 0 | 46 | 381 |
| 19000x5 | disk-stall 2 | 17 | 84 | fail | 818 | 1 | 11,540 | 21 | 2 15 4 30 15 | 33 | 3.2 | 6 | 557 | 381 |
| 19000x5 | disk-stall 3 | 16 | 76 | 430 | 0 | 1 | 0 | 14 | 1 13 11 20 14 | 9 | 1.3 | 5 | 74 | 389 |
| 19000x5 | loss 1 | 17 | 58 | 252 | 0 | 1 | 0 | 9.7 | 1 7 3 8 6 | 26 | 2.9 | 4 | 71 | 381 |
| 19000x5 | loss 2 | 25 | 197 | 762 | 0 | 2 | 8,757 | 17 | 1 9 10 27 21 | 21 | 2.3 | 11 | 467 | 549 |
| 19000x5 | loss 3 | 26 | 65 | 154 | 0 | 1 | 251 | 16 | 11 14 14 19 17 | 15 | 1.7 | 4 | 139 | 434 |
| 19000x5 | capped disk 1 | 18 | 199 | 614 | 0 | 1 | 9,253 | 26 | 2 11 24 6 6 | 21 | 2.1 | 21 | 154 | 381 |
| 19000x5 | capped disk 2 | 17 | 63 | 118 | 0 | 1 | 27,106 | 18 | 4 4 9 27 11 | 9 | 1.3 | 3 | 65 | 410 |
| 19000x5 | capped disk 3 | 20 | 57 | 96 | 0 | 1 | 15,816 | 16 | 4 4 18 21 3 | 35 | 4.2 | 0 | 53 | 360 |
| 40000x2 | healthy 1 | 14 | 41 | 87 | 0 | 0 | 0 | 10.0 | 5 3 11 13 9 | 9 | 1.4 | 0 | 42 | 418 |
| 40000x2 | healthy 2 | 19 | 71 | 205 | 0 | 0 | 10,575 | 22 | 10 7 8 22 12 | 13 | 1.6 | 8 | 217 | 438 |
| 40000x2 | healthy 3 | 19 | 1,114 | fail | 2,361 | 1 | 51,162 | 37 | 3 8 11 28 6 | 25 | 2.0 | 15 | 1,212 | 426 |
| 40000x2 | disk-stall 1 | 19 | 256 | 844 | 0 | 2 | 18,380 | 13 | 9 3 10 13 16 | 13 | 1.5 | 8 | 463 | 672 |
| 40000x2 | disk-stall 2 | 18 | 45 | 120 | 0 | 1 | 0 | 12 | 6 5 5 24 17 | 25 | 2.1 | 2 | 45 | 426 |
| 40000x2 | disk-stall 3 | 20 | 85 | 1,098 | 0 | 1 | 0 | 30 | 4 4 4 47 9 | 12 | 1.5 | 12 | 65 | 426 |
| 40000x2 | loss 1 | 19 | 59 | 215 | 0 | 1 | 3,994 | 12 | 11 5 7 7 7 | 7 | 1.3 | 6 | 78 | 426 |
| 40000x2 | loss 2 | 22 | 64 | 193 | 0 | 1 | 0 | 12 | 3 2 7 14 11 | 20 | 2.1 | 5 | 85 | 430 |
| 40000x2 | loss 3 | 22 | 80 | 549 | 0 | 1 | 12,118 | 15 | 13 10 3 22 7 | 11 | 1.4 | 10 | 299 | 770 |
| 40000x2 | capped disk 1 | 17 | 74 | 680 | 0 | 1 | 73,409 | 10.0 | 4 6 4 16 8 | 9 | 1.3 | 3 | 100 | 975 |
| 40000x2 | capped disk 2 | 21 | 90 | 227 | 0 | 1 | 23,894 | 14 | 1 5 5 8 27 | 11 | 1.4 | 13 | 83 | 446 |
| 40000x2 | capped disk 3 | 21 | 77 | 244 | 0 | 1 | 28,361 | 16 | 9 12 9 9 13 | 15 | 1.8 | 6 | 76 | 442 |

Each of the five misses without a capped disk has a leadership handoff for `send_backlog` that no injected fault explains. In the three that were examined, the leader had 30-55% steal, and
stayed for two to seven slow seconds. The failed writes are refusals (`too many requests`). Over the 1,080 seconds of that series:

| Steal of the worst member | Seconds | Median write p99 | Slow seconds |
|---|---|---|---|
| Under 15% | 150 | 32 | 4% |
| 15-30% | 432 | 39 | 5% |
| 30-45% | 339 | 50 | 14% |
| 45% or more | 159 | 76 | 29% |

Steal therefore goes with most slow seconds, but not with all.

A leader with a capped disk handed off after 0.5 s of a pending sync, forwarded its clients' requests from 12-14 s, and needed a state import from about 37 s. After the cap was removed, it had its complete
history in 22-99 s under load. The benchmark waits for that, so the first series missed its start times and ended after two runs of `19000x5` and one of `40000x2`. Its remaining caps fell outside any
window. It verified no keys at its end, and neither did the last `40000x2` cluster, which was stopped early. The missing runs were measured on new clusters with `--run-interval 170s`.

### Additional runs on selected machines

Three more healthy windows of `40000x2` ran alone, on the ten of the twenty machines that had had the least steal. They replace no run above, and lost no lease.
The selection did not reduce the steal: the machine with the least, 3%, now had 32-44%.

| Run | Write p50 | Write p99 | Worst second | Failed writes | Leader changes | Stream restarts | Echo p99 | Members' steal | Generator steal | Schedule lag p99 | Slow seconds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 15 | 49 | 108 | 0 | 0 | 0 | 18 | 35 3 15 6 6 | 6 | 1.3 | 2 |
| 2 | 20 | 74 | 221 | 0 | 0 | 0 | 25 | 32 4 40 18 6 | 17 | 1.8 | 7 |
| 3 | 19 | 71 | 623 | 0 | 0 | 38,035 | 22 | 44 2 23 11 2 | 9 | 1.8 | 9 |

## Triggers

Recovery lasts from the trigger's end until the first three consecutive seconds that are not slow. Slow seconds after that are counted separately. The
benchmark's own `Recovery` is stricter: it ends at the window's last slow second. A kill ends with the signal, 0.7 s into its window, and a rolling restart when the last member is ready.

| Shape | Trigger, run | Length, s | Recovery, s | Later slow seconds (worst) | Write p99 | Worst second | Failed writes | Leader changes | Stream restarts | Echo p99 | Members' steal | Generator steal | Schedule lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 19000x5 | connect 1 | 7.1 | 0.0 | 0 | 3,867 | fail | 733 | 0 | 0 | 80 | 1 4 1 14 7 | 20 | 1,638 |
| 19000x5 | connect 2 | 7.3 | 0.0 | 0 | 3,998 | fail | 969 | 0 | 0 | 84 | 12 1 8 17 5 | 6 | 1,212 |
| 19000x5 | connect 3 | 6.5 | 0.0 | 0 | 4,325 | fail | 1,380 | 0 | 0 | 114 | 9 1 6 24 28 | 14 | 1,655 |
| 19000x5 | leader-change 1 | 0.3 | 0.0 | 3 (122) | 77 | 122 | 0 | 1 | 0 | 16 | 2 1 10 31 17 | 9 | 1.6 |
| 19000x5 | leader-change 2 | 0.3 | 0.0 | 0 | 32 | 42 | 0 | 1 | 0 | 11 | 17 1 2 14 4 | 20 | 1.6 |
| 19000x5 | leader-change 3 | 0.3 | 0.0 | 2 (207) | 69 | 207 | 0 | 1 | 5,637 | 13 | 9 5 9 24 9 | 16 | 1.6 |
| 19000x5 | overload 1 | 5.0 | 1.0 | 0 | fail | fail | 37,584 | 2 | 0 | 24 | 7 0 2 8 20 | 13 | 3.8 |
| 19000x5 | overload 2 | 5.0 | 0.0 | 0 | 73 | 215 | 0 | 0 | 3,026 | 31 | 3 3 2 45 0 | 29 | 4.4 |
| 19000x5 | overload 3 | 5.0 | 0.0 | 0 | fail | fail | 16,026 | 1 | 0 | 17 | 19 0 6 4 7 | 22 | 3.5 |
| 19000x5 | kill 1 | 0.7 | 2.3 | 1 (105) | 256 | fail | 2,048 | 1 | 7,499 | 631 | 1 1 1 14 8 | 32 | 4.9 |
| 19000x5 | kill 2 | 0.7 | 1.3 | 6 (827) | 236 | fail | 1,567 | 0 | 8,996 | 26 | 7 1 5 15 23 | 40 | 7.1 |
| 19000x5 | kill 3 | 0.7 | 5.3 | 1 (112) | 217 | fail | 1,963 | 1 | 4,359 | 172 | 3 1 16 19 8 | 8 | 1.5 |
| 19000x5 | loss spike 1 | 2.3 | 0.7 | 1 (103) | 446 | 1,163 | 0 | 0 | 0 | 754 | 1 1 2 2 16 | 17 | 1.8 |
| 19000x5 | loss spike 2 | 2.3 | 0.7 | 2 (158) | 369 | 1,376 | 0 | 0 | 0 | 541 | 5 5 34 7 13 | 37 | 4.7 |
| 19000x5 | loss spike 3 | 2.3 | 0.7 | 1 (199) | 381 | 1,311 | 0 | 0 | 0 | 573 | 4 21 21 8 15 | 26 | 2.7 |
| 19000x5 | rolling restart 1 | 64.6 | 0.0 | 0 | 45 | 248 | 0 | 1 | 75,409 | 25 | 3 2 6 14 9 | 14 | 3.1 |
| 19000x5 | rolling restart 2 | 63.4 | 0.0 | 3 (141) | 89 | 319 | 0 | 2 | 76,743 | 21 | 8 7 7 7 7 | 7 | 7.4 |
| 19000x5 | rolling restart 3 | 67.9 | 0.0 | 1 (116) | 69 | 274 | 0 | 2 | 75,530 | 20 | 1 3 5 30 6 | 34 | 7.4 |
| 40000x2 | connect 1 | 11.2 | 0.0 | 0 | fail | fail | 11,568 | 0 | 0 | 33 | 9 4 7 17 5 | 27 | 2,589 |
| 40000x2 | connect 2 | 10.5 | 0.0 | 0 | fail | fail | 9,483 | 0 | 4,300 | 24 | 16 1 1 21 9 | 10 | 1,917 |
| 40000x2 | connect 3 | 10.8 | 2.2 | 14 (fail) | fail | fail | 9,781 | 0 | 57,017 | 52 | 29 2 4 36 3 | 6 | 1,769 |
| 40000x2 | leader-change 1 | 0.3 | 0.0 | 2 (186) | 44 | 186 | 0 | 1 | 0 | 9.7 | 4 6 2 15 15 | 14 | 1.4 |
| 40000x2 | leader-change 2 | 0.3 | 0.0 | 2 (139) | 83 | 139 | 0 | 0 | 0 | 20 | 20 6 11 7 14 | 6 | 1.2 |
| 40000x2 | leader-change 3 | 0.3 | 0.7 | 3 (778) | 332 | 778 | 0 | 2 | 6,346 | 17 | 6 2 5 37 4 | 16 | 1.5 |
| 40000x2 | overload 1 | 5.0 | 2.0 | 2 (166) | fail | fail | 76,011 | 1 | 0 | 32 | 15 3 4 6 16 | 21 | 2.5 |
| 40000x2 | overload 2 | 5.0 | 6.0 | 0 | fail | fail | 104,392 | 2 | 2,745 | 43 | 8 8 6 28 14 | 15 | 2.3 |
| 40000x2 | overload 3 | 5.0 | 1.0 | 2 (541) | fail | fail | 54,532 | 1 | 11,121 | 48 | 11 1 2 38 10 | 12 | 2.4 |
| 40000x2 | kill 1 | 0.7 | 5.3 | 3 (213) | 623 | fail | 1,924 | 1 | 20,556 | 46 | 25 4 1 20 1 | 12 | 2.0 |
| 40000x2 | kill 2 | 0.7 | 2.3 | 5 (344) | 119 | fail | 1,948 | 0 | 1 | 44 | 1 4 2 11 40 | 31 | 2.3 |
| 40000x2 | kill 3 | 0.7 | 5.3 | 0 | 283 | fail | 2,080 | 1 | 24,042 | 28 | 14 3 7 3 11 | 23 | 4.5 |
| 40000x2 | loss spike 1 | 2.3 | 3.7 | 1 (174) | 332 | 1,008 | 0 | 0 | 0 | 541 | 5 9 3 19 1 | 23 | 2.6 |
| 40000x2 | loss spike 2 | 2.3 | 0.7 | 3 (373) | 393 | 1,114 | 0 | 0 | 0 | 991 | 28 4 9 10 17 | 20 | 1.4 |
| 40000x2 | loss spike 3 | 2.3 | 0.7 | 8 (598) | 492 | 1,180 | 1 | 1 | 2,011 | 369 | 21 5 6 32 15 | 29 | 2.4 |
| 40000x2 | rolling restart 1 | 65.8 | 0.0 | 2 (199) | 54 | 203 | 0 | 1 | 121,666 | 13 | 9 5 4 11 7 | 12 | 2.0 |
| 40000x2 | rolling restart 2 | 70.6 | 0.4 | 7 (203) | 1,868 | fail | 4,649 | 4 | 261,470 | 27 | 8 8 7 7 7 | 7 | 8.3 |
| 40000x2 | rolling restart 3 | 60.8 | 0.0 | 1 (256) | 56 | 256 | 0 | 2 | 159,875 | 15 | 4 4 5 12 6 | 9 | 1.9 |

- **Connect.** Writes fail during the trigger, mostly by their 5 s deadline. The generators are 1-3 s late then, and the members log that new connections
  wait for a descriptor, because the old and the new ones exceed the limit together. The two causes were not separated.
- **Overload.** Nearly all failures are refusals (`too many requests`). In the three runs whose logs were read, the leader handed off for `send_backlog`, and its successor's tunnel dropped packets.
  The only run without a leader change failed no write.
- **Kill.** The failures are connection errors, and 53-152 timeouts. In three runs 729, 4,590 and 28,138 watches were canceled as compacted; compaction runs every minute here.
  In `40000x2` run 2 the victim had almost no streams, so that run is a weaker trigger.
- **Leader change.** In `40000x2` run 2 the benchmark counted no change, but the members' logs have it.
- **Restarts.** `fleet-member` restores the baseline fsync delay only after its own probe passes, which was up to about 7 s after the member was ready.

### Two temporary collapses with two endpoints

- `40000x2` connect 3: from 8 s after the trigger until the window ended 12 s later, p99 was 0.3-3 s or failed. Two followers had 45-60% steal at once and lagged. Both went to `deflect_all`,
  and one to `redirect`.
- `40000x2` rolling restart 2, on machines slowed by idle polling (see below): p99 was 0.2-5 s or failed for about 25 s, and the common key took 17 s. While one member restarted, a second went to
  `deflect_all` and `redirect`, and received 70,000-90,000 packets/s, about three times its usual rate.

In both, a tenth of the agents had no serving endpoint, and streams restarted far more often than those members had streams. The probable cause is that these agents
retry between their two endpoints, and that this load keeps the members lagging. That was not tested. Both ended without intervention and lost no lease.

## Wrong guesses

- **A probe can select good machines.** Eight busy loops had 0-4% steal on every machine, and 0% on the one that then had the most in its cluster.
- **Idle polling removes the steal's effect.** Steal was low while the CPUs never slept, so `guest_halt_poll_ns` was raised from 0 to 20 ms. Steal became an even 7%, but the echo's p99 in quiet seconds
  rose from about 9 to 18 ms, and write p50 from 15 and 18 to 19 and 28 ms. It was reverted. It affected rolling restart 2 of both shapes, and some CPUs for the first 56 s of run 3.
