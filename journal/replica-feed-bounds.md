# Bounds of the feed

A model ran and read all of this. It replaces the rows Source and Switch of [the first design](replica-feed.md#the-feed).

## Problem

35 to 42 replicas collapsed at 56,000 writes/s ([bug 931](bugs/bug-931-replicas-crowd-the-voters.md)). `sim.TestStarvedLearnersDelayNoCommit` reproduces that with five voters and 40 learners,
at 1/64 of the bytes. Each member can send ten copies of the writes through one queue, and a learner can receive four. One pause of one follower sufficed:
its learners moved to other voters, each got up to 16 MB at once, the queues made all other sources seem slow, and the learners changed their sources 75 times a second.

## Design

| Rule | Reason |
|---|---|
| A source feeds at most 5, and the leader 2. A learner that no member of its group can feed comes first, and then the planned ones. Only the former exceed 5, up to 16. | The bound holds whatever the learners do, and each group keeps a source. |
| A subscription gets what commits during it. All backlogs share one more copy and 32 MiB/s, but nothing while the source's commit path is stalled. | Catch-up costs the same for one learner and for all. |
| A window holds 20 ms of the average rate, 15 ms of the catch-up rate, and the round trips. | A burst waits in the log, not ahead of acknowledgements. A change of source repeats about 2 MB at the target load, not 16. |
| A learner leaves a source that works only after a trial: a subscription without a window, whose answer shows that the candidate has room, has the entries and is not slow itself. | A full, frozen or equally slow candidate costs one datagram. |
| The timers skip the learner's own pauses. Silence counts once a voter was heard meanwhile, and an unanswered read once the leader was. Otherwise the timeout is four times as long. | Causes that all learners share move nobody. |
| Six faulty or delayed probes in a row make a learner leave, and recent ones rank a candidate last. | A source whose applier lags passes entries on in time. A follower with CPU steal always has room. |

A learner still leaves after 120 ms of silence or 80 ms of lag. A link with over half of the needed rate is left after 160 ms of a growing backlog. No message format changed for this.

## Simulated results

Each cell has three seeds, before (5cf7f8e2) and after. Times are in ms, for 4 s of load. The voters' p99 includes their own pauses.

| Fault | Write p99 at voters | Write p50 at learners | Most copies that a voter sent | Changes of source |
|---|---|---|---|---|
| 5-50% steal on all learners | 546, fail, 1,568; 25, 43, 30 | 77, 514, 347; 18, 22, 19 | 11.5; 6.0 | 211-319; 39-88 |
| All learners pause for 400 ms | 1,298, 748, fail; 240, 59, 150 | 881, 436, 851; 22, 17, 23 | 8.4; 6.1 | 309-467; 12-66 |
| A follower pauses for 1 s | 53, 1,249, 53; 52, 41, 43 | 18, 226, 20; 16, 16, 16 | 10.3; 5.9 | 45-336; 8-13 |
| 50% steal on a follower | fail, 66, 133; 44, 59, 107 | 187, 21, 23; 18, 18, 18 | 10.1; 6.1 | 45-292; 23-26 |
| A follower can send three copies | 47, 2,393, 3,088; 81, 126, 83 | 19, 405, 239; 18, 18, 18 | 11.0; 6.2 | 39-342; 23-26 |
| All voters pause for 170 ms | 125, 215, 210; 242, 199, 167 | 23, 16, 17; 14, 15, 15 | 7.4; 5.1 | 51-81; 0-3 |

The rules were not measured apart, except in the steps below. In the second row the clients' writes arrive as one burst, which the leader needs 120 ms to replicate.

## What failed

| First version | Symptom | Fix |
|---|---|---|
| A source evicted the learner with the most feeders among its subscribers | Misplaced learners kept each other from their planned sources for good | Planned learners come before others |
| A learner left first and asked afterwards | Chains of rejections: 152-168 changes after all had paused | Trials: 22-25 |
| A slow read marked the source for 10 s | On real machines, one delay at the leader moved most learners | The mark lasts 30 ms, and becomes a penalty only after a successful trial |
| The window followed the last 100 ms | A burst filled the followers' queues: voters' p99 274-532 ms | The average of 1 s: 133-303 ms |
| Silence during an election | All learners left at once | A source that probes in a new term gets the longer timeout |

## A delayed zone

[Bug 1081](bugs/bug-1081-delayed-zone-of-a-large-fleet.md) added three rules.

| Rule | Reason | Evidence |
|---|---|---|
| The window of entries from the disk holds a round trip at 64 MiB/s, up to 16 MiB. | It was 4 MiB: 10 MB/s at 400 ms, and 20 at 200. | The earlier replicas received 7-20 MB/s. Only a unit test shows the gain. |
| On a link of over 10 ms, a source that probes may be silent for four more round trips. | Each new source restarts the growth of its link's window. | At 21 MB/s on one machine, a replica left seven sources in 4 s and imported. In one run afterwards none imported, but the CPUs were saturated and 7% of the writes failed. |
| Up to three subscribers that are 100 ms farther than the nearest do not count against a source's limit. | The delayed zone's replicas held 7 of the 12 places at the healthy voters. | [53 failed writes with it and 9,646 without](replica-fleet.md#third-series), in single runs of which the second had a voter with steal. It adds up to three copies to a voter that the quorum may need. |

The second rule first used the latest round trip. That includes a voter's pause, and failed `TestStarvedLearnersDelayNoCommit`. The limit of one TCP connection was a wrong guess: the channel moves to UDP.
At 400 ms, the window of 16 MiB still bounds a feed at 42 MB/s.

## On separate machines

The feed was not the only cause. These runs had 9,000 agents of the Go package, 75,000 writes/s, and 36 or 39 replicas. Sets of machines differ, and no pair was alternated three times.

| Set, CPUs of a replica | Build | Failed writes in 15 s | Changes of source | A voter's MB/s, most | Replicas' applier busy, median | Steal of voters; of replicas |
|---|---|---|---|---|---|---|
| E, 4 | Before | 9.7%, and 310 hung streams | 161 | 239 | 68% | 0-18%; 0-60% |
| E, 4 | Bounded feed | 4.2%, 8.6% | About 80 | 183 | 75% | 0-18%; 0-54% |
| E, 4 | With spaced batches | 4.9%, 3.3% | About 100 | 185 | 74% | 1-39%; 0-55% |
| F, 8 | With the cache of sessions, unspaced | 55% | About 160 | 101 | 10% | 22-62%; 0-46% |
| F, 8 | The same, spaced | 12%, 4.6% | About 80 | 224 | 36% | 7-68%; 0-56% |
| G, 8 | Also the steal of the path | 17 writes, none | About 100 | 202 | 38% | 1-23%; 1-64% |

The old build did not collapse as completely as in the first series. Set G's voters were the quietest of its machines, so its gain is not that of the last change alone.

- **The relayed proposals are no bottleneck at the leader.** 39 replicas made 15,000 entries a second, which committed in 9 ms. A voter used 1.2-1.6 cores.
- **The serial stage is each replica's applier.** It took 10 µs for a write, which left no room for 25% of steal. A third of that was the B-tree of request IDs, which only the package and the proxy use.
  With a hash table and a prefetch, `BenchmarkApplyWithRequestIDs` (200,000 sessions, a million keys, five writes an entry) takes 2.6, 2.9 and 2.9 µs instead of 4.2, 4.4 and 3.8, alternated. Without IDs it takes 2.0-2.4.
- **Spaced batches.** Beyond eight members, a replica's delay grows with their number, to 3.8 ms at 41. That halved the entries. The benchmark takes 4.1, 3.0 and 2.7 µs with 2, 5 and 10 writes an entry (one run each).
  Set E showed no gain. The unspaced code is at fbea61d1.
- **Replicas without steal rejected calls.** The admission window took the pauses of the source and the leader for its own queue, and shrank far below the 200 calls in flight that the load needs.
  Probes now carry each member's delay by steal, and a replica uses the highest of its path.

Leaving is only as good as the alternatives: with steal on every voter, as in set F, nothing here helps.
