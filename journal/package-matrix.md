# The fault matrix of the Go package and the proxy

## Question

The goal is a write p99 under 25 ms over the 60 s from a fault's onset, a worst second under 250 ms, no watch 2 s late, and no lost call or lease.
Which cells miss it, and is the time spent in the client or in the members? A model made and read these runs.

**Each cell is one run, with a window of 3-5 s.** The p99 of so short a window is that of the onset. So the benchmark was built with `slowDuration` at 25 ms, and a cell gives
those slow writes in seconds of load. Over a minute, the p99 is under 25 ms only below 0.6 s, and the rest of the minute can only add to that.
Cells are the worst second's p99 in ms; slow writes in s; the latest watch event in ms. Bold figures miss the goal.

## Half the reference rates

7,500 writes/s on 12 reserved CPUs of a busy machine, with 30,000 keys and 15,000 watches. The caps are half the goal's, and a quota of 10% stands for 20%.
No lease was lost, and no call failed unless stated. Steal was 0-6% unless stated, and the p99 of the generator's lag 2-36 ms.

    steadykv-bench faults --scale 0.5 --keys 30000 --watches 15000 --leases 10000 --agents 200 --data-root /dev/shm \
      --warmup 4s --duration 3s --cooldown 0s --fresh-clusters --roles leader,leader+follower --faults FAULTS --proxies 8

| Fault, with 8 proxies at `c4305615` | Leader | Leader and follower |
|---|---|---|
| 50 Mbit/s | 215; 0.28; 266 | 184; 0.33; 274 |
| 5 Mbit/s | **287**; 0.33; 336 | **487**; 0.53; 516 |
| 10% quota | **492**; **0.73**; 557 | **344**; **0.70**; 487 |
| 5% quota | 150; 0.20; 203 | 178; 0.25; 260 |
| 200 ms of delay | 147; 0.15; 215 | 229; 0.38; 311 |
| 30% loss | 58; 0.08; 80 | 133; 0.25; 215 |
| Freeze | 127; 0.12; 180 | 124; 0.14; 199 |
| Kill | 197; 0.21; 262 | 242; 0.31; 356 |
| Black hole | 133; 0.13; 158 | 152; 0.17; 231 |
| Peer cut | 166; 0.20; 532 | Not finished |

| Fault, with `--package` at `4c04bb9b` | Leader | Leader and follower |
|---|---|---|
| 50 Mbit/s | 236; 0.35; 1,016 | **1,819**; **1.69**; **2,785** |
| 5 Mbit/s | 248; 0.35; 680 | **17,373 calls failed**; **3.0**; **5,898** |
| 10% quota | **324**; 0.49; 418 | **729**; **0.96**; 1,769 |
| 5% quota | 215; 0.28; 655 | 145; 0.15; 434 |
| 200 ms of delay | 203; 0.21; 606 | 184; 0.25; 1,851 |
| 30% loss | 47; 0.05; 369 | 85; 0.12; 623 |
| Freeze | 129; 0.14; 311 | 133; 0.13; 352 |
| Kill | 184; 0.22; 227 | 141; 0.15; 184 |
| Black hole | 223; 0.34; 463 | Not finished, nor were the peer cuts |

In both capped pairs the other victim became the leader ([bug 1090](bugs/bug-1090-capped-successor.md)).

Earlier runs with `--package` had 30,000 watches and windows of 4 s:

| Fault | At `140f4a63` | At `c4305615`, with a trace of the slow calls |
|---|---|---|
| 50 Mbit/s, leader | 170; 0.19; 680 | |
| 50 Mbit/s, both | 193; 0.31; 1,704 | 174; 0.14; 1,769 |
| 5 Mbit/s, both | **1,040**; **1.93**; 1,851 (15% steal) | **754**; **0.83**; 868 |
| 10% quota, leader | **573**; **0.76**; 705 | 89; 0.13; 479 |
| 5% quota, both | **377**; 0.55; 590 | 166; 0.18; 680 |
| 200 ms of delay, leader; both | 133; 0.14; 590, and 190; 0.21; 1,802 | |
| 30% loss, both | | 70; 0.07; 729 |
| Freeze, both | **254**; 0.31; 508 | |

