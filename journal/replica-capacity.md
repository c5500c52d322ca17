# Joins, growth and failures of replicas

A model ran and read all of these. Unless noted, the machine had other work, and 0-14% of CPU steal.

## The voters' write p99

With 32 replicas it had risen from 4-13 to 26-65 ms. That was the layout: five voters and the generator shared six CPUs. With one CPU for each, and six others for all replicas
(`steadykv-bench replicas --member-cpus ... --replica-cpus ...`, 5,000 writes/s of 256 B, one run each):

| Peer links | No replica | 16 join | 32 replicas | Leader's bytes, CPU per write |
|---|---|---|---|---|
| Plain, no steal | 2.7 | 22 | 5.2 | 1.02, 1.06 |
| TLS; 1, 5 and 6% steal | 8.5 | 19 | 17 | 0.99, 1.02 |

The tail of a join was real. In a profile of the voters, peer TLS handshakes were the largest part: 84 ms on each for 16 joiners, all within a moment. Without TLS the tail vanished.

| Option | Result |
|---|---|
| A member limits the rate of peer handshakes | Not built. It cannot tell a joiner from a voter before the handshake, so anyone who reaches the port could delay a voter's reconnection. |
| **A joiner waits 150 ms for each other learner that has not started** | Chosen. The answer to its addition has that count. Sixteen are ready after 3 s instead of 2 s. |

| Write p99 in ms while 16 join, 1,000 writes/s, alternated | Before | After |
|---|---|---|
| Five voters on two CPUs, TLS | 73, 91, 93 | 42 (25% steal), 16, 17 |
| On one CPU, TLS; 29 without replicas | 248 | 108 |
| On two CPUs, plain | 11 | 8 |

Replicas that restart at once are not spaced, and were not measured.

## Growth from 4 to 16 replicas

`steadykv-bench replica-capacity` gives each replica one CPU and a generator process. All together write 4,000 times a second. A rate passes if the worst generator's p99 is under 100 ms.
A watch has its own connection and ten events a second, so that a replica can merge few of them.

| Run | Kind | 4 replicas | 16 | Growth |
|---|---|---|---|---|
| An idle machine with 32 CPUs, 13 of them for the generators; three voters | Reads/s | 80,000 | 269,000 | 3.36 |
| The same | Deliveries/s | 189,000 | 431,000 | 2.29 |
| 24 CPUs, 6 for the generators; five voters | Deliveries/s | 160,000 | 431,000 | 2.70 |
| Each generator on the CPU of its replica; five voters | Deliveries/s | 94,000 | 357,000 | 3.81 |
| `9b7d9343`; three voters and the generators share 16 CPUs, beside tests of low priority | Deliveries/s | 169,000 | 588,000, unconfirmed | 3.47 |

**The goal of 3.2 is met for reads in one run, and is not established for deliveries.** Each row is one run.

- The first run gave a generator four times the writes with 4 replicas as with 16, so its hot keys merged more events. Now each has the same. Its two repetitions timed out without a result.
- A generator needs 80-90% of its replica's CPU time for deliveries. In the second run the 16 filled their six CPUs, with a schedule lag of 25 ms, while the replicas were 71% busy.
- A generator on its replica's CPU has no such limit, but flatters the ratio: 4 replicas passed a step at 122,000 and failed two confirmations, and against that step the growth is 2.93.
  A repetition, which did not finish, passed 106,000 and failed 128,000. Near the limit a generator starves its replica, which then drains, and p99 is 5 s.
- In the last row, 16 replicas passed steps of 3 s at 531,000 and 588,000 and failed at 647,000, with 0.82 CPUs each and a schedule lag of 5 ms. The run's time limit came before the confirmation.
- An event with over 256 watches on a replica is [paced](watch-fleet.md), and then takes up to 400 ms at any load.
- One CPU serves about 20,000 reads/s. At three times that, it answered 8,600 and refused the rest.

## A third of the replicas fail

`steadykv-bench fleet --package --replicas N --windows kill-replicas,freeze-replicas`: mutual TLS, leases of 10 s, ten updates a second of the common key, windows of 13-15 s.
No window lost a lease or an event, or gave a wrong answer.

| Replicas, agents, writes/s | A replica's CPU share: before, after | Failed calls: kills; freezes | Write p99, ms |
|---|---|---|---|
| 6, 2,400, 3,000 | 0.46, 0.60 | 0, 0; 0, 0 | 150-170; 101 without a fault |
| 3, 2,000, 3,000 | 0.61, 0.75-0.87 | 0, 0; 0, **85** | 152-397; 42 |
| 6 with two CPUs, 9,000, 15,000 | 0.66-0.76, 0.91-0.95 | **4,747, about 10,000; 10,515, about 15,000** | fail; 49 and 3,047 |
| 3, 4,000, 6,000 | 0.92, 0.99 | **20,418**; not completed | fail, also without a fault |

Nearly all failures are `too many requests` from a saturated survivor. In the third row the generators were saturated too, and up to 3.9 s late, so they sent bursts.
The package does not repeat a refused call beyond its budget, because all agents would. So the survivors need the capacity for the whole load, and for the handshakes and resumed watches of the first seconds.

## With the bounded feed

One run each at 8d1bfe49, on 12 reserved CPUs of a machine that other work kept busy, without steal.

| `replicas`, 5,000 writes/s of 256 B, plain links, six CPUs for all replicas | No replica | 16 join | 32 replicas |
|---|---|---|---|
| Leader's bytes and CPU per write | 1, 1 | 1.02, 0.96 | 0.92, 0.98 |
| Write p99 in ms | 23 | 36 | 87 |

Even the first p99 is eight times that of the earlier run, and the cause of the last was not examined.

With three voters, six replicas, 2,400 agents and 3,000 writes/s, two kills and two freezes of a third lost no write, event or lease. A survivor's CPU share rose from 0.45 to 0.52-0.60.
Write p99 was 1,442 and 223 ms with kills, 152 and 96 with freezes, and 117 without a fault. In the first kill the generator was itself 1.3 s late. Survivors near their limit were not measured again.
