# Followers that forward the leader's entries

## Problem

The leader sent each value to four followers. With W for the log's bytes per second and B for an interface, W could not exceed B/4.
A prototype in which proposers always sent their batches to all members reached 3.7 times that, but a cut of a proposer's links raised write p99 to 108-117 ms.

## Options

| Design | Limit with writes through all members | Through the leader, one follower or replicas | Cost on an idle link |
|---|---|---|---|
| The leader sends everything (0.4.0) | B/4 | B/4 | None |
| Proposers always send to all (the prototype) | 1.25 B | B/4 | Messages on 12 more links |
| The leader appends once a quorum holds the batch | 1.25 B | B/4 | One more round trip. Not built. |
| **The leader selects a forwarder while its links have a queue** | 1.25 B | B | None. One more hop while it is active. |

The last is the prototype with the decision moved to the leader, which knows its queues, each member's load and who has which entry. `node/replica/forwarding.go` has the protocol.
The Raft core sees only complete entries. It gained one lookup and a limit on a follower's window.

A reference names an entry by index and term. The batch's header and checksum would not do: one batch has variants with skipped commands, and equal checksums prove nothing.

## Results

Five members in namespaces, with every peer link capped at 300 Mbit/s each way. Values are random, with a mean of 4 KB, and syncs take 2 ms at p50 and 8 ms at p99.
Two clusters shared 12 CPUs of a busy machine, without steal. The generator's lag was under 2.4 ms at p99. No run had a wrong answer.

    steadykv-bench run --network namespaces --peer-mbit 300 --data-root /dev/shm --scale 0.01 --keys 6000 --write-rate RATE --read-rate RATE/5 \
        --random-values --lean-client --baseline-fsync --compaction-interval 3s --warmup 2s --duration 6s

| Version | Writes/s | Write p99 of each run, ms |
|---|---|---|
| ce72930 | 1,950 | 248, 31, failed |
| ce72930 | 2,100 | Failed, 2,195 |
| ce72930, with a lossy follower | 1,950 | Failed, failed |
| Forwarding | 7,800 | 15, 14, 11 |
| Forwarding | 8,600 | 13, 12, 12 |
| Forwarding, all writes through one member | 6,800 | 13, 11 |

So the rate is over four times as high. Without a cap, at 10,000 writes/s, the commits before and after took the same CPU time within 1.3% in two pairs (27d6dfcb and 382914e6).
Writes through replicas were not measured. A unit test shows that no member then sends over 1.05 copies, apart from the feeds.

Under faults, at 5,900 writes/s, which is three times ce72930's rate and two thirds of each link. Runs last 8 s from the onset, so the first second weighs more than in 60 s.

| Fault | Write p99, ms | Worst second, ms |
|---|---|---|
| Leader's disk stalls | 15, 14, 15 | 18, 19, 29 |
| 30% loss on a follower | 38, 49, 53 | 166, 139, 240 |
| A follower is cut from the other followers | 35, 46, 39 | 53, 83, 79 |
| A follower is cut from the leader | 38, 20, 37 | 72, 42, 117 |
| A follower is isolated, which fails the 42-44 writes that it had sent | 17, 16 | 45, 43 |

Those runs preceded the last two rules of the next section. With the final code (87cf6b3b), a lossy follower gave 40 ms and an isolated one 19 ms, in one run each. Faults of the leader gave:

| Fault | Writes/s, duration | Write p99, ms | Worst second, ms |
|---|---|---|---|
| The leader is isolated, which fails the 44 writes that it had sent | 5,900, 60 s | 40 | 291 |
| **30% loss on the leader** | 5,900, 60 s | **541, 180**, 35 | 1,425, 606, 126 |
| The same | 5,900, 8 s | 174, 68, 295, 274 | 319, 190, 418, 483 |
| The same | 5,000, 8 s | 16, 166, 18 | 37, 463, 41 |

