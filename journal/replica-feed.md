# Learners as the serving tier

## Problem

200,000 agents need more machines for their connections than there are voters. Learners served every call correctly, but at `ce72930` 16 of them made the
leader send five times the bytes per write, and 40 did not all start to serve. All pairs of members probed at 100 Hz. A probe held 32 links, so the 29th learner
could not be relayed. Four dead learners kept a slow voter from draining, and one held the cluster version and the trimming of every log.

## Options

| Option | Result |
|---|---|
| A stateless proxy tier | Not built. It pays the same socket cost, needs its own history and permission checks, and still sends every distinct watch and read to a voter. |
| Followers feed all learners (a prototype) | The leader's cost stayed flat up to 40. Two followers would feed 30 each, and a learner heard no other learner, so it could not redirect a client. |
| A tree that learners negotiate | Not built. It needs links on demand between any two learners, and refusals that name a next candidate. |
| **A plan from the configuration, within groups** | Chosen. Every learner computes the same sources, so there is nothing to agree on, and the links are fixed. |

## Design

- **A feed message is an append that the leader could have sent.** A source sends only committed entries, and only once it has committed in its term. The learner
  then uses a follower's code for gaps, conflicts, recoveries and imports. `model/feed.go` checks this rule and that of read indexes; weakening either gives a counterexample.
- **The leader keeps a heartbeat of 5 Hz.** Promotions, foreign disks, removals and the stop of an outdated release therefore work unchanged.
- **Groups** of at most 8 in one zone link to each other. A learner's source is a voter or has a lower ID, which excludes cycles in every configuration.
- **Selection** only affects speed. Lag is the source's announced commit index against what any probe or heartbeat has shown. The learner's own index would
  make it leave a good source while it works off a backlog. After two slow sources it stays, because the cause is then the load or the learner.
- **Trimming** keeps the last 0.6 to 1.2 s for learners, whatever their progress. A learner imports only after two sources have lacked its next entry.
- **Tokens** travel within a group and along subscriptions. **Hashes** are reported only by voters; a learner still stops if they outvote it.
  **Proposer sessions** needed no change: 256 exceed the 64 members, and a forgotten session admits new batches.
- **`steadykv replica` ignores `--max-learners`.** Raising that default would change what etcd's `member add --learner` returns. The configuration marks each replica, because one would otherwise fill the limit and block kubeadm's joins.

## What failed

| First version | Symptom | Fix |
|---|---|---|
| A learner repeated its requests only when its own source changed | A write waited 500 ms when the source's source failed | Sources pass on each reset of their route |
| Probes at 10 Hz on an unchanged transport | A datagram without an acknowledgement for 40 ms counts as a UDP fault, so all were copied to TCP: the idle leader sent 4,600 packets/s with 32 learners | A sparse link allows 200 ms more: 2,830 packets/s |
| No rule for drains during a join | One of 16 joiners drained itself for the load of its import, and was ready after 35 s. Another copied from the leader, the first peer that it heard. Write p99 was 56 ms. | No drain before a learner is ready, and 500 ms for the first probes: 5 to 7 s, and 20 to 31 ms |
| A learner asked only its links for a damaged value | It never learned that a value is lost (simulator seed 10158) | It dials the other groups for that call |
| The simulator promoted its learners without a bound | With 7 voters it declared `disk-copies` 2 and restored 3 disks, which loses writes as documented | Promotions keep its bound of voters |
| Each member confirms every 150 ms that auth is disabled | 32 learners caused over 200 rounds/s on an idle leader | The wall clock aligns these reads. With a padded ping every 30 s instead of every second, the idle leader fell from 0.23 to 0.12 cores (0.08 without learners). |
| Sources served joins at full speed, two imports at a time | With four followers on one CPU, write p99 was 158 ms during imports and 264 ms during replays, in which the leader sent 318 MB | One paced import, a rate for replays, and no window before the leader is known. The leader sent 24 MB, but p99 stayed at 118 and 258 ms; see below. |
| A joiner waited 5 s for a busy source | 16 copies of 100 MB took 28 s, while sources were idle | It tries the next after 500 ms: 11 s, in another layout of CPUs |

## Figures

All are single runs of 3 to 12 s on a machine that other work kept busy. A model ran and read them. Saturation enlarges batches, which explains ratios below 1.

| Setup | Leader's bytes, CPU per write with 32 learners against none | Write p99 in ms |
|---|---|---|
| 1,000 writes/s of 256 B, peer TLS, a CPU for the leader and one for all followers; four runs as the work went on | 1.06, 1.15; 0.88, 0.92; 0.91, 1.10; 0.84, 0.85 | 7-9 without, 27-44 with: the followers' CPU is saturated |
| `steadykv-bench replicas`, 1,000/s of 4 KB, before and after the pacing | 1.05, 1.10; 0.98, 0.67 | Without, joining, with 32: 4, 56, 11; 4, 16, 26 |
| The same, 5,000/s of 256 B | 0.98, 0.97; 0.97, 0.83 | 7, 50, 11; 13, 28, 65 |
| 16 join 100 MB, peer TLS, a CPU for each voter | | 6 by replay (13 s), 19 by import (11 s) |
| 16 join an **empty** store, peer TLS, one CPU for all followers | | 211 |

The last row shows that the remaining tail was the start, not the copy. [Later runs](replica-capacity.md) found its cause, and separated the replicas' cost from that of shared CPUs.

## Open

- A learner spaces its writes by 0.75 ms while they overlap. That bounds the entries per second, but showed no gain at 8,000 writes/s over 8 learners.
- Reads of a lease's remaining time, membership changes and the check after an outage go to the leader directly.
- Every learner links to every voter, and the voters that hold idle records poll each learner. Both are linear.
- A member's idle cost is mostly wake-ups: about 0.1 cores for a learner on the test machine.

## Rules and limits at 0cbe9992

### The feed

From cluster version 4, every learner works as follows. Before that, the leader sends each one its entries, and `--max-learners` limits replicas too.

| Subject | Rule |
|---|---|
| Source | A replica gets committed entries from a follower of its zone, or else from a replica of its group. The leader is the last resort. A source normally feeds at most 4, and never over 16. Status has its ID in `source`. |
| Switch | A replica leaves a source after 120 ms of silence, 80 ms of lag, or 120 ms without the answer to a read. It returns after 3 to 10 s. |
| Requests | The source merges reads and renewals, and passes writes on. Reads stay linearizable. |
| Groups | A group has up to 8 replicas of one zone. A replica links only to its group and the voters, and probes them every 100 ms. Only a minority of a group drains. |
| Joins | Replicas that join at once start 150 ms apart. A member copies its state to one replica at a time, and slows down when it is busy. The leader does so only if no other member can. |
| Isolation | No replica holds back a voter's trimming or drain. One that is silent for 5 s holds no [cluster version](../docs/upgrade.md#the-cluster-version) down. If it returns with an older release, it stops. |
