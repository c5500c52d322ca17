# Changed watches first: unverified watchers

**Problem.** When a member died beside a slow leader at the target load, the worst second of watch events had a p99 of 414 to 549 ms (bug 1516, [watch-resumption.md](watch-resumption.md)).
Each survivor gets 75,000 watches, of which about 2% have an event in that time. Those waited in one queue with the idle ones, for probes of the store that take 4 to 8 µs each.
A model ran and read all measurements here. "Full size" is the command under [Result](#result), on an idle machine with 32 cores.

## The limit

A fifth of the events belong to the dead member. If its clients notice after D, and their watches then resume evenly over R, the worst second's p99 is D + 5 + R - √(R × 100) + 15 in ms.
The client waits 5 ms before it reopens a stream, and any event takes up to 15. The formula gives 245 ms for the D of 55 and R of 360 below, where runs had 231 to 256.

| Part | Least | Counted from |
|---|---|---|
| D: the kernel frees 5 GB before it closes the sockets | 52 ms | The lowest of the runs. 95% of that memory is in huge pages. |
| Server: a request, a response and an insertion | 3.2 µs × 300,000 | The earlier estimate without its search of the store, which need not precede the events |
| Generator: a request and a checked response | 2.5 µs × 300,000 | The earlier estimate |
| R, on the 15 idle CPUs | 115 ms | 1.7 s of CPU time, of which 44% are the generator's |
| **The worst second's p99** | **80 ms** | |

This is for a client that sends its requests without waiting. clientv3 waits for each answer, so a stream of 1,500 watches needs at least 1,500 round trips, or 0.45 s.
A dead machine closes no socket, and D is then the client's keepalive timeout.

## Design

A resumed watcher enters the live index before its probe, as *unverified*. The dispatcher passes it to replay at its first match. For the changes before the insertion, the dispatcher
logs the keys of the last 32,768 to 65,536 changes. Those are sorted only while probes have a backlog, and are only a hint. `watch/probe.go` has the invariants.
The probes now come last and pause during the creations. They also need no registration with the dispatcher any longer.

| Option | Outcome |
|---|---|
| Faster probes | Not built. They are 20 cache misses under the applier's lock, and would still precede every event. |
| Only the log of keys | Not built. With the benchmark's skew, about 40% of the events are on keys without a recent change, and would wait. |
| Match the recent keys against the live index again | Not built: about 20 ms under the hub's lock for each pass. |
| Hashes of the keys' prefixes instead of a sort | Not built. About 7% of the benchmark's ranges would be false positives, and each costs a probe. |
| A second process that keeps the address space, so that the sockets close at once | Not built. It could save 45 ms of D, but only for a killed process, and tools would count its memory twice. |
| **Unverified watchers, and the sorted log** | Chosen |

The cost is that the last idle watch is verified later, and a progress request waits for that. So does an event that is older than the log.

## Where the time goes

These are thousands of watchers on one survivor at full size, by the ms since its first one. Counters in a temporary build gave them.

| Version | Stage | 40 | 120 | 200 | 280 | 360 | 560 | 960 |
|---|---|---|---|---|---|---|---|---|
| First, no CPU steal | Created | 22 | 56 | 78 | 83 | 84 | 84 | 84 |
| | Inserted | 2 | 19 | 29 | 43 | 60 | 84 | 84 |
| | Waiting for a probe | 1 | 13 | 19 | 28 | 38 | 42 | 1 |
| Final, 22% steal | Created | 24 | 47 | 70 | 77 | 79 | 79 | |
| | Inserted | 5 | 19 | 35 | 41 | 53 | 79 | |

At most 300 watchers waited for replay in the first version's samples, and 500 in those of the final one.

In the first version the insertions had become the queue. Two goroutines shared a lock for the sorted keys, and took the hub's lock three times for each batch.
Its profiles, over 300 ms from each burst and including a restarted member's, had 19.9 s of samples: 1.8 s for requests, 1.4 s for responses and events, 1.6 s for insertions (0.9 s of them for the log), 1.4 s for probes and 0.3 s for replay.

## Each change

One member on 4 shared CPUs had a million keys and 50,000 changes/s in transactions of 100. A client resumed 75,000 watches on 50 streams, 150 ms after their last event.
The p95 of their events in that second corresponds to the p99 of five members. The request limit makes R at least 190 ms there, so the least p95 is about 205 ms.

| Change | Before | After | Measured |
|---|---|---|---|
| A create request is decoded without protobuf | 1.05 µs | 0.1 µs | One profile each |
| The log is sorted as integers: CPU time of an insertion with its lookups | 3.2 µs | 2.3 µs | One profile each |
| Abbreviations in structs with pointers, instead | 3.2 µs | 3.2 µs | Dropped |
| The creating goroutines help with the insertions | 229 ms | 236 ms | Medians of 12 rounds. Removed by "Leave the insertions to their own goroutines". |
| Replay chooses a seek by changes, not by revisions | 286-2,063 ms | 209-355 ms | Watches of 7 keys. The first figures also had a member that was loading its values. |
| [Bug 1840](bugs/bug-1840-disabled-auth-is-confirmed-once.md): 40 serial watches, 400 ms from the leader | 2,820 ms | 32 ms | `BenchmarkResumeWatchesFarFromLeader`, means of 3 |

**The first version made one case worse,** which the target load does not have. Replay scanned all changes for a watch within 2,048 revisions, which were 200,000 changes here.
The new design gives replay many small batches, and each scanned them again: 684 to 1,226 ms against 437 to 539.

Two changes were not measured alone: the pause of the probes, and that a watch which resumes by an idle record is not recorded, exchanged and saved again.

| Case, p95 in ms of three rounds | `89e5b5f4` | Now | Until no watcher lags: before, now |
|---|---|---|---|
| Ranges of one key, from their last event | 248, 298, 249 | 191, 218, 219 | 288-329, 434-465 |
| The same from a recent revision | 265, 331, 435 | 211, 207, 216 | 279-493, 411-470 |
| The same from their last event, with auth | 273, 271, 355 | 246, 229, 292 | 284-378, 516-576 |
| Ranges of 7 keys, which cover half of the writes | 356, 396, 333 | 259, 276, 248 | 372-447, 609-708 |
| 2,000 streams of 8 such watches, one at a time | 406, 340, 408 | 339, 396, 307 | 313-422, 408-485 |
| The same with auth | 456, 605, 449 | 495, 392, 397 | 448-768, 518-619 |
| 2,000 streams with one range of 100 keys | 314, 388, 569 | 279, 238, 235 | 305-606, 311-342 |
| 50 streams with two ranges of 1,000 keys | 124, 126, 117 | 130, 123, 128 | 54-69, 51-102 |
| One stream with 8 of those, one at a time | 113, 98, 108 | 110, 95, 107 | 52-55, 16-63 |

Those servers ran one after the other, and an earlier series had the same order of results. With one request at a time, the client and the server saturate the four CPUs.
The server's largest cost is then the write of each answer to its socket, about 8 µs, which no batching can save.

## Result

    steadykv-bench run --network namespaces --data-root /dev/shm --scale 5 --value-size 256 --duration 3s --warmup 3s --cooldown 0s --baseline-fsync \
        --lean-client --compaction-interval 20s --fresh-clusters=false --faults disk-stall:leader+dead,loss:leader+dead

Each cell has the run with a stalling leader, and then that with a lossy one. Times are in ms. "First" is "Serve changed watches before the probes of idle ones" with the decoder and the fix of bug 1840.
Both new versions had the temporary counters.

| Server | Watch p99, worst second | First stream ends | Longest creation | Write p99 | Generator's lag p99 | CPU steal |
|---|---|---|---|---|---|---|
| 0.5.0 | 524, 520 | 58, 113 | 373, 319 | 162, 141 | 17, 34 | 0% |
| First | 256, 360 | 52, 107 | 307, 299 | 72, 133 | 20, 35 | 0% |
| First, while profiled | 231, 266 | 53, 55 | 244, 223 | 63, 83 | 16, 17 | 0% |
| First, with a pause of the probes and twice the request limit | 250, 324 | 61, 66 | 203, 279 | 69, 184 | 16, 24 | 0% |
| 0.5.0 | 1,982, 1,737 | 155, 123 | 1,081, 737 | fail, fail | 84, 29 | 34%, 20% |
| Final | 549, 1,147 | 65, 161 | 336, 795 | 549, fail | 28, 119 | 22%, 26% |

**These are not three alternating pairs;** [fleet-disruptions.md](fleet-disruptions.md#after-the-changes) has those, without steal. Three more runs of that series, two of them of the final version, exceeded their 140 s while the host stole a similar share.
The runs of the first version were on another machine than the others. No completed run of 0.5.0 or the final version had a wrong answer or a resynchronized watch.

**The goal of twice the limit, 160 ms, is missed.** The first version halved the worst second, to about three times the limit. What stands in the way:

- The insertions pass 200,000 watchers/s in both versions, even after the creations have ended. One member alone passes 500,000. The likely cause, which no trace has confirmed, is the hub's lock:
  replay takes 15 to 30 steps in 40 ms, and each ends with a read of the store under that lock, which waits for the applier. Larger batches of insertions, or fewer steps of replay, were not tried.
  If the insertions kept up with the creations, the formula would give 135 to 150 ms.
- The creations take 200 to 300 ms, because the members and the generator saturate the machine. The generator's own lag is 16 to 35 ms then.
- With a lossy leader, the writes themselves had a p99 of 83 to 184 ms, and no event can precede its write.

## A fleet's common key

40,000 agents have the common key after 390 ms, because a member [spreads that event](watch-fleet.md#pacing) over 400 ms. In a profile of that fleet, sending one event took 35 µs.
That is 280 ms of one CPU for each member, and the agents' processes on the same machine need more. Without pacing it took 270 ms there, and the write p99 of those seconds was 20 to 25 ms instead of 14 to 16.
So the pacing is within 1.5 times that machine's limit, and was left alone. A member with six idle CPUs of its own could finish in 50 ms, which was not measured.
