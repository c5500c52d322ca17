# Review of routing, and the sweeps

Five members in network namespaces on a shared machine, at 300 writes/s unless stated. Figures are single runs, with write p99 in ms.
The review found no path on which a write is both redirected and applied.

## Defects

The earlier tests had one faulty member, few calls and CPU time to spare.

| Defect | Effect | Change |
|---|---|---|
| A trial took an incomplete, shed or undispatched call for a waiting client | Busy clients returned to the drained member, for the whole fault | That evidence counts only on an address with a surplus of connections |
| After a pause of the server, every client looked quiet | No GOAWAY until a proof, which waited behind the backlog | Quiet refers to the time before the pause |
| Two returns by chance classified an endpoint as the only one for a minute | In 10 of 22 simulated clients with several endpoints | 1 s at first |
| A second drained member stopped redirecting | Its clients passed their trials | A drain permits redirects |
| A member without clients stopped all rebalancing | | It is left out of the mean |
| A throttled leader has one tick between pauses | The confirmation took 100-400 ms | It starts 100 ms of lateness earlier |
| Slow client links caused a handoff | All TTLs restarted | Rule removed |

## A CPU quota

A quota of 5% that is applied to a running, loaded member pauses its consensus loop for 0.3, 0.8, 1.6 and then 7 s, not for 95 ms. Probably each thread overdraws
it by a kernel tick. GOAWAYs then queue behind replication. At 15,000 writes/s, 10,200 leases expired on such a leader.

- `GOMAXPROCS` of 1 or 3 alone did not help. A throttled process no longer raises it, which was not measured apart.
- Suspending replication while a new drain is starved (`member/starvation.go`) cut a leader's failed calls under 20% from 24,440 to 4,329, at 15,000 writes/s for 20 s.
  With the change to trials, 0 and 803 failed at 7,500 writes/s.
- The first version resumed only after a punctual sleep of 10 ms. A member stopped for 195 of 200 ms has none, and 10-29 calls failed in each of four runs.
  It now also resumes when idle, and none failed.

Continued in [cpu-starvation.md](cpu-starvation.md): under 5% at 7,500 writes/s, 700-15,000 calls fail and streams stall for over 5 s. At 15,000, the member's first reaction took 6 s.

## Sweeps

7 s each, before the last change to trials and the suspension. Each cell has a typical p99 of the last seconds, or of the seconds with a stop, and in parentheses the same without the policy.

| Fault | Leader | Follower |
|---|---|---|
| 5 ms on all traffic | 36 (37) | 31 (28) |
| 10 ms | 20 (43) | 15 (37) |
| 40 ms | 16 (100) | 15 (96) |
| 200 ms | 14 (680) | 15 (418) |
| 10 ms on what it sends | 36 (43) | |
| 20 ms on what it sends | 22 (56) | |
| 20 ms to the peers | | 37 (38) |
| 70 ms to the peers | | 15 (85) |
| Stopped for 100 ms of 3 s | 95 (112) | 94 (69) |
| 300 ms of 3 s | 21 (315) | 18 (291) |
| 75 of 200 ms | 12 (86) | 13 (82) |
| 195 of 200 ms | 12 (720) | 13 (780) |
| 20% quota | 15 (77) | 14 (43) |
| 5% quota | 15 (fails) | 15 (1,800) |
| 1% quota | 84 calls fail (613) | 230 (504) |
| 3% loss | 28-215 (22-102) | 24-217 (18-106) |
| 10% loss | 18 (231) | 20 (229) |
| 60% loss | 35 calls fail (442) | 29 (451) |
| 10 Mbit/s | 16 (fails) | **156 (14)**, during a drain at 6.6 s; not explained |
| 1 Mbit/s | 15 | 15 (fails) |

A client link of 6, 10 or 14 Mbit/s at 750 writes/s failed no call in 70 s. The member stayed drained, because its peer link had the same cap, so this did not test a readmission.

## Other cases

| Case | Result |
|---|---|
| Five fluctuating faults, 22 s, on each role | At most one drain and one leader change; no failed call |
| Two members with pauses or 200 ms of delay | Both drain; no failed call |
| Two followers with 30% loss, 50 s | Client port: p99 13. All links: p99 262 and 37 failed calls. Two streams stalled for over 5 s in each |
| Two followers with 5 Mbit/s, 7,500 writes/s | Both drain within 0.9 s, but 890 calls fail and p99 stays above 1 s for the 10 s |
| 115 s after two members recovered | Each has 83-122% of the mean number of streams |
| A sudden 250 ms between all, eight times | No leader change and no moved stream |

At 3,750 writes/s that sudden delay failed 3,982 calls in the first 3 s. The transport needs three reductions of its window to tell distance from a queue.

## Size

The policy now has 50 named thresholds and 550 lines that decide, against 44 and about 560 before it. The goal of fewer thresholds is missed.
