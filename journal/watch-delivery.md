# Watch delivery

**Problem.** Up to 1.5 million watches on 40,000 streams, with no gap or duplicate, bounded memory when clients stop
reading, and little CPU per write. Figures are from `BenchmarkDispatch` (`internal/kv/watch`) and `BenchmarkWatchDelivery`
(`internal/api`) on a shared 32-core AMD EPYC machine. [watch-fleet.md](watch-fleet.md) later replaced the encoding and the replay by stream.

## A full queue

The first idea was to drop a full stream's queue and rewind its watches. A revision larger than the limit would then be
queued, dropped and replayed without end. Instead the dispatcher checks the queue before a step: if it is over its
limit, the watches that match begin to lag at that revision, and nothing queued is ever dropped. The bound is the limit
plus one step. The limit is 16 MiB or a sixteenth of the unused part of 1 GiB, whichever is less, so stuck streams
cannot take everything, and an empty queue always accepts a step. A shared event is counted once per watch, which
overstates memory but needs no reference counts.

## Replay

Replay takes streams in turn, one bounded step each. A narrow watch first [seeks](#seeks) to near the dispatcher. Then all lagging watches of a
stream share one cursor and one private index. Replay never passes the dispatcher, so the dispatcher's revision is always a valid progress revision.
Under constant writes replay would never reach it, so the last few revisions are read under the hub's lock.

Two needs reached into the store:

- A batch of "put, put, compact at the current revision" would cancel every up-to-date watch, because the dispatcher
  runs after the apply. The dispatcher may read compacted history, and trimming waits for it.
- An agent that resumes a narrow watch from minutes ago would scan millions of changes. Replay passes its ranges, and
  the store follows those keys' chains when that is cheaper.

## The revision of a watch "from now"

`created` carries the member's applied revision, and the watch gets exactly the changes after it, as in etcd. No later
write can be missed. A write that another member acknowledged just before the watch was created can appear, once. A
ReadIndex round would exclude it, but clientv3 creates the watches of a stream one at a time, so each would wait for a
quorum round. Not chosen, and not measured.

## Matching

Time from a change to its dequeued response, without store or gRPC, with 10% prefix watches of 11 lengths; three
alternating runs:

| Index for ranges | 300,000 watches | 1.5 million watches |
|---|---|---|
| Interval treap (commit before "Match prefix watches by hash lookups") | 3.8-6.1 µs | 7.4-7.8 µs |
| One hash lookup per prefix length, treap for other ranges (chosen) | 3.2-3.5 µs | 4.2-4.3 µs |

The time is cache misses. Wrong guess: skipping the subtree's largest end on steps to the left should save some; with
keys of one length it measured 5.5-5.6 µs against 3.5-5.8 µs, and was dropped. A watch takes 270 to 320 bytes, its
share of the stream included. One key watched on 40,000 streams costs about 0.1 µs per queued and dequeued event.

Ranges that are not prefixes stayed in the treap. With 300,000 of them it took 9% of all CPU at the reference load: three
cache misses per level, for every change, on every member. A B+ tree replaced it. Its nodes hold 8 bytes of each key and end,
taken after the node's common prefix. `BenchmarkSelectRange` fell from 5.9, 6.1 and 4.9 µs to 1.8, 1.7 and 1.8 µs. In a later
profile with 300,000 watches, the tree took 2.5% and the whole dispatcher 8%, against 14%.

## Fan-out

One put to a key with 8,000 streams on a member made 8,000 goroutines runnable, and requests and the consensus loop queued
behind them. A step that matches more than 64 streams now wakes their senders in groups.
[large-operations.md](large-operations.md) has the figures.

Only a sender inside `Stream.Wait` joins a group. The first version also counted one whose last `Next` was empty. Once
senders flushed between that call and the wait, 17 stuck clients could have stopped every fan-out. That was noticed before
the two changes were combined.

Responses that are queued together share a write (`grpcserver.DeferWrites`). Its own gain was not measured.

## Encoding

Events are shared protobuf messages, encoded for each stream. Encoding each once was considered. In a profile of 4 KiB
values with `prev_kv`, protobuf marshalling took about 3 µs per event, mostly the copy of the values, against 8 µs for
decompression and 24 µs in gRPC's writer goroutines (client included). That does not justify a second encoder.

## Testing

400 seeds of random requests, writes, compactions, store jumps and peer failures are checked against a linear scan,
and the same model runs with real goroutines under the race detector. It passed at the first run. Review found two
bugs that it does not cover, both about revoked permissions: discarding the rest of a fragmented response would make
clientv3 lose other watches' events, and checking permissions before taking the stream's lock could let one later event
through.

## Resumed streams that never caught up

On five machines at 37,500 writes/s, a lagging member ended about 190 streams of 1,500 watches each. They resumed on two members and
stayed in replay until the load stopped: watch p99 was 83 s, and the next compaction canceled 96,646 watches. Each stream has its own
cursor and scans every change, one step at a time in round robin. Once the number of streams times the write rate exceeds the speed of a
scan, all of them fall behind together. Each watch that a client recreated also moved its stream's cursor back. At the reference load a
member moves about 40 streams, which stays below that limit, and no test replayed many streams under continuous writes.

The first fix gave a stream that can reach the dispatcher within 512 steps a turn of preferred steps. That was not enough: a stream with over
1,024 watches still scanned every change since its oldest watch, and after a crash an idle watch resumes from its creation. Turns remain for wide watches.

## Seeks

| Option | Cost of moving streams | Result |
|---|---|---|
| One scan for all streams | All changes since the oldest watch, which can be minutes of writes | Not built |
| A seek: read each watch's own changes through the key index, then join the scan | The watch's keys and events | Chosen |
| Keep streams up to 1.5 s of lag while the member applies entries | Avoids some moves | Built, not landed |

A seek covers up to 4,096 keys. A key's chain leads from new to old, so a hot key is paged by dividing the revision window by 4 until its changes fit a step.

`BenchmarkResume` (`GOMAXPROCS=4`) resumes 150,000 range watches under 37,500 writes/s. Cells are seconds until no watch lags, and then the writer's worst lag in ms.
Its writer locks the store for each write and also dispatches, so it suffers more than the applier. The versions ran side by side on separate CPUs, four times.

| Version | 100 streams, 2 s back | 100 streams, 20 s back | 5,000 streams, 2 s back |
|---|---|---|---|
| Scan | 5.1-10.6; 2,465-8,030 | Not finished in 20 s, setup included | 1.2-1.3; 416-579 |
| 64 seeks a step, four workers | 1.5-2.3; 274-978 | 1.9-2.8; 374-1,110 | 1.3-2.1; 182-774 |
| One running step, a second after 10 ms (one run) | 2.4; 15 | 3.0; 30 | 2.5; 20 |
| 512 seeks a step (three runs) | 3.2-3.5; 197-505 | 3.3-3.8; 188-783 | 2.1-4.3; 12-41 |
| A second step after 50 ms (chosen; two runs, beside 3.0, 3.2; 39, 194 for the row above) | 3.7, 4.0; 17, 19 | | |

Limiting replay to one processor trades its speed for the writes' latency. Many small streams resume more slowly than before.

End to end, five members with `GOMAXPROCS=3` and the generator used 18 to 20 of 22 CPUs, and the machine's speed varied: write p50 before the fault was 9 to 20 ms.
The load was `faults --scale 2.5 --keys 1500000 --leases 10000 --value-size 256`. Cells are watch p99 in ms, one for each run. No completed run had a wrong answer or a resynchronization.

| Version | `kill`, 3 s after the watches' creation | `kill`, 25 s after | `bandwidth` on a follower |
|---|---|---|---|
| Scan | 3,375 | Still behind when stopped 40 s after the kill | 19,661 |
| 64 seeks a step, four workers | 172, 118 | | |
| One running step | 217 | 150 | 13,631 |
| The same, keeping streams up to 1.5 s of lag | | | 3,703 |
| 512 seeks a step | | | 11,534, 17,302 |
| An overtaken scan returns to seeks | | 1,802 | 7,143, 11,403 |
| A second step after 50 ms (chosen) | | 647 | |

`bandwidth` is slow because, in the one run with counters, **all** moved streams went to one member, which had no idle processor. Those counters found two defects that
`BenchmarkResume` and the model test could not show:

- Half of a step was the wait for the hub's lock. With three saturated members, 512 seeks a step instead of 64 raised about 14,000 seeks/s to 40,000.
- A step took so long that its scan missed the dispatcher. Later steps added watches until the stream had over 1,024 and scanned everything again.
  A step now reads up to 8 pages, and a scan that still falls behind returns its watches to seeks.

The rule that ends streams is unchanged. The one run that kept them longer cannot be told from the spread of the others, and a member that stays slow
delays its events by another second. No local run made a second member end its streams, so the cascade itself was not reproduced, only its cause.

## Idle watches that resume from a compacted revision

Under `loss-client`, the progress that precedes the end of a stream can be lost. Sending progress after each compaction would prevent the resynchronization,
but etcd sends none unrequested, and applications would get empty responses during normal operation. Accepting a compacted start revision is wrong, because a
deleted key leaves no trace. Neither was built. A client that sets `progress_notify` resumes from its last notification.
