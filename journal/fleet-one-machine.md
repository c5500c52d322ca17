# The fleet on one machine

All runs are of commit `727cfd4` on 32-core AMD EPYC virtual machines, unless stated. Times are in ms.

## The shared disk, not the checkpoints

The first full-size run, shortly before that commit, had a write p99 of 614, 17 and 532 (no fault, stalls, loss), while reads stayed fast.
The guess was that all members checkpoint at once, and the plan was to stagger them. A healthy run of 150 s (p99 311) with debug logs and
`/proc/diskstats` showed that the guess was wrong. In its worst seconds the device's mean write latency rose from 0.15 to 47-58 ms at 142 MB/s,
and seconds with five simultaneous checkpoints stayed under 25 ms. Five members share that device, so all five disks were slow. Nothing was staggered.

The second guess was the [allocation of new blocks](benchmark.md#collapse-with-random-values). A file system on a fully written image stalled in the same way.
That series ended in its seventh window, when the 56 GB volume was full and all writes failed.

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | none | 8.96 | 17.4 | 23.6 | 0 | 0 | 0 | 18.2 | 340 | 0 | 0.00 | 0.00 | 1.86 | 0 | CPU steal 4% |
| steadykv | disk-stall | 9.98 | 242 | 459 | 0 | 0 | 1 | 250 | 336 | 0 | 0.00 | 58000 | 2.00 | 0 | CPU steal 4% |
| steadykv | loss | 10.1 | 1081 | 1376 | 0 | 0 | 1 | 1081 | 348 | 0 | 0.00 | 24000 | 1.65 | 0 | no |
| steadykv | none | 11.3 | 672 | 893 | 0 | 0 | 0 | 680 | 336 | 0 | 0.00 | 45000 | 2.34 | 0 | CPU steal 5% |
| steadykv | disk-stall | 9.34 | 15.1 | 26.6 | 0 | 0 | 1 | 16.1 | 340 | 0 | 0.00 | 0.00 | 1.76 | 0 | no |
| steadykv | loss | 10.4 | 496 | 655 | 0 | 0 | 1 | 500 | 340 | 0 | 0.00 | fail | 2.00 | 0 | CPU steal 3% |

## tmpfs

`steadykv-bench fleet --shape SHAPE --data-root TMPFS --windows none,disk-stall,loss --runs 3 --idle-memory --compaction-interval 15s --generator-memory 42`.
These series were chosen after the disk had failed the ones above. Each ended with 46 GB of data for five members. 19000x5, then 40000x2:

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | none | 6.59 | 10.5 | 58.4 | 0 | 0 | 0 | 11.3 | 299 | 0 | 0.00 | 0.00 | 1.41 | 0 | no |
| steadykv | disk-stall | 7.04 | 11.8 | 13.8 | 0 | 0 | 1 | 12.7 | 299 | 0 | 0.00 | 0.00 | 1.58 | 0 | no |
| steadykv | loss | 7.17 | 13.2 | 147 | 0 | 0 | 1 | 14.0 | 303 | 0 | 0.00 | 19000 | 1.81 | 0 | one-second schedule lag p99 102 ms; CPU steal 3% |
| steadykv | none | 6.98 | 11.3 | 97.3 | 0 | 0 | 0 | 12.2 | 299 | 0 | 0.00 | 0.00 | 1.81 | 0 | CPU steal 5% |
| steadykv | disk-stall | 7.10 | 12.2 | 67.6 | 0 | 0 | 1 | 13.1 | 303 | 0 | 0.00 | 0.00 | 1.62 | 0 | CPU steal 3% |
| steadykv | loss | 7.10 | 12.0 | 104 | 0 | 0 | 1 | 13.1 | 303 | 0 | 0.00 | 21000 | 1.63 | 0 | CPU steal 2% |
| steadykv | none | 6.53 | 10.6 | 49.2 | 0 | 0 | 0 | 11.4 | 303 | 0 | 0.00 | 0.00 | 1.46 | 0 | no |
| steadykv | disk-stall | 6.91 | 11.5 | 22.5 | 0 | 0 | 1 | 12.4 | 299 | 0 | 0.00 | 0.00 | 1.46 | 0 | no |
| steadykv | loss | 7.62 | 13.2 | 41.0 | 0 | 0 | 1 | 14.0 | 303 | 0 | 0.00 | 0.00 | 1.89 | 0 | CPU steal 4% |

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | none | 7.10 | 12.0 | 46.1 | 0 | 0 | 0 | 12.9 | 397 | 0 | 0.00 | 0.00 | 2.14 | 0 | no |
| steadykv | disk-stall | 6.98 | 12.9 | 27.6 | 0 | 0 | 1 | 13.8 | 397 | 0 | 0.00 | 0.00 | 1.89 | 0 | no |
| steadykv | loss | 7.17 | 19.5 | 59.4 | 0 | 0 | 1 | 21.0 | 406 | 0 | 0.00 | 0.00 | 2.34 | 0 | no |
| steadykv | none | 6.91 | 11.8 | 69.6 | 0 | 0 | 0 | 12.8 | 397 | 0 | 0.00 | 0.00 | 1.94 | 0 | CPU steal 3% |
| steadykv | disk-stall | 7.23 | 12.9 | 34.3 | 0 | 0 | 1 | 14.1 | 401 | 0 | 0.00 | 0.00 | 1.95 | 0 | no |
| steadykv | loss | 7.30 | 13.6 | 50.7 | 0 | 0 | 1 | 14.5 | 397 | 0 | 0.00 | 0.00 | 2.14 | 0 | CPU steal 2% |
| steadykv | none | 6.85 | 12.0 | 46.1 | 0 | 0 | 0 | 13.1 | 397 | 0 | 0.00 | 0.00 | 1.90 | 0 | CPU steal 3% |
| steadykv | disk-stall | 6.85 | 11.6 | 58.9 | 0 | 0 | 1 | 12.5 | 397 | 0 | 0.00 | 0.00 | 1.57 | 0 | no |
| steadykv | loss | 7.10 | 12.4 | 30.7 | 0 | 0 | 1 | 13.3 | 406 | 0 | 0.00 | 0.00 | 1.97 | 0 | no |

## Triggers

The same with `--keys 1000000 --duration 10s`, on 30 CPUs beside a test run on the other two. Changing the loss rules lengthened `loss-spike`. 19000x5, then 40000x2:

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | kill:follower | 7.74 | 328 | fail | 1263 | 0 | 0 | 479 | 373 | 13288 | 0.00 | 1000 | 3.01 | 0 | schedule lag p99 27.4 ms; one-second schedule lag p99 66.6 ms |
| steadykv | leader-change | 6.46 | 10.5 | 14.8 | 0 | 0 | 1 | 11.3 | 373 | 0 | 320 | 0.00 | 1.33 | 0 | no |
| steadykv | loss-spike | 7.17 | 639 | 1507 | 6 | 0 | 0 | 852 | 2359 | 0 | 3160 | 840 | 1.63 | 0 | no |
| steadykv | overload | 9.22 | 26.6 | 57.3 | 0 | 0 | 0 | 73.7 | 381 | 0 | 5001 | 0.00 | 2.91 | 0 | no |
| steadykv | connect | 29.4 | fail | fail | 30913 | 0 | 0 | 9961 | 549 | 0 | 13220 | 0.00 | 7.23 | 0 | schedule lag p99 4588 ms; one-second schedule lag p99 4850 ms |
| steadykv | rolling-restart | 7.74 | 133 | 688 | 0 | 0 | 1 | 135 | 373 | 64170 | 53089 | 911 | 3.17 | 0 | 6 generator collections; schedule lag p99 69.6 ms; one-second schedule lag p99 647 ms |
| steadykv | kill:follower | 7.42 | 152 | fail | 1311 | 0 | 0 | 283 | 381 | 11809 | 0.00 | 1000 | 3.39 | 0 | schedule lag p99 12.9 ms |
| steadykv | leader-change | 6.46 | 11.0 | 47.6 | 0 | 0 | 1 | 12.3 | 373 | 0 | 317 | 0.00 | 1.65 | 0 | no |
| steadykv | loss-spike | 7.55 | 852 | 1606 | 74 | 0 | 0 | 1491 | 5767 | 0 | 5992 | 8.46 | 1.41 | 0 | no |
| steadykv | overload | 9.86 | 25.3 | 28.9 | 0 | 0 | 0 | 47.1 | 377 | 0 | 5001 | 0.00 | 3.94 | 0 | no |
| steadykv | connect | 18.2 | fail | fail | 24667 | 0 | 0 | 8782 | 389 | 0 | 11433 | 0.00 | 6.34 | 0 | schedule lag p99 4719 ms; one-second schedule lag p99 4981 ms |
| steadykv | rolling-restart | 8.13 | 114 | 647 | 0 | 0 | 2 | 117 | 385 | 68463 | 48955 | 1045 | 3.52 | 0 | 6 generator collections; schedule lag p99 64.5 ms; one-second schedule lag p99 590 ms |
| steadykv | kill:follower | 7.68 | 81.9 | fail | 1236 | 0 | 0 | 62.5 | 377 | 4065 | 0.00 | 1000 | 2.59 | 0 | schedule lag p99 5.82 ms |
| steadykv | leader-change | 7.10 | 11.8 | 24.3 | 0 | 0 | 1 | 13.3 | 377 | 0 | 327 | 0.00 | 1.92 | 0 | CPU steal 3% |
| steadykv | loss-spike | 7.55 | 705 | 1688 | 45 | 0 | 0 | 1376 | 4850 | 0 | 5185 | 815 | 1.94 | 0 | no |
| steadykv | overload | 9.98 | 33.8 | 41.0 | 0 | 0 | 0 | 63.5 | 385 | 0 | 5003 | 0.00 | 3.39 | 0 | no |
| steadykv | connect | 8.96 | fail | fail | 14801 | 0 | 0 | 7799 | 4719 | 0 | 10627 | 0.00 | 5.31 | 0 | schedule lag p99 3867 ms; one-second schedule lag p99 4260 ms |
| steadykv | rolling-restart | 7.30 | 41.0 | 532 | 0 | 0 | 1 | 42.5 | 377 | 71703 | 43308 | 8692 | 2.85 | 0 | 6 generator collections; schedule lag p99 10.9 ms; one-second schedule lag p99 504 ms |

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | kill:follower | 7.42 | 150 | fail | 1004 | 0 | 0 | 154 | 401 | 15964 | 0.00 | 1000 | 3.23 | 0 | schedule lag p99 10.8 ms |
| steadykv | leader-change | 6.34 | 10.2 | 10.9 | 0 | 0 | 1 | 11.0 | 397 | 0 | 315 | 0.00 | 1.38 | 0 | no |
| steadykv | loss-spike | 7.10 | 672 | 1688 | 20 | 0 | 0 | 991 | 2753 | 0 | 4180 | 820 | 1.42 | 0 | no |
| steadykv | overload | 10.1 | 33.8 | 43.0 | 0 | 0 | 0 | 63.5 | 442 | 0 | 5002 | 0.00 | 3.94 | 0 | no |
| steadykv | connect | 41.5 | fail | fail | 43097 | 0 | 0 | 10748 | 0.00 | 0 | 13092 | 0.00 | 7.04 | 0 | schedule lag p99 4981 ms; one-second schedule lag p99 5112 ms |
| steadykv | rolling-restart | 10.5 | 1065 | 3277 | 104 | 0 | 1 | 1147 | 438 | 136986 | 47728 | 0.00 | 5.44 | 0 | 5 generator collections; schedule lag p99 852 ms; one-second schedule lag p99 1458 ms; CPU steal 4% |
| steadykv | kill:follower | 8.00 | 133 | fail | 1225 | 0 | 0 | 88.1 | 401 | 7969 | 0.00 | 1000 | 3.30 | 0 | schedule lag p99 10.8 ms; CPU steal 2% |
| steadykv | leader-change | 6.66 | 10.8 | 11.5 | 0 | 0 | 1 | 11.9 | 406 | 0 | 316 | 0.00 | 1.58 | 0 | no |
| steadykv | loss-spike | 7.30 | 647 | 1540 | 2 | 0 | 0 | 811 | 2490 | 0 | 3201 | 799 | 1.81 | 0 | no |
| steadykv | overload | 12.9 | 59.4 | 73.7 | 0 | 0 | 0 | 315 | 582 | 0 | 5002 | 0.00 | 4.22 | 0 | schedule lag p99 6.40 ms |
| steadykv | connect | 250 | fail | fail | 44522 | 0 | 0 | 9830 | 1212 | 0 | 12957 | 43.3 | 5.57 | 0 | schedule lag p99 4981 ms; one-second schedule lag p99 5177 ms |
| steadykv | rolling-restart | 9.34 | 664 | 1688 | 3 | 0 | 1 | 778 | 885 | 130600 | 37575 | 4425 | 4.80 | 0 | 5 generator collections; schedule lag p99 434 ms; one-second schedule lag p99 909 ms |
| steadykv | kill:follower | 7.87 | 120 | fail | 956 | 0 | 0 | 93.2 | 406 | 8000 | 0.00 | 1000 | 2.37 | 0 | schedule lag p99 11.3 ms; CPU steal 2% |
| steadykv | leader-change | 6.46 | 10.6 | 14.5 | 0 | 0 | 1 | 11.8 | 401 | 0 | 320 | 0.00 | 1.49 | 0 | no |
| steadykv | loss-spike | 7.87 | 926 | 1802 | 169 | 0 | 0 | 1556 | 11665 | 2 | 8383 | 617 | 2.11 | 0 | no |
| steadykv | overload | 9.34 | 27.6 | 69.6 | 0 | 0 | 0 | 77.8 | 418 | 0 | 5001 | 0.00 | 2.98 | 0 | no |
| steadykv | connect | 598 | fail | fail | 58828 | 0 | 0 | 10093 | 778 | 0 | 12976 | 23.6 | 6.91 | 0 | schedule lag p99 4981 ms; one-second schedule lag p99 5177 ms |
| steadykv | rolling-restart | 8.96 | 844 | 2261 | 18 | 0 | 2 | 926 | 504 | 114281 | 46730 | 0.00 | 4.80 | 0 | 5 generator collections; schedule lag p99 655 ms; one-second schedule lag p99 1196 ms; CPU steal 2% |

## Fleet 19000x5, full size: 0.2.0 (1ec615f) and 727cfd4

A fresh 32-core AMD EPYC VM (128 GiB, ext4) that ran nothing else; its host has other tenants. Rows are in run order; no run was repeated.
The host took 26-39% of the CPU time (steal) in the first three runs, and at most 0.1% in the last three.

    go build -o bin/ ./cmd/...    # in each checkout; nftables and iproute2 installed; steadykv-bench is 727cfd4's for both
    steadykv-bench fleet --server $PWD/bin/steadykv --idle-memory --windows none,disk-stall,loss --json FILE    # 0.2.0: --windows none

Times are in ms; "fail" is a failed request at that percentile. Every window had 0 lost leases and 0 wrong answers; every run exited with 0.

| Run | Server | Window | Write p50 | Write p99 | Worst second p99 | Seconds over 100 ms, of 60 | Failed writes | Leader changes | Watch p99 | Common key max | Stream restarts | Recovery | Echo p99 | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | none | fail | fail | fail | 60 | 855,207 | 6 | 74,449 | 72,352 | 324,581 | fail | 37.9 | steal 39%; 96% busy; schedule lag p99 4,981 |
| 1 | 727cfd4 | none | 197 | 1,049 | 1,458 | 49 | 60 | 0 | 2,359 | 1,376 | 0 | 51,000 | 33.8 | steal 37%; schedule lag p99 147 |
| 1 | 727cfd4 | disk-stall | 3,310 | fail | fail | 60 | 133,544 | 1 | 5,898 | 2,327 | 52 | fail | 25.1 | steal 39%; 90% busy; schedule lag p99 4,981 |
| 1 | 727cfd4 | loss | 967 | fail | fail | 60 | 9,611 | 1 | 6,423 | 10,486 | 10,121 | fail | 25.9 | steal 36%; schedule lag p99 2,425 |
| 2 | 0.2.0 | none | 3,801 | fail | fail | 54 | 322,147 | 3 | 69,206 | 73,400 | 251,029 | fail | 25.9 | steal 26%; schedule lag p99 4,391 |
| 2 | 727cfd4 | none | 8.06 | 12.0 | 13.8 | 0 | 0 | 0 | 12.9 | 377 | 0 | 0 | 1.89 | no |
| 2 | 727cfd4 | disk-stall | 8.32 | 13.4 | 22.0 | 0 | 0 | 1 | 14.7 | 381 | 0 | 0 | 1.98 | no |
| 2 | 727cfd4 | loss | 8.45 | 14.0 | 64.0 | 0 | 0 | 1 | 14.5 | 377 | 0 | 0 | 2.11 | no |
| 3 | 0.2.0 | none | 8.32 | 80.9 | 238 | 5 | 0 | 0 | 147 | 195 | 0 | 59,000 | 2.18 | no |
| 3 | 727cfd4 | none | 8.06 | 12.0 | 13.2 | 0 | 0 | 0 | 13.8 | 401 | 0 | 0 | 1.95 | no |
| 3 | 727cfd4 | disk-stall | 8.45 | 13.7 | 21.5 | 0 | 0 | 1 | 16.6 | 442 | 0 | 0 | 2.05 | no |
| 3 | 727cfd4 | loss | 8.58 | 13.6 | 36.4 | 0 | 0 | 1 | 15.5 | 385 | 0 | 0 | 2.21 | no |

Cells with three values are none / disk-stall / loss. Disk figures are one-second samples of /proc/diskstats, from the first window's start to the run's end.

| Run | Server | Idle connection, bytes: new; after load | Largest RSS, GB | Largest allocation rate, MB/s | Steal, % | Samples with mean disk write latency over 1 ms | Worst, ms |
|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 25,562; 48,693 | 8.91 | 83.4 | 38.5 | 90 of 98 | 8.33 |
| 1 | 727cfd4 | 5,564; 6,640 | 6.37 / 6.55 / 6.79 | 14.4 / 13.9 / 34.3 | 36.8 / 39.0 / 36.1 | 202 of 237 | 7.29 |
| 2 | 0.2.0 | 25,456; 50,785 | 8.64 | 130.3 | 26.3 | 50 of 70 | 5.10 |
| 2 | 727cfd4 | 5,560; 4,436 | 6.09 / 6.20 / 6.26 | 9.8 / 9.9 / 12.1 | 0.0 | 1 of 201, after the last window | 2.88; 0.30 in windows |
| 3 | 0.2.0 | 25,302; 38,275 | 8.28 | 163.1 | 0.1 | 1 of 68, after the window | 3.34; 0.21 in the window |
| 3 | 727cfd4 | 5,763; 4,550 | 6.15 / 6.25 / 6.31 | 10.5 / 10.7 / 11.2 | 0.1 | 0 of 195 | 0.43 |

## Cases 1 and 2: 0.2.0 (1ec615f) and 727cfd4

Another fresh VM of the same kind. Left out for time: resume-narrow, event-delete, event-revoke, and case 4 (observe). etcd was not run.

    steadykv-bench operations --server $PWD/bin/steadykv --baseline-fsync --keys 30000 --watches 15000 --leases 2000 --read-rate 300 --write-rate 3000 --warmup 1s --compaction-interval 0 --operations resume-wide,event-expiry

Cells are the operation's time, then the other clients' write p99, in ms. Rows are in run order; no run was repeated. No lease was lost.

| Run | Server | resume-wide, 4,000 streams | event-expiry, 1,000,000 keys | The lock's expiry delay | Failed writes in that expiry | resume-wide, 100 | event-expiry, 1,000 | CPU wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 1,083; 178 | 5,110; fail | 4,925 | 7,622 | 29.0; 12.9 | 19.9; 16.9 | 2.9 |
| 1 | 727cfd4 | 107; 92.2 | 3,485; 16.9 | 81 | 0 | 19.4; 11.4 | 59.3; 11.5 | 0.6 |
| 2 | 0.2.0 | 1,288; 80.9 | 4,337; fail | 4,155 | 7,439 | 33.0; 12.2 | 10.7; 12.4 | 0.6 |
| 2 | 727cfd4 | 103; 79.9 | 3,354; 16.6 | 66 | 0 | 14.0; 12.2 | 60.7; 11.4 | 0.2 |
| 3 | 0.2.0 | 732; 84.0 | 4,637; fail | 4,445 | 7,448 | 21.8; 12.2 | 14.5; 11.4 | 0.3 |
| 3 | 727cfd4 | 109; 91.1 | 30,117; 2,458 | 3,571 | 0 | 12.4; 12.4 | 61.8; 12.5 | 767 |

In the last run the VM's CPUs waited 767 s for the host and ran for 416 s. An 85 s timeout ended that run during the final read-back, after all
measurements, so its read-back check is incomplete. The other five exited with 0.

## Few connections

Three alternating runs on another machine, with the generator of 0.2.0. The first is the whole reference load for 60 s with a stalling leader.
The second is 72,000 writes/s of 256 B for 20 s; its latency was not recorded.

| Server | Write p99 | Worst second | CPU per write | CPU per write at 72,000/s |
|---|---|---|---|---|
| 0.2.0 | 14.3, 24.6, 40.4 | 41, 74, 119 | 0.48, 0.46, 0.57 | 0.160, 0.158, 0.167 |
| `727cfd4` | 13.8, 13.1, 17.9 | 40, 22, 38 | 0.49, 0.44, 0.58 | 0.151, 0.148, 0.164 |

## With the routing policy and the client budgets

One run each at 5fc507a, on tmpfs as above, beside other tests. `--generator-memory 38` was too little for 40000x2, whose generators then
collected garbage in every window; that series was not repeated. 19000x5, then 40000x2:

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | none | 7.36 | 14.6 | 38.9 | 0 | 0 | 0 | 20.7 | 389 | 0 | 0.00 | 0.00 | 2.75 | 0 | no |
| steadykv | disk-stall | 7.23 | 13.8 | 94.2 | 0 | 0 | 1 | 17.4 | 397 | 0 | 0.00 | 0.00 | 2.08 | 0 | no |
| steadykv | loss | 7.17 | 12.5 | 37.9 | 0 | 0 | 1 | 16.9 | 389 | 0 | 0.00 | 0.00 | 2.05 | 0 | no |

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | none | 7.42 | 21.5 | 373 | 0 | 0 | 0 | 24.6 | 397 | 0 | 0.00 | 59000 | 2.40 | 0 | 5 generator collections; one-second schedule lag p99 295 ms |
| steadykv | disk-stall | 7.94 | 18.2 | 199 | 0 | 0 | 1 | 19.7 | 401 | 0 | 0.00 | fail | 2.88 | 0 | 4 generator collections; one-second schedule lag p99 131 ms |
| steadykv | loss | 7.87 | 40.4 | 252 | 0 | 0 | 1 | 41.5 | 401 | 0 | 0.00 | 59000 | 2.66 | 0 | 4 generator collections; one-second schedule lag p99 201 ms |

The triggers, with `--keys 1000000 --duration 10s`, first ran at that commit beside test suites of equal priority, at a load average of 55 to 140.
The second series ended early, because the request that injects its loss timed out.

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | connect | 20.0 | fail | fail | 39454 | 0 | 0 | 9699 | 8520 | 0 | 13484 | 0.00 | 7.10 | 0 | schedule lag p99 4915 ms; one-second schedule lag p99 5112 ms |
| steadykv | kill:follower | 9.73 | fail | fail | 1623 | 0 | 0 | 1114 | 365 | 20790 | 0.00 | 3000 | 5.31 | 0 | schedule lag p99 137 ms; one-second schedule lag p99 319 ms |
| steadykv | rolling-restart | 22.3 | 1098 | 1638 | 0 | 0 | 1 | 1114 | 520 | 64646 | 46451 | fail | 7.36 | 0 | 6 generator collections; schedule lag p99 926 ms; one-second schedule lag p99 1458 ms |
| steadykv | leader-change | 8.83 | 18.7 | 25.1 | 0 | 0 | 1 | 22.0 | 389 | 0 | 323 | 0.00 | 3.01 | 0 | no |
| steadykv | loss-spike | 8.83 | 463 | 1540 | 2 | 0 | 0 | 680 | 377 | 0 | 2184 | 816 | 3.20 | 0 | no |
| steadykv | overload | 108 | 1917 | fail | 3792 | 0 | 0 | 3506 | 3113 | 0 | 5021 | 1979 | 6.91 | 0 | schedule lag p99 75.8 ms; one-second schedule lag p99 101 ms |

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | connect | 2294 | fail | fail | 142053 | 0 | 0 | 8651 | 7143 | 0 | 18874 | 8126 | 9.09 | 0 | 5 generator collections; schedule lag p99 5112 ms; one-second schedule lag p99 6226 ms |
| steadykv | kill:follower | 12.8 | fail | fail | 2081 | 0 | 0 | 459 | 430 | 15901 | 0.00 | 3000 | 6.66 | 0 | schedule lag p99 48.6 ms; one-second schedule lag p99 66.6 ms |
| steadykv | rolling-restart | 41.0 | 5046 | fail | 8325 | 0 | 1 | 5571 | 11534 | 130627 | 45150 | 3850 | 8.58 | 0 | 5 generator collections; schedule lag p99 1688 ms; one-second schedule lag p99 2294 ms; CPUs 90% busy |
| steadykv | leader-change | 8.32 | 19.5 | 28.9 | 0 | 0 | 1 | 21.0 | 401 | 0 | 321 | 0.00 | 2.85 | 0 | no |

They were therefore repeated at fc9edba, on 30 CPUs beside a test run on the other two:

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | connect | 926 | fail | fail | 79125 | 0 | 0 | 10355 | 8913 | 0 | 16139 | 0.00 | 6.59 | 0 | schedule lag p99 5112 ms; one-second schedule lag p99 5571 ms |
| steadykv | kill:follower | 7.94 | fail | fail | 1626 | 0 | 0 | 22.5 | 377 | 287 | 0.00 | 1000 | 2.50 | 0 | no |
| steadykv | rolling-restart | 9.73 | 39.9 | 117 | 0 | 0 | 2 | 47.6 | 385 | 62223 | 37568 | 0.00 | 4.80 | 0 | schedule lag p99 7.30 ms |
| steadykv | leader-change | 6.98 | 12.3 | 16.9 | 0 | 0 | 1 | 14.1 | 377 | 0 | 327 | 0.00 | 1.73 | 0 | no |
| steadykv | overload | 19.2 | 147 | 233 | 0 | 0 | 0 | 1851 | 1737 | 0 | 5002 | 0.00 | 5.18 | 0 | schedule lag p99 17.2 ms |
| steadykv | loss-spike | 7.17 | 442 | 1524 | 3 | 0 | 0 | 664 | 377 | 0 | 2155 | 845 | 1.81 | 0 | no |

| Server | Window | Write p50 | Write p99 | Worst second p99 | Failed writes | Lost leases | Leader changes | Watch p99 | Common key max | Stream restarts | Trigger | Recovery | Echo p99 | Wrong answers | Tainted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| steadykv | connect | 434 | fail | fail | 49256 | 0 | 0 | 10486 | 8192 | 0 | 12977 | 23.1 | 5.63 | 0 | schedule lag p99 4981 ms; one-second schedule lag p99 5112 ms |
| steadykv | kill:follower | 7.36 | 190 | fail | 1425 | 0 | 0 | 172 | 397 | 15932 | 0.00 | 2000 | 2.30 | 0 | schedule lag p99 16.9 ms |
| steadykv | rolling-restart | 8.06 | 45.6 | 2163 | 8 | 0 | 2 | 1016 | 909 | 134016 | 33325 | 0.00 | 4.35 | 0 | no |
| steadykv | leader-change | 6.72 | 11.5 | 14.6 | 0 | 0 | 1 | 12.4 | 397 | 0 | 317 | 0.00 | 1.62 | 0 | no |
| steadykv | overload | 12.0 | 65.0 | 90.1 | 0 | 0 | 0 | 119 | 426 | 0 | 5002 | 0.00 | 4.03 | 0 | schedule lag p99 7.04 ms |
| steadykv | loss-spike | 6.98 | 442 | 1491 | 1 | 0 | 0 | 664 | 397 | 0 | 2154 | 846 | 1.98 | 0 | no |

Beside all these series, a second cluster served 300 writes/s for 30 minutes at 5fc507a: p99 11.4 ms, worst second 37.9 ms, no leader change and no moved stream.

`--shape 40000x2 --sidecars --keys 400000` at 5fc507a **collapsed without a fault**: 404,547 calls failed, 2,036 leases expired, and copies were 12% of the calls.
The generators with their sidecars took 18 cores and the members 12, beside other tests, so no processor was idle. Whether saturation was the only cause is unknown.
