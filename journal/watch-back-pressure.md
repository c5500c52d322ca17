# Evicting expensive watches, and back pressure from the dispatcher

## Problem

A saturated dispatcher fell behind without a bound, while its member reported no lag. [A first fix](change-ring.md#back-pressure-built-and-removed) made the applier wait by time.
It let the backlog grow, and one client's watches slowed all writes. The backlog has two causes, which need opposite reactions.

## Expensive watches lag alone

Each change has an allowance of eight matches. While the dispatcher is behind, the cost above it accumulates, and at about 30 ms the streams that cause it lose
their visited watchers to the replay, which has one processor. The account is in units of work, so steps stay deterministic. These options were reasoned, not measured:

| Option | Outcome |
|---|---|
| Evict at once on a large fan-out | No. A key that every agent watches is a goal, and costs nothing if the dispatcher catches up in between. |
| Rank streams by their visits | No. An API server's wide watch has as many visits as each of many streams on one hot key. |
| **Weight each visit by the watchers of its range** | Chosen. Many streams with one overlapping range each still look like API servers, so those can be evicted too. |
| Let the replay promote evicted watchers as usual | No. It catches up with the late dispatcher at once, so the dispatcher never recovers. |
| **Keep them lagging for 10 to 20 s** | Chosen. They get events, but their stream gets no progress. Afterwards the others are delayed by 30 ms again. |

A step now counts the watchers that it visits, not those that accept an event. Its lookups are bounded too: 200,000 overlapping ranges were looked up for 2,048 changes before any limit applied.
One large revision is still matched in one step, at a cost of its keys times their ranges.

With 100,000 filtered watches of one key, another client's watch had 6,701 of 20,000 events 5 s after the last write. Now it has all.

The replay retains no history. In one run with 48,000 filtered watches of the written keys, 6,000 writes/s and compactions 3 s behind, the wide watch of each evicted stream ended as compacted,
and the other streams' events were at most 0.4 s late. Release 0.4.0 ended no watch, but delayed every stream by over 40 s.

## The write rate slows writes

After 50 ms of steps that are within their allowance and do not catch up, the applier gets credit for seven of each eight revisions that the dispatcher passes.
A rate below that never waits, and the backlog shrinks. It becomes one of unapplied entries, which is lag on one member, and overload on all.
The applier waits at most 250 ms for a step. At the target, a sampled member waited 0, 0 and 0.09 s in runs of 36 s, and evicted nothing.

A watch with `prev_kv` makes the dispatcher decompress both values of each change, even if its filter drops the event. That counts as the write's cost.

## The dispatcher's and the applier's time

    go test ./internal/kv/watch -run '^$' -bench Stages -benchtime 500000x

That is 2 million keys of 256 B, 200,000 watches and 0.7 events per write. Three rounds on 12 CPUs of a machine with a load average of 160, so only large differences count.
Each row includes those above, and all look each key up once.

| Change | Applier, µs | Dispatcher, µs | All stages with reads, thousands of writes/s |
|---|---|---|---|
| Before | 2.1, 2.0, 2.1 | 3.3, 3.0, 3.2 | 197, 224, 209 |
| The writer runs the point reads that find the store locked | 2.2, 2.0, 2.0 | 3.3, 3.0, 3.0 | 180, 212, 214 |
| The lookups of 32 keys are prefetched | 1.9, 2.1, 1.9 | 2.0, 2.2, 2.1 | 291, 225, 213 |
| The applier prefetches the previous values | 1.7, 2.1, 1.8 | 2.0, 2.5, 2.2 | 289, 210, 214 |

The point reads gain nothing here, where the dispatcher is the limit. The reason for them is a trace of one member at 75,000 writes/s: two thirds of 15,000 reads waited for the lock,
and the applier waited 2,273 times in 3 s, for 15% of its time. A waiting reader owns an `RWMutex` before it is scheduled. Scans and maintenance still wait in that way.

On one of five members at the target, in µs per write, from three profiles of each commit on an idle 32-vCPU machine:

| Stage | `88fafc0` | `5e0dee8f` | Writes/s alone, after |
|---|---|---|---|
| Applier, with the answers to its calls | 5.1-5.7 | 4.7-5.5 | 180,000-215,000 |
| Of that, copies to the change ring | 0.6-0.7 | 0.3-0.4 | |
| Of that, prefetching | 0.8-1.1 | 1.1-1.3 | |
| Dispatcher, with a fifth of the watches | 4.0-4.4 | 2.5, 2.7 | 370,000 |
| The same, with two fifths | | 4.9 | 200,000 |
| Maintenance | 2.2-2.8 | 1.8-1.9 | |

**The applier is the next limit.** On a member it takes over twice its time in the benchmark, probably because it sleeps between entries and changes processors.
Moving the previous value's cache miss into the prefetch gained nothing in sum there. The peak rate was not measured.
Encoding on several processors was not built: on a member with all watches it was a third of the dispatcher, mostly cache misses on pooled buffers.

## Rules and limits at 0cbe9992

### Late watch events

If writes come faster than a member can match them, it applies them more slowly. Alone, it then lags and its clients move; if all members do, writes slow down.
Watches that delay the others by 30 ms, with over eight matches per change, are evicted instead: for 10 to 20 s they share one other processor and get no progress, and a compaction can end those that fall behind.