**A lossy leader misses the promise at three times the rate.** No write fails, and from the fifth second on each second is under 72 ms. A change of leader leaves a backlog of 0.2-0.4 s, which four members drain with a third of their links, beside the retransmissions to the fifth. Proposers also repeat the batches that the new leader has.
[Not repeating them](stock-matrix.md#a-lossy-leader-on-full-links) gained nothing. Faster links and separate machines were not measured.

## What failed

The healthy case worked at the first attempt. Each later step removed a reaction that overloaded the links. Figures are single runs at the same share of the link, most with 5-15% steal.

| Commit | Rule | Result |
|---|---|---|
| 4179879a | The leader sends any copy that is 10 ms late, and excludes up to two forwarders | Queues alone made copies late. The duplicates filled the leader's link and delayed its orders: 1 s after a handoff, and failed writes under loss or a cut. |
| d9296fde | A faulty or lagging follower gets no copies, and the leader serves it within a window | It needs W and its backlog from one interface, so it never caught up, and healthy followers fell into that state too. |
| df49cacd | Entries are delegated when Raft sends them, also to a lagging follower | Raft's window now bounds the forwarders' queues. But a second exclusion left two forwarders with all the load: 1.3-3.6 s after a pause of 250 ms. |
| 28de576e | Only an outlier is excluded, and no second one for lateness | Cuts between followers are masked. A lossy follower still gave 254 ms. |
| 6c5f8606 | The leader sends no data to a faulty follower | Its backlog moved to the forwarders' interfaces: up to 2.7 s. |
| 382914e6 | The window of that follower shrinks while the forwarders have a queue | 38-48 ms under loss, and 24 ms under a cut from the leader. |
| 87cf6b3b | A second forwarder is excluded only for a copy that is stuck for 300 ms | Excluding it for a silence of 25 ms had given 154-3,113 ms with a lossy leader. |
| 87cf6b3b | With two followers out, a healthy one has no window limit | It had waited for the end of a queue that its own absence caused. Measured only with the rule above. |

The first trigger took any old unacknowledged message for a full interface. It fired when a path's MTU fell, so the links must now keep delivering.
Those runs also showed a stall of 4 s that forwarding had not caused: TCP took over from UDP, and its full socket could send no ping. That stall is now 0.2 s.

The simulator found four stalls, all with its tiny logs and windows: a leader with a lasting queue never supplied a blocking copy, a useless forwarder was not excluded beside a hung disk,
a follower waited 1 s for a trimmed entry, and later copies kept the first one out of memory. It found no wrong answer. The final code passed 2,500 seeds with forwarding in all of them.

## The target rate with 4 KB values

One run of 14 s at 382914e6 on loopback: 24 CPUs, 75,000 writes/s of compressible values, 500,000 keys, 75,000 watches and two compactions. No call failed.
Write p99 was 26 ms, the worst second 43 ms and watch p99 33 ms, at 0.19 ms of CPU per write. Members, with `GOMAXPROCS=5`, and the generator used 18 CPUs.

No serial stage is full. On the busiest member the watch dispatcher takes 0.63 of a core, the applier 0.47, the consensus loop 0.17 and the log writer 0.13.
System calls are 18% of its time, copies 14% and decompression 12%. So the dispatcher of a member with wide watches is the next limit, near 120,000 writes/s. Nothing was changed for this.

## Open

- One link between two followers that is slow but alive makes its receiver lag, because no commit waits for it.
- Entries over 512 KiB, entries from the disk and the feeds of replicas still leave from one interface.

## Rules and limits at 0cbe9992

### A full interface

A leader sends each entry to every follower. Once its links to most of them have a queue of 15 ms, it sends only references, and the entry's proposer or the least loaded
follower sends the data to the other voters. No member then sends more than about one copy of the log. This needs cluster version 4, and adds one hop to a write.
A follower asks the leader for a copy that is 25 ms late, and the leader avoids a forwarder that delays commits. The entries for such a follower yield to the others'. The leader tries to take the entries back
after 10 s, and then at doubling intervals. Entries under 1 KiB or over 512 KiB are not forwarded.
