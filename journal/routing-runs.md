# Routing faults at the reference rates

Every run of these series, in order within each table. [the page on faults](figures/faults.md) has the summary, and [proxy-runs.md](proxy-runs.md) the runs through proxies.

## Method

Each series had a fresh virtual machine (32 AMD EPYC vCPUs, 128 GiB) that ran nothing else; its host had other tenants. The load had the reference rates, values,
watches and leases, but **400,000 keys**, data on tmpfs and a compaction every 20 s. Its 232 clients had five connections each: **1,160 connections**.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --cooldown 0s --duration WINDOW --faults FAULTS

The plan was two clusters on 16 pinned cores each, with 60 s windows. They did not fit: each needs 13 cores, and with 9% steal the generators fell over 2 s behind
(healthy p99 2,359 and 2,818 ms). So one cluster ran at a time, and **all windows are shorter than 60 s**. That has two consequences:

- A window starts at the fault's onset, which weighs more in a short window's p99. "Rank 9,000" is the latency of about the 9,000th slowest write, from a two-line addition to
  `latency.Summarize` that was not kept. A minute has 900,000 writes, so it is a lower bound of that minute's p99, and near it only if the rest of the minute is healthy.
- A lease expires after 20 to 30 s without a renewal, and a stream counts as hung after 5 s. Short windows miss such failures, and anything that happens at a later readmission.

Times are in ms, and "fail" means that the quantile is a failed write. Leader changes are those of the window plus those of the recovery. Handoff and drain are
delays from the onset, polled every 100 and 50 ms; a starved member answers late or never. Drains are those of the victim and of healthy members. No completed row had a wrong answer.

## `b0d5915`, 30 s

