# A fleet's connections

These figures describe the commits that they name. The manual has the [latest ones](../../docs/performance.md).

`steadykv-bench fleet` runs one stock clientv3 for each machine, with mutual TLS, a lease, 7.5 narrow watches on average, and one
key that all agents watch. Together they make 15,000 writes/s of 4 KB over 2 million keys. There are two shapes: 19,000 agents with five
endpoints (19,000 connections on each member), and 40,000 with two (16,000). **40,000 connections on one member are extrapolated.**

```sh
bin/steadykv-bench fleet --shape 19000x5 --windows none,disk-stall,loss --runs 3 --idle-memory   # needs root, 32 cores and 85 GB
bin/steadykv-bench fleet --scale 0.05 --duration 10s
bin/steadykv-bench fleet --scale 0.1 --package --replicas 6 --windows kill-replicas,freeze-replicas
```

Cells list each 60 s run's write p99 in ms; "fail" means that over 1% failed. Faults hit the leader, and the [method](benchmarks.md#method)
is the reference load's. No run lost a lease or gave a wrong answer. The journal has every run, on
[one machine](../fleet-one-machine.md) and on [separate ones](../fleet-separate-machines.md).

## One machine

| Shape | Data on | No fault | Disk stalls | 30% loss | Worst second |
|---|---|---|---|---|---|
| 40000x2 | tmpfs | 12, 12, 12 | 13, 13, 12 | 20, 14, 12 | 70 |
| 19000x5 | tmpfs | 11, 11, 11 | 12, 12, 12 | 13, 12, 13 | **147** |
| 19000x5 | One shared disk | 12, 12 | 13, 14 | 14, 14 | 64 |
| 19000x5 | The same, with 36-39% CPU steal | **1,049** | **fail** | **fail** | fail |
| 19000x5 | A shared disk that itself stalls | **614**, **672**, 17 | 17, **242**, 15 | **532, 1,081, 496** | 1,376 |

These runs are of commit `727cfd4`; the journal has single later ones. Every sync has the baseline delay. The tmpfs runs compact every 15 s, and the others every minute. In the first three rows no write
failed, narrow watches had a p99 of at most 21 ms, and the common key reached every agent within 0.45 s. Two of those 24 runs had a second over 100 ms.
A member took at most 6.3 GB, allocated at most 13 MB/s, and spent 6 to 8 KB on an idle connection with its streams.

## Separate machines

Five members and five generators each had 8 virtual cores (commit `d6e3b5b`). The worst member lost 12-48% of its CPU time to steal, and a plain TCP echo had
a p99 of 9-64 ms. **Four of 23 runs miss the promise of 100 ms.** No write failed. The capped disk had a million keys.

| Shape | No fault | Disk stalls | 30% loss | Disk at 10 IOPS |
|---|---|---|---|---|
| 19000x5 | 51, 86, 77 | 41, 73, 63 | 68, 79, 62 | **164**, 51, 40 |
| 40000x2 | 46, 62, 39 | 77, **111, 211** | 76, 55, 49 | **112**, 72 |

With one slow member, 19,000 agents and 500,000 keys, one run each:

| Fault | Leader | Follower | Failed writes |
|---|---|---|---|
| 40 ms on what it sends, for 48 s | 64 | 84 | 0 |
| 200 ms on all its traffic, for 48 s | 83 | 61 | 0 |
| Stopped for 150 of every 200 ms | 98 | 95 | 0 |
| Stopped for 1 s of every 3 s, beside a leader with 29-39% steal | **fail** | **623** | 9,082; 20 |
| Disk at 20 IOPS, with attempts to page out the executable | 46 | **100** | 0 |
| 30% loss on all its links | **137** | **133** | 1; 25 |
| Interface at 100 Mbit/s | **172** | 57 | 273; 72 |
| Interface at 10 Mbit/s | **4,915** | **fail** | 8,921; 12,537 |

At 10 Mbit/s, writes fail for 14 s, and earlier commits lost up to 22 leases.

## Disturbances

Each cell is the worst of five to seven runs of both shapes: the seconds from the end of the disturbance until p99 was under 100 ms, and the failed
writes. There were a million keys, on tmpfs for the one machine. On separate machines, a third of the runs had further slow seconds later.

| Disturbance | One machine | Separate machines |
|---|---|---|
| Leader change | 0; 0 | 0; 0 |
| Killed member | 1.0; 1,311 | **7.9**; 1,978 |
| 20% loss on all links for 2 s (3-8 s on one machine) | 0.8; 169 | **8.7**; 19 |
| Three times the load for 5 s | 0; 0 | 5.0; 125,597 |
| All agents connect at once, which saturates the generators | 0; 58,828 | 2.6; 17,312 |
| Rolling restart | **8.7**; 104 | 0; 1,269 |

With two endpoints for each agent, latency twice rose to seconds, for 5 s after a kill and for 9 s in a rolling restart.
