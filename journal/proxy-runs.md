# Faults through proxies at the reference rates

Every run, with the [method and columns of the routing runs](routing-runs.md#method) and `--proxies 8`: 400,000 keys on tmpfs, and **short windows**.
The 232 clients had one connection each, to one of eight proxy processes that knew all five members. Copies are hedged and failover copies, as a share of the calls.

## `163c6d2` without a fault

Cells list three runs. Direct and proxied runs alternated on fresh clusters, with windows of 12 s. "Writes only" is three windows of 5 s on one cluster, without reads, watches or leases.

| Load | p50 | p99 | Worst second | Proxies' CPU per write | Copies, % | Steal, % |
|---|---|---|---|---|---|---|
| Direct | 7.23, 6.85, 6.78 | 13.2, 11.4, 10.8 | 22.0, 26.1, 17.9 | - | - | 4, 0, 0 |
| Proxied | 60.9, 7.55, 7.49 | 975, 12.0, 11.9 | 1163, 19.7, 19.7 | 0.269, 0.408, 0.399 | 1.4, 0.3, 0.4 | 33, 1, 1 |
| Proxied, writes only | 7.74, 7.74, 7.68 | 13.1, 12.0, 12.0 | 15.2, 12.4, 12.3 | 0.174, 0.178, 0.170 | 0.3, 0.4, 0.3 | 0, 0, 0 |

No call failed. **The proxy adds 0.7 ms at p50 and 0.17 ms of CPU per write; the goals are 0.5 and 0.1 ms.** Copies are far below the goal of 5%. Overload was not measured.

## `163c6d2`, 15 s

| Fault | Victim | p50 | p99 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Copies | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill` | leader | 8.1 | 20.5 | 102 | 95 | 0 | 0 | 0/0 | 1+0 | 94 | - | 0/0 | 0.4% | 0% |
| `kill` | follower | 8.4 | 16.4 | 22.0 | 10 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.4% | 4% |
| `loss-all=100%` | leader | 8.0 | 35.8 | 129 | 120 | 0 | 0 | 0/0 | 1+0 | 147 | - | 0/0 | 0.5% | 0% |
| `loss-all=100%` | follower | 8.0 | 13.6 | 28.4 | 10 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.4% | 0% |
| `loss-all` | leader | 7.7 | 84.0 | 143 | 25 | 0 | 0 | 0/0 | 1+0 | 287 | 419 | 1/0 | 0.3% | 1% |
| `loss-all` | follower | 7.6 | 12.9 | 44.5 | 5 | 0 | 0 | 0/0 | 0+0 | - | 678 | 1/0 | 0.4% | 0% |
| `cpu-quota=5%` | leader | 9.0 | 162 | 291 | 149 | 0 | 0 | 0/0 | 1+0 | 229 | 3966 | 1/0 | 1.3% | 0% |
| `cpu-quota=5%` | follower | 8.7 | 14.6 | 22.8 | 10 | 0 | 0 | 0/0 | 0+0 | - | 1878 | 1/0 | 0.5% | 0% |

## `5809a17`

| Window | Fault | Victim | p50 | p99 | Rank 9,000 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Copies | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 s | `kill` | leader | 8.1 | 40.4 | 11.1 | 95.2 | 91 | 0 | 0 | 0/0 | 1+0 | 124 | - | 0/0 | 0.5% | 0% |
| 8 s | `kill` | follower | 7.9 | 13.6 | 10.8 | 20.2 | 11 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.3% | 0% |
| 8 s | `freeze=7s` | leader | 8.1 | 52.2 | 11.7 | 104 | 97 | 0 | 0 | 0/0 | 1+0 | 122 | 7722 | 1/0 | 0.6% | 0% |
| 8 s | `freeze=7s` | follower | 8.2 | 13.8 | 11.1 | 16.1 | 7 | 0 | 0 | 0/0 | 0+0 | - | 7735 | 1/0 | 0.3% | 0% |
| 8 s | `loss-all=100%` | leader | 8.4 | 79.9 | 11.7 | 133 | 122 | 0 | 0 | 0/0 | 1+0 | 138 | - | 1/0 | 0.8% | 0% |
| 8 s | `loss-all=100%` | follower | 8.1 | 14.0 | 11.1 | 19.2 | 9 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.6% | 0% |
| 8 s | `loss-all` | leader | 7.7 | 69.6 | 10.6 | 95.2 | 13 | 0 | 0 | 0/0 | 1+0 | 190 | 384 | 1/0 | 0.7% | 0% |
| 8 s | `loss-all` | follower | 7.6 | 12.2 | 9.9 | 16.9 | 7 | 0 | 0 | 0/0 | 0+0 | - | 835 | 1/0 | 0.3% | 0% |
| 8 s | `kill` | leader | 8.6 | 71.7 | 11.9 | 127 | 91 | 0 | 0 | 0/0 | 1+0 | 124 | - | 0/0 | 0.8% | 0% |
| 8 s | `kill` | follower | 8.1 | 16.1 | 11.1 | 43.0 | 7 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.4% | 0% |
| 8 s | `freeze=7s` | leader | 7.9 | 61.4 | 11.4 | 128 | 86 | 0 | 0 | 0/0 | 1+0 | 115 | 7716 | 1/0 | 0.9% | 0% |
| 8 s | `freeze=7s` | follower | 7.9 | 15.4 | 11.0 | 19.2 | 9 | 0 | 0 | 0/0 | 0+0 | - | 7717 | 1/0 | 0.5% | 0% |
| 8 s | `loss-all=100%` | leader | 8.0 | 53.2 | 11.1 | 108 | 102 | 0 | 0 | 0/0 | 1+0 | 148 | - | 0/0 | 0.4% | 0% |
| 8 s | `loss-all=100%` | follower | 8.1 | 14.2 | 11.0 | 29.2 | 10 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0.4% | 0% |
| 8 s | `loss-all` | leader | 7.9 | 60.4 | 10.9 | 89.1 | 15 | 0 | 0 | 0/0 | 1+0 | 254 | 390 | 1/0 | 0.5% | 0% |
| 8 s | `loss-all` | follower | 7.9 | 12.3 | 10.1 | 15.0 | 7 | 0 | 0 | 0/0 | 0+0 | - | 620 | 1/0 | 0.4% | 0% |
| 46 s | `freeze=45s` | leader | 8.1 | 14.5 | 13.8 | 91.1 | 91 | 0 | 0 | 0/0 | 1+0 | 127 | - | 1/0 | 0.4% | 0% |
| 46 s | `freeze=45s` | follower | 8.1 | 14.0 | 13.4 | 79.9 | 11 | 0 | 0 | 0/0 | 0+0 | - | - | 1/0 | 0.4% | 0% |
| 8 s | `pause-periodic` | leader | 7.8 | 46.1 | 10.9 | 102 | 93 | 0 | 0 | 0/0 | 1+0 | 167 | 1116 | 1/0 | 0.4% | 0% |
| 8 s | `pause-periodic=150ms/200ms` | leader | 7.8 | 41.0 | 11.0 | 97.3 | 90 | 0 | 0 | 0/0 | 1+0 | 123 | 358 | 1/0 | 0.4% | 0% |
| 8 s | `delay-all` | leader | 8.6 | 344 | 15.9 | 414 | 101 | 0 | 0 | 0/0 | 1+0 | 497 | 565 | 1/0 | 0.8% | 0% |
| 8 s | `delay-out` | leader | 8.3 | 389 | 13.9 | 623 | 44 | 0 | 0 | 0/0 | 1+0 | 422 | 551 | 1/0 | 3.2% | 0% |
| 8 s | `delay-all=70ms` | leader | 8.4 | 201 | 14.2 | 248 | 38 | 0 | 0 | 0/0 | 1+0 | 258 | 439 | 1/0 | 1.5% | 0% |
| 8 s | `bandwidth-all` | leader | 8.7 | 680 | 324 | 737 | 293 | 0 | 0 | 0/0 | 1+0 | 652 | 836 | 1/0 | 2.1% | 0% |
| 8 s | `bandwidth-all=100Mbit` | leader | 8.6 | 307 | 13.7 | 352 | 101 | 0 | 0 | 0/0 | 1+0 | 279 | - | 0/0 | 0.9% | 0% |
| 8 s | `loss-client-port` | leader | 7.7 | 11.8 | 9.9 | 12.5 | 7 | 0 | 0 | 0/0 | 0+0 | - | 609 | 1/0 | 0.3% | 0% |
| 8 s | `cpu-quota` | leader | 8.7 | 262 | 16.9 | 328 | 94 | 0 | 0 | 0/0 | 1+0 | 445 | 563 | 1/0 | 0.9% | 0% |

At both commits no call failed, no lease was lost and no stream restarted or hung. These goals were missed:

- **Write p99 under 25 ms**: in most short windows with a faulty leader. By rank 9,000 at `5809a17`, only `bandwidth-all` must also miss it over a minute.
- **A worst second under 200 ms for a leader**: under delays, caps and CPU quotas (248-737 ms), where the handoff took 0.2 to 0.7 s.
- **A worst second under 50 ms for a follower**: once, in the 45 s hang (80 ms).
- **A commit gap of at most 120 ms** after a dead, frozen or unreachable leader: once in nine runs (122 ms).

The 45 s hang ran once for each role. The routing faults ran once and only on the leader, except for the 5% quota; `disk-pageout` and `repeated-request` did not run.