| Fault | Victim | p50 | p99 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pause-periodic` | leader | 9.2 | 95.2 | 1081 | 91 | 0 | 0 | 0/75 | 1+0 | 90 | 1154 | 1/0 | 11% |
| `pause-periodic=150ms/200ms` | leader | 8.6 | 97.3 | 385 | 156 | 0 | 0 | 0/76 | 1+0 | 424 | 571 | 1/0 | 4% |
| `cpu-quota` | leader | 8.7 | fail | fail | 85 | 6339 | 0 | 48/86 | 1+0 | 125 | 20718 | 1/0 | 1% |
| `cpu-quota=5%` | leader | 8.4 | fail | fail | 899 | 87937 | 10200 | 80/687 | 1+0 | 2479 | - | 1/0 | 0% |
| `delay-all` | leader | 7.3 | 162 | 2556 | 204 | 0 | 0 | 0/75 | 1+0 | 464 | 494 | 1/0 | 0% |
| `delay-out` | leader | 7.4 | 63.5 | 582 | 33 | 0 | 0 | 0/75 | 1+0 | 386 | 501 | 1/0 | 0% |
| `pause-periodic` | follower | 7.1 | 38.4 | 1049 | 12 | 0 | 0 | 0/87 | 0+0 | - | 1164 | 1/0 | 0% |
| `pause-periodic=150ms/200ms` | follower | 7.4 | 13.3 | 315 | 10 | 0 | 0 | 0/87 | 0+0 | - | 957 | 1/0 | 0% |
| `cpu-quota` | follower | 7.6 | 223 | fail | 17 | 1145 | 0 | 47/106 | 0+0 | - | 5660 | 1/0 | 0% |
| `cpu-quota=5%` | follower | 8.0 | fail | fail | 16 | 104217 | 0 | 49/107 | 0+0 | - | - | 1/0 | 0% |
| `delay-all` | follower | 7.3 | 14.6 | 2523 | 13 | 0 | 0 | 0/87 | 0+0 | - | 837 | 1/0 | 0% |
| `delay-out` | follower | 7.3 | 14.6 | 109 | 11 | 0 | 0 | 0/87 | 0+0 | - | 743 | 1/0 | 0% |
| `delay-all=70ms` | leader | 7.4 | 69.6 | 303 | 78 | 0 | 0 | 0/65 | 1+0 | 385 | 500 | 1/0 | 0% |
| `bandwidth-all` | leader | 7.4 | 418 | 696 | 174 | 96 | 0 | 0/97 | 1+0 | 668 | 495 | 1/0 | 0% |
| `bandwidth-all=100Mbit` | leader | 7.5 | 62.0 | 3080 | 41 | 0 | 0 | 0/74 | 1+0 | 265 | 693 | 1/0 | 0% |
| `loss-client-port` | leader | 6.7 | 12.3 | 3408 | 10 | 68 | 0 | 1/65 | 1+0 | 401 | 434 | 1/0 | 0% |
| `repeated-request` | leader | 7.4 | 13.6 | 2490 | 85 | 0 | 0 | 0/116 | 1+0 | 163 | - | 0/0 | 0% |
| `loss-all` | leader | 6.7 | 13.6 | 1212 | 16 | 0 | 0 | 4/91 | 1+0 | 233 | 442 | 1/0 | 0% |
| `delay-all=70ms` | follower | 7.4 | 13.8 | 737 | 10 | 0 | 0 | 0/99 | 0+0 | - | 751 | 1/0 | 0% |
| `bandwidth-all` | follower | 7.6 | fail | fail | 10 | 45228 | 0 | 0/99 | 0+0 | - | 910 | 1/0 | 0% |
| `bandwidth-all=100Mbit` | follower | 7.4 | 496 | 2015 | 12 | 23 | 0 | 0/99 | 0+0 | - | 4291 | 1/0 | 0% |
| `loss-client-port` | follower | 6.7 | 172 | 3211 | 7 | 144 | 0 | 4/99 | 0+0 | - | 674 | 1/0 | 0% |
| `repeated-request` | follower | 7.3 | 12.4 | 22.5 | 9 | 0 | 0 | 0/99 | 0+0 | - | - | 0/0 | 0% |
| `loss-all` | follower | 6.8 | 16.4 | 2556 | 7 | 4 | 0 | 24/99 | 0+0 | - | 668 | 1/0 | 0% |
| `disk-pageout` | leader | 9.1 | 15.0 | 40.4 | 17 | 0 | 0 | 0/45 | 1+0 | 1405 | - | 0/0 | 0% |
| `disk-pageout` | follower | 9.0 | 14.8 | 26.6 | 14 | 0 | 0 | 0/37 | 0+0 | - | - | 0/0 | 0% |
| `bulk-load` | - | 195 | 303 | 332 | 146 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |
| `all-links-delay` | - | 512 | fail | fail | 346 | 32309 | 0 | 0/0 | 0+1 | - | - | 0/0 | 0% |

- `bandwidth-all` on the follower and both 5% quotas failed calls in every second. The capped follower drained after 0.8 s, but [its trials readmitted the clients](routing-review.md).
- The repeated request itself had a p99 of 12.8 and 12.4 ms.
- `bulk-load` wrote to the real disk. In `all-links-delay` nearly all failures were `too many requests`, in the first 6 s, and the delay relay was itself 37 ms late at p99. Neither was repeated at a later commit.

## `c95b5c9` and a prototype, 20 s

The prototype suspends replication while a starved member drains, as `c814cc7` later did.

| Server | Fault | Victim | p50 | p99 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c95b5c9 | `cpu-quota=20%` | leader | 9.9 | fail | fail | 100 | 24440 | 0 | 47/90 | 1+0 | 229 | - | 1/0 | 0% |
| c95b5c9 | `cpu-quota=5%` | leader | 53.2 | fail | fail | 442 | 68471 | 0 | 51/115 | 1+0 | 458 | - | 1/0 | 20% |
| c95b5c9 | `cpu-quota=5%` | follower | 8.4 | fail | fail | 12 | 71696 | 0 | 40/93 | 0+0 | - | - | 1/0 | 3% |
| c95b5c9 | `bandwidth-all` | follower | 9.5 | 65.0 | 1196 | 16 | 57 | 0 | 0/81 | 0+0 | - | 943 | 1/0 | 13% |
| prototype | `cpu-quota=20%` | leader | 8.7 | fail | fail | 628 | 4329 | 0 | 40/105 | 1+0 | 1092 | 13875 | 1/0 | 3% |
| prototype | `cpu-quota=5%` | leader | 8.8 | fail | fail | 695 | 83692 | 0 | 59/563 | 1+0 | 2011 | - | 1/0 | 0% |
| prototype | `cpu-quota=5%` | follower | 8.0 | fail | fail | 10 | 69134 | 14 | 46/129 | 0+0 | - | - | 1/0 | 0% |

## `163c6d2`: the faults of release 0.2.0, 20 s

| Fault | Victim | p50 | p99 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `disk-stall` | leader | 7.1 | 12.0 | 22.5 | 10 | 0 | 0 | 0/0 | 1+0 | 576 | - | 0/0 | 0% |
| `disk-stall` | follower | 7.1 | 12.3 | 19.7 | 9 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 1% |
| `loss` | leader | 7.1 | 14.8 | 38.9 | 7 | 0 | 0 | 0/0 | 1+0 | 187 | - | 0/0 | 0% |
| `loss` | follower | 7.4 | 12.4 | 22.8 | 6 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 3% |
| `bandwidth` | leader | 7.7 | 186 | 4784 | 69 | 0 | 0 | 0/83 | 1+0 | 339 | - | 0/0 | 0% |
| `bandwidth` | follower | 8.1 | 13.6 | 244 | 10 | 0 | 0 | 0/96 | 0+0 | - | - | 0/0 | 1% |
| `delay` | leader | 7.5 | 15.0 | 2589 | 106 | 0 | 0 | 0/87 | 1+0 | 159 | - | 0/0 | 0% |
| `delay` | follower | 7.4 | 12.8 | 26.4 | 8 | 0 | 0 | 0/109 | 0+0 | - | - | 0/0 | 0% |
| `loss-in` | leader | 7.0 | 11.4 | 37.9 | 19 | 0 | 0 | 0/0 | 1+0 | 274 | - | 0/0 | 1% |
| `loss-in` | follower | 6.8 | 10.9 | 17.7 | 7 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |
| `loss-out` | leader | 7.0 | 11.6 | 21.5 | 7 | 0 | 0 | 0/0 | 1+0 | 296 | - | 0/0 | 1% |
| `loss-out` | follower | 6.7 | 10.9 | 13.8 | 8 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |
| `loss-all` | leader | 6.9 | 15.6 | 496 | 9 | 10 | 0 | 1/67 | 1+0 | 200 | 388 | 1/0 | 0% |
| `loss-all` | follower | 6.8 | 21.2 | 918 | 7 | 42 | 0 | 5/105 | 0+0 | - | 668 | 1/0 | 0% |
| `disk-hang` | leader | 7.5 | 13.2 | 37.9 | 15 | 0 | 0 | 0/33 | 1+0 | 541 | - | 0/0 | 0% |
| `disk-hang` | follower | 7.4 | 12.4 | 24.3 | 9 | 0 | 0 | 0/49 | 0+0 | - | - | 0/0 | 0% |
| `fsync-slow` | leader | 7.5 | 12.7 | 21.5 | 15 | 0 | 0 | 0/0 | 1+0 | 970 | - | 0/0 | 0% |
| `fsync-slow` | follower | 7.5 | 12.9 | 16.6 | 13 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |
| `fsync-tail` | leader | 7.2 | 12.7 | 18.2 | 10 | 0 | 0 | 0/0 | 1+0 | 1278 | - | 0/0 | 0% |
| `fsync-tail` | follower | 7.2 | 12.4 | 14.8 | 10 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |

The series reached its time limit before `loss-5` and `loss-burst`. Against [0.2.0](fault-runs.md#release-020), the worst second of `bandwidth` and `delay` on the leader **regressed**
from 303 and 348 ms, and `loss-all` now fails calls. `1d36d31` and `b4e181b` address the former; they came after these series.

## `163c6d2` and `1a25ef1` without a fault, 12 s

`1a25ef1` precedes the routing policy. The servers alternated, on fresh clusters, with the generator of `163c6d2`. Cells list three runs. No call failed, no stream moved and no leader changed.
The fleet (`steadykv-bench fleet`, with the same keys, tmpfs and compaction) had 19,000 agents and 95,000 connections.

| Load | Server | p50 | p99 | Worst second | CPU per write | Steal, % |
|---|---|---|---|---|---|---|
| Reference | `1a25ef1` | 8.1, 7.0, 6.9 | 17.9, 12.0, 11.1 | 45.6, 21.2, 15.1 | 0.573, 0.485, 0.471 | 1, 1, 0 |
| Reference | `163c6d2` | 7.2, 6.8, 6.8 | 13.2, 11.4, 10.8 | 22.0, 26.1, 17.9 | 0.497, 0.489, 0.488 | 4, 0, 0 |
| Fleet | `1a25ef1` | 7.2, 7.0, 7.0 | 11.9, 11.1, 10.9 | 14.3, 11.9, 11.8 | 0.539, 0.533, 0.515 | 0.2, 0.2, 0.2 |
| Fleet | `163c6d2` | 7.0, 7.0, 6.9 | 10.9, 11.0, 10.8 | 11.4, 11.6, 11.4 | 0.539, 0.555, 0.540 | 0.3, 0.5, 0.1 |

In all six fleet runs one member had 88 to 99% of the watch streams at the end of the window.

## `5809a17` with heavy steal, 30 s

This series was stopped after two rows because of the steal.

| Fault | Victim | p50 | p99 | Rank 9,000 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cpu-quota` | leader | 18.9 | 2458 | 1343 | fail | 116 | 1265 | 0 | 32/76 | 1+0 | 169 | 2762 | 1/0 | 23% |
| `cpu-quota` | follower | 10.2 | 61.4 | 25.1 | fail | 65 | 422 | 0 | 0/79 | 0+0 | - | 1543 | 1/0 | 17% |

