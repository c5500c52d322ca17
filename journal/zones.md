# Zones, priorities and delays that move

The figures are single runs of 12 s on 12 CPUs of a busy machine: five members as 2+2+1, 2 ms apart, with the baseline fsync latency and 7,500 writes/s of 256 B from the lean client.
A p99 over 12 s is mostly the fault's first second. Models made the measurements and the tests.

    steadykv-bench faults --zones 2,2,1 --zone-round-trip 2ms --baseline-fsync --lean-client --scale 0.1 --keys 50000 --value-size 256 \
      --write-rate 7500 --duration 12s --warmup 3s --faults none,slow-zone,two-faults,delay-rotating:leader,delay-leaders:leader

## A slow zone

Write p99 and that of the worst second, in ms. Each lasting fault of the leader caused one leader change, and no run lost a lease.
The runs did not alternate, so only the large differences mean something.

| Fault | Before (`85867b7`) | After |
|---|---|---|
| None | 17, 19 | 15, 16 |
| The leader's zone stalls | 25, 42 | 24, 52 |
| The leader's zone has 30% loss | 37, 67 | 25, 50 |
| The leader's zone has 200 ms of delay | 75, 934 | 50, 901 |
| A zone of followers has that delay | **565**, 786; also 35 and **1,065** in runs of 8 s | 30, 868; also 39, 43 and 50 |
| The leader and a follower stall; have loss | 24, 53; 33, 71 | 23, 45; 31, 60 |
| A follower is killed, and the leader stalls; has loss | 27; 31 | 25; 42 |
| A delay of 200 ms moves to the next member every 2 s | 1,016, 1,327 | 356, 672 |
| It moves to the current leader every 5 s | 1,360, 1,540 | 360, 393 |

Stalls and loss were masked before, because the verdicts already ignore one other faulty peer. With seven voters, a zone of three can still hide its own disk fault or loss.
Beside a killed member 160 to 300 calls failed, in the second of the kill.

**The worst gap was a delayed zone of followers.** A second member redirects only outside a surge. But the calls that two members redirect to each other look like one, so both served slowly for up to 15 s.
A delay of 50 ms without a backlog now overrides the surge. Treating a zone as one member in the budget was not built: clients that prefer their zone can overload exactly those two.

With clientv3, 300 agents and 4,000 writes/s, a zone with 200 ms or 30% loss on all its links drained after 0.4-0.7 s. Under the loss 7 calls failed, and under a 10% CPU quota 22, with a drain after 1.6 s.
The lean client is no measure for these faults: it kept sending to the drained members. The cluster's budget of 3,000 moves a second would take 53 s for a zone with 80,000 agents,
so a drain now moves its streams within 10 s. That rate is checked only in the policy's simulation.

## Priorities

A priority pulls leadership back to where a fault drove it from, so it can flap. `preference.go` has the invariants.

- **One change for each fault.** A faulty leader prefers another zone to a higher priority, because the fault may reach its neighbor later. Without that, the simulated zone had two changes.
  The return waits for the whole zone. Another zone is not preferred if it is further from a quorum, as with three members in one site.
- **Each loss of leadership triples the wait.** Counting only verdicts misses a leader that elections keep deposing: it then returned in every period of the test.
- **Elections ignore priorities,** so no safety rule changed and `model/` did not. A cordoned member declines as a degraded one does, for a limited time.
- **`move-leader` outlasts a priority.** A bit in the handoff record, which probes spread, tells the successor. A first version replaced that record, and so ended the hold-down.

## Distance

A leader's whole round trip counted as slow time, so one that was 17 ms away handed off. Now 25 ms of distance is expected, which tolerates 47.5 ms. Beyond that a write through a follower takes 100 ms,
so such a leader still hands off, unless `move-leader` or its priority chose it.

That did not suffice on real processes: both far members were `link_delay` as followers. Distance was the lowest sample ever, and a pause between reading the clock and reading the probes
gives samples down to -100 ms. It is now the lowest that lasted for four samples at different times. With that, a leader 17 ms away stayed.

## A delay that moves

The hold-down was the suspected cause, and was one of four. The table has the simulated share of the time in which the delayed member led or served, with each change left out.

| Without | Next member every 2 s | Current leader every 5 s |
|---|---|---|
| Ignoring the probes that are overtaken when a delay ends, which gave `send_loss` for 10 s | 94% | 84% |
| Ending a member's slow time once another has the delay. Otherwise a majority was slow, and raised the threshold. | 73% | 9% |
| A handoff during the hold-down, for a sudden delay after a second of leadership | 23% | 77% |
| Ignoring the surge of redirected calls | 23% | 77% |
| Nothing | Under 10% | Under 4% |

**The promise of 100 ms does not hold under this fault.** Each delay of the leader costs about 0.4 s: 0.14 s to detect it, and 0.2 s for the handoff to cross it. Followers could depose a leader
sooner only with a timeout that pauses would trigger too. Each handoff also restarts every TTL, so the exception ends while a lease is a minute overdue.

## Rules and limits at 0cbe9992

- The healthy voter with the highest priority leads. After a fault there or in its zone, leadership returns 30 s after the verdict clears. Each recurrence triples that, up to 40 minutes.
  `etcdctl move-leader ID` overrides priorities until one changes or that leader leaves.
- A cordoned member votes, but gives up leadership and [drains](../docs/clients.md), also after a restart. Only a minority can be cordoned. It serves again while the healthy others are no majority.
- `can-stop` exits with 0 if the other healthy voters are a majority. It reserves nothing.