5,000 agents of the package with mutual TLS, one write a second each, and windows of 5 s at `c4305615`, with the trace. No call or lease was lost.

| None | 33 Mbit/s, leader | 5% quota, both | Freeze, both |
|---|---|---|---|
| 75; 0.14; 93 | 225; 0.30; 975 | **1,835**; **1.10**; **2,327** | **1,163**; 0.39; 1,950 |

## Where the time goes

The trace had the copies, outcomes and copy budget of each write over 120 ms.

| Cell | Time | What stands in the way |
|---|---|---|
| A quota or cap on the leader | The slow writes wait at healthy members, and end together just after the leader changes. | The members' time to a new leader: 155-505 ms for the same quota. No copy can help. |
| 5 Mbit/s, both | The takeover came after 480 ms. The writes of one healthy follower then took another 440 ms, while it answered pings within 1 ms. | Not explained. Its clients' other member was a victim, so they had no target for a copy. |
| 50 Mbit/s, both | Clients with both connections to the victims reached a third after 220-260 ms. | The former leader answered pings at once, so only its redirects showed the fault. |
| Quiet agents, both | The tenth with both connections to the victims waited 1.1 s, which is the stall timeout. The dial then took about 10 ms. | A handshake for each of them within 250 ms. [That rule collapsed a fleet](go-package.md#two-faulty-members), because an overload looks the same. |

The first guess, an empty copy budget, was wrong: the sampled busy clients had 7 to 89 copies left.
With zones, [the two connections are in different ones](slow-zone-clients.md), so a zone's two members no longer strand a client.

## The reference load on too few CPUs

The whole matrix ran once at `140f4a63`, with 50,000 keys and windows of 5 s. The package and the proxies ran at the same time, on 16 virtual CPUs each, with 0-2% steal.
**That was a mistake:** five members and the generator need nearly all of them. Four seconds after a follower's fault, the p99 was still 18-127 ms with the package and 20-152 ms with proxies.
So the table shows faults on a nearly saturated machine. Cells are the worst second in ms, or the failed calls. No lease was lost.

| Fault | Package: leader | Follower | Both | Proxies: leader | Follower | Both |
|---|---|---|---|---|---|---|
| 100 Mbit/s | 182 failed | 120 | 778 | 7,882 failed | 244 | 1,311 |
| 10 Mbit/s | 139 | 223 | 770 | 597 failed | 150 | 1,615 failed |
| 20% quota | 133 | 287 | 246 | 70 failed | 207 | 381 |
| 5% quota | 1,458 | 100 | 422 | 496 | 582 | 721 |
| 200 ms of delay | 201 | 76 | 438 | 152 | 82 | 291 |
| 30% loss | 115 | 127 | 1,081 | 311 | 639 | 897 failed |
| Freeze | 100 | 340 | 254 | 139 | 133 | 152 |
| Kill | 250 | 118 | 504 | 133 | 156 | 360 |
| Black hole | 154 | 54 | 119 | 178 | 160 | 166 |
| Peer cut | 121 | 73 | 240 | 246 | 31 | 150 |

Watches were over 2 s late in 6 of the package's cells and 7 of the proxies', by up to 6.5 s. The two cells with 100 Mbit/s on the leader ran first, and never recovered in their 5 s.
The package's cell was repeated twice at `4c04bb9b`, at the reference rates with 15,000 watches on 12 reserved CPUs. It gave 190; 0.32; 770 and 186; 0.29; 745, and no call failed.
The proxies' cell was not repeated.

## Not done

Three runs of each cell, windows of 60 s, the full reference load with spare CPUs, and 15,000 agents.