## `5809a17`

| Run, window | Fault | Victim | p50 | p99 | Rank 9,000 | Worst second | Commit gap | Failed calls | Lost leases | Hung/moved streams | Leader changes | Handoff | Drain | Drains | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 20 s | `pause-periodic` | leader | 8.8 | 213 | 97.3 | 1130 | 85 | 0 | 0 | 0/82 | 1+0 | 100 | 1106 | 1/0 | 1% |
| 1, 20 s | `pause-periodic` | follower | 8.1 | 164 | 16.6 | 1032 | 29 | 0 | 0 | 0/100 | 0+0 | - | 1127 | 1/0 | 0% |
| 1, 20 s | `pause-periodic=150ms/200ms` | leader | 7.5 | 17.7 | 12.0 | 336 | 88 | 0 | 0 | 0/87 | 1+0 | 117 | 370 | 1/0 | 0% |
| 1, 20 s | `pause-periodic=150ms/200ms` | follower | 7.4 | 16.1 | 11.8 | 172 | 9 | 0 | 0 | 0/73 | 0+0 | - | 956 | 1/0 | 0% |
| 1, 20 s | `delay-all` | leader | 7.5 | 254 | 15.1 | 2556 | 101 | 0 | 0 | 0/88 | 1+0 | 466 | 494 | 1/0 | 0% |
| 1, 20 s | `delay-all` | follower | 7.4 | 15.1 | 11.8 | 2130 | 9 | 0 | 0 | 0/92 | 0+0 | - | 823 | 1/0 | 0% |
| 1, 20 s | `delay-out` | leader | 7.6 | 143 | 25.6 | 258 | 37 | 0 | 0 | 0/82 | 1+0 | 418 | 497 | 1/0 | 1% |
| 1, 20 s | `delay-out` | follower | 7.5 | 15.9 | 11.9 | 348 | 13 | 0 | 0 | 0/74 | 0+0 | - | 830 | 1/0 | 1% |
| 1, 20 s | `delay-all=70ms` | leader | 7.4 | 124 | 12.8 | 958 | 39 | 0 | 0 | 0/86 | 1+0 | 339 | 386 | 1/0 | 1% |
| 1, 20 s | `delay-all=70ms` | follower | 7.3 | 34.8 | 11.7 | 778 | 10 | 0 | 0 | 1/74 | 0+0 | - | 756 | 1/0 | 0% |
| 1, 20 s | `bandwidth-all` | leader | 7.5 | 487 | 108 | 909 | 209 | 115 | 0 | 0/88 | 1+0 | 570 | 500 | 1/0 | 0% |
| 1, 20 s | `bandwidth-all` | follower | 7.4 | 15.7 | 11.9 | 1130 | 10 | 7 | 0 | 0/90 | 0+0 | - | 828 | 1/0 | 0% |
| 1, 20 s | `bandwidth-all=100Mbit` | leader | 7.6 | 182 | 23.6 | 3277 | 25 | 0 | 0 | 0/82 | 1+0 | 310 | 935 | 1/0 | 0% |
| 1, 20 s | `bandwidth-all=100Mbit` | follower | 7.7 | 3211 | 1442 | fail | 10 | 908 | 0 | 2/82 | 0+0 | - | 10764 | 1/0 | 0% |
| 1, 20 s | `loss-client-port` | leader | 7.1 | 23.6 | 10.8 | 647 | 9 | 3 | 0 | 5/88 | 0+0 | - | 444 | 1/0 | 0% |
| 1, 20 s | `loss-client-port` | follower | 6.7 | 20.2 | 10.1 | 1671 | 7 | 1 | 0 | 2/74 | 0+0 | - | 675 | 1/0 | 0% |
| 1, 20 s | `repeated-request` | leader | 7.5 | 15.5 | 11.9 | 2392 | 92 | 0 | 0 | 0/94 | 1+0 | 128 | - | 0/0 | 0% |
| 1, 20 s | `repeated-request` | follower | 7.4 | 12.8 | 11.3 | 24.6 | 10 | 0 | 0 | 0/81 | 0+0 | - | - | 0/0 | 0% |
| 1, 20 s | `loss-all` | leader | 7.0 | 35.3 | 10.9 | 1737 | 9 | 70 | 0 | 4/87 | 1+0 | 319 | 443 | 1/0 | 0% |
| 1, 20 s | `loss-all` | follower | 6.8 | 13.3 | 10.2 | 623 | 10 | 2 | 0 | 23/87 | 0+0 | - | 664 | 1/0 | 0% |
| 1, 30 s | `cpu-quota` | leader | 7.6 | 3965 | 21.5 | fail | 93 | 4265 | 0 | 0/75 | 1+0 | 157 | 2205 | 1/0 | 0% |
| 1, 30 s | `cpu-quota` | follower | 7.6 | 25.6 | 15.4 | fail | 12 | 1148 | 0 | 0/79 | 0+0 | - | 1918 | 1/0 | 0% |
| 1, 30 s | `cpu-quota=5%` | leader | 8.1 | fail | fail | fail | 301 | 101779 | 8000 | 39/80 | 1+0 | 709 | - | 1/0 | 0% |
| 1, 30 s | `cpu-quota=5%` | follower | 7.8 | fail | fail | fail | 15 | 41822 | 0 | 50/87 | 0+0 | - | 16316 | 1/0 | 0% |
| 1, 20 s | `disk-pageout` | leader | 9.2 | 14.7 | 13.2 | 28.9 | 11 | 0 | 0 | 0/41 | 1+0 | 900 | - | 0/0 | 0% |
| 1, 20 s | `disk-pageout` | follower | 9.1 | 14.8 | 13.2 | 26.4 | 11 | 0 | 0 | 0/46 | 0+0 | - | - | 0/0 | 0% |
| 2, 8 s | `pause-periodic` | leader | 7.3 | 680 | 11.7 | 1032 | 91 | 0 | 0 | 0/82 | 1+0 | 110 | 1157 | 1/0 | 0% |
| 2, 8 s | `pause-periodic` | follower | 7.2 | 696 | 10.6 | 1040 | 9 | 0 | 0 | 0/80 | 0+0 | - | 1123 | 1/0 | 0% |
| 2, 8 s | `pause-periodic=150ms/200ms` | leader | 7.6 | 70.7 | 10.6 | 190 | 84 | 0 | 0 | 0/83 | 1+0 | 84 | 557 | 1/0 | 0% |
| 2, 8 s | `pause-periodic=150ms/200ms` | follower | 7.6 | 88.1 | 10.9 | 188 | 12 | 0 | 0 | 0/83 | 0+0 | - | 955 | 1/0 | 0% |
| 2, 8 s | `delay-all` | leader | 7.4 | 426 | 14.2 | 2687 | 204 | 0 | 0 | 0/87 | 1+0 | 504 | 551 | 1/0 | 0% |
| 2, 8 s | `delay-all` | follower | 7.4 | 211 | 10.4 | 2130 | 9 | 0 | 0 | 0/94 | 0+0 | - | 841 | 1/0 | 0% |
| 2, 8 s | `delay-out` | leader | 7.6 | 195 | 12.2 | 238 | 30 | 0 | 0 | 0/74 | 1+0 | 401 | 547 | 1/0 | 0% |
| 2, 8 s | `delay-out` | follower | 7.4 | 38.4 | 10.5 | 324 | 7 | 0 | 0 | 0/83 | 0+0 | - | 745 | 1/0 | 0% |
| 2, 8 s | `delay-all=70ms` | leader | 7.5 | 236 | 11.8 | 1008 | 39 | 0 | 0 | 0/87 | 1+0 | 264 | 440 | 1/0 | 0% |
| 2, 8 s | `delay-all=70ms` | follower | 7.4 | 78.8 | 10.4 | 778 | 10 | 0 | 0 | 0/74 | 0+0 | - | 676 | 1/0 | 0% |
| 2, 8 s | `bandwidth-all` | leader | 7.6 | 606 | 145 | 877 | 148 | 83 | 0 | 0/75 | 1+0 | 564 | 446 | 1/0 | 0% |
| 2, 8 s | `bandwidth-all` | follower | 7.4 | 688 | 10.6 | 1049 | 7 | 61 | 0 | 0/90 | 0+0 | - | 757 | 1/0 | 0% |
| 2, 8 s | `bandwidth-all=100Mbit` | leader | 7.6 | 287 | 12.2 | 3670 | 40 | 8 | 0 | 0/87 | 1+0 | 328 | 829 | 1/0 | 0% |
| 2, 8 s | `bandwidth-all=100Mbit` | follower | 8.0 | 2982 | 852 | 4456 | 9 | 129 | 0 | 2/92 | 0+0 | - | - | 1/0 | 0% |
| 2, 8 s | `loss-client-port` | leader | 7.0 | 90.1 | 9.3 | 565 | 7 | 0 | 0 | 3/74 | 0+0 | - | 439 | 1/0 | 0% |
| 2, 8 s | `loss-client-port` | follower | 6.8 | 352 | 9.2 | 811 | 6 | 0 | 0 | 3/85 | 0+0 | - | 676 | 1/0 | 0% |
| 2, 8 s | `repeated-request` | leader | 7.6 | 365 | 13.3 | 451 | 197 | 0 | 0 | 0/85 | 1+0 | 429 | - | 0/0 | 0% |
| 2, 8 s | `repeated-request` | follower | 7.4 | 12.7 | 10.1 | 29.2 | 9 | 0 | 0 | 0/103 | 0+0 | - | - | 0/0 | 0% |
| 2, 8 s | `loss-all` | leader | 7.0 | 99.3 | 9.7 | 688 | 8 | 0 | 0 | 4/87 | 1+0 | 303 | 437 | 1/0 | 0% |
| 2, 8 s | `loss-all` | follower | 6.9 | 205 | 9.3 | 680 | 8 | 2 | 0 | 28/85 | 0+0 | - | 675 | 1/0 | 0% |
| 2, 8 s | `cpu-quota` | leader | 7.9 | fail | 172 | fail | 221 | 4653 | 0 | 0/75 | 1+0 | 462 | 1741 | 1/0 | 1% |
| 2, 8 s | `cpu-quota` | follower | 7.4 | 565 | 11.0 | 3801 | 16 | 125 | 0 | 0/76 | 0+0 | - | 2106 | 1/0 | 0% |
| 3, 8 s | `pause-periodic` | leader | 7.2 | 680 | 11.5 | 1032 | 93 | 0 | 0 | 0/88 | 1+0 | 151 | 1176 | 1/0 | 0% |
| 3, 8 s | `pause-periodic` | follower | 7.2 | 688 | 10.8 | 1040 | 22 | 0 | 0 | 0/85 | 0+0 | - | 1174 | 1/0 | 0% |
| 3, 8 s | `pause-periodic=150ms/200ms` | leader | 7.6 | 60.9 | 10.8 | 162 | 87 | 0 | 0 | 0/77 | 1+0 | 88 | 556 | 1/0 | 0% |
| 3, 8 s | `pause-periodic=150ms/200ms` | follower | 7.5 | 81.9 | 10.9 | 166 | 11 | 0 | 0 | 0/88 | 0+0 | - | 756 | 1/0 | 0% |
| 3, 8 s | `delay-all` | leader | 7.4 | 360 | 11.9 | 2785 | 200 | 0 | 0 | 0/78 | 1+0 | 475 | 542 | 1/0 | 0% |
| 3, 8 s | `delay-all` | follower | 7.4 | 211 | 10.4 | 2359 | 9 | 0 | 0 | 0/85 | 0+0 | - | 813 | 1/0 | 0% |
| 3, 8 s | `delay-out` | leader | 7.5 | 207 | 11.9 | 590 | 33 | 0 | 0 | 0/76 | 1+0 | 462 | 498 | 1/0 | 0% |
| 3, 8 s | `delay-out` | follower | 7.4 | 38.9 | 10.8 | 72.7 | 9 | 0 | 0 | 1/76 | 0+0 | - | 669 | 1/0 | 0% |
| 3, 8 s | `delay-all=70ms` | leader | 7.3 | 240 | 11.0 | 852 | 75 | 0 | 0 | 0/88 | 1+0 | 388 | 495 | 1/0 | 0% |
| 3, 8 s | `delay-all=70ms` | follower | 7.3 | 78.8 | 10.2 | 811 | 9 | 0 | 0 | 0/82 | 0+0 | - | 670 | 1/0 | 0% |
| 3, 8 s | `bandwidth-all` | leader | 7.7 | 696 | 234 | 975 | 243 | 135 | 0 | 0/77 | 1+0 | 707 | 555 | 1/0 | 0% |
| 3, 8 s | `bandwidth-all` | follower | 7.4 | 762 | 10.6 | 1114 | 7 | 18 | 0 | 0/89 | 0+0 | - | 813 | 1/0 | 0% |
| 3, 8 s | `bandwidth-all=100Mbit` | leader | 7.4 | 291 | 11.8 | 3244 | 44 | 0 | 0 | 0/78 | 1+0 | 305 | 673 | 1/0 | 0% |
| 3, 8 s | `bandwidth-all=100Mbit` | follower | 7.6 | 1442 | 393 | 2392 | 7 | 14 | 0 | 2/78 | 0+0 | - | 5183 | 1/0 | 0% |
| 3, 8 s | `loss-client-port` | leader | 6.9 | 496 | 9.5 | 1163 | 7 | 0 | 0 | 3/85 | 0+0 | - | 386 | 1/0 | 0% |
| 3, 8 s | `loss-client-port` | follower | 6.8 | 180 | 9.2 | 844 | 8 | 0 | 0 | 3/78 | 0+0 | - | 679 | 1/0 | 0% |
| 3, 8 s | `repeated-request` | leader | 7.6 | 356 | 13.1 | 446 | 198 | 0 | 0 | 0/98 | 1+0 | 456 | - | 0/0 | 0% |
| 3, 8 s | `repeated-request` | follower | 7.5 | 15.0 | 10.4 | 36.4 | 9 | 0 | 0 | 0/93 | 0+0 | - | - | 0/0 | 0% |
| 3, 8 s | `loss-all` | leader | 6.8 | 91.1 | 9.3 | 639 | 14 | 0 | 0 | 0/76 | 1+0 | 210 | 379 | 1/0 | 0% |
| 1, 8 s | `loss-5` | leader | 7.0 | 29.4 | 9.9 | 55.8 | 9 | 0 | 0 | 0/0 | 1+0 | 1252 | - | 0/0 | 0% |
| 1, 8 s | `loss-5` | follower | 6.8 | 11.0 | 9.1 | 22.0 | 7 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |
| 1, 8 s | `loss-burst` | leader | 7.5 | 46.1 | 10.6 | 64.0 | 17 | 0 | 0 | 0/0 | 1+0 | 199 | - | 0/0 | 0% |
| 1, 8 s | `loss-burst` | follower | 7.2 | 11.6 | 9.7 | 12.0 | 8 | 0 | 0 | 0/0 | 0+0 | - | - | 0/0 | 0% |

- The time limit ended run 3 during `loss-all` on the follower. The 5% quota and `disk-pageout` ran once. No fault ran with the fleet's 19,000 agents in these series.
- **Even over a minute, five cases would miss 100 ms** in at least one run: both 5% quotas, the 20% quota on the leader, 10 Mbit/s on the leader and 100 Mbit/s on a follower.
- The follower at 100 Mbit/s redirected after 0.1-0.2 s and was unavailable after 3.2 s, but drained only after 10.6, 7.9 and 5.0 s, by its log.
- The leader with a 5% quota logged no change of its serving mode in 30 s.
- In run 1, `pause-periodic` also had seconds with a p99 of 117-195 ms long after the drain, in the cluster's first minute. Their cause is unknown.
- The repeated request itself had a p99 of 15.0, 340 and 332 ms with a faulty leader, and 12.7, 12.7 and 14.2 ms with a faulty follower.
- In run 2, `loss-client-port` on the follower recorded one write timeout that the row's count of failed calls omits.
