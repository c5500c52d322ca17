# Watch memory

## Problem

The total of the watch queues was not a bound, for four reasons.

1. An empty queue always took a whole step, 1 MiB, so thousands of slow streams at different revisions each held one.
2. A sender copied its response out of the queue and held the copy, uncounted, until the client had read it.
3. A revision was read, decompressed and encoded as a whole. Its size has no limit: one delete can cover the store.
4. One revision times many watchers made a match and a reference for each pair.

The test of the bound used stuck streams of one key, which share their events, and it took no response.

## Options

| Option | Why not |
|---|---|
| Reserve before each step, and wait | Stuck streams keep what they reserved, so healthy ones wait for ever. |
| End the slowest streams | python-etcd3 does not resume a watch. etcd never ends one for being slow. |
| Cancel a watch as compacted if a revision exceeds the budget | It breaks promise 3 for a retained revision. |
| Send fragments to every client | Only clientv3 joins fragments that it did not ask for. Others would resume after half a revision. |
| **Treat the queue as a cache of the store** | Chosen. |

These were compared by argument only; just the last was built.

A response is defined by its watcher and two revisions, and its encoding is deterministic. So its events can be dropped at
any time, even in the middle of a message, and read again from a byte offset. Its position among progress responses does not change,
which avoids rewinding a watcher. A large revision is a response whose events were never loaded. That replaced the deferred scans.

gRPC needs a message's length first, so an unloaded response is read twice. Pieces of 64 KiB are cached by range, filter and
position, and one is produced at a time, so equal watches move through a revision together and share each read.

The streams that lose their events are those whose queue has been nonempty longest. Choosing the largest queues would hit
kube-apiserver, which is fast but often has a megabyte queued.

## Cost

An unloaded response depends on local history. If a compaction or an import removes that inside a message, the stream is reset,
and its client resumes. The figures for these cases under a memory cap are in [admission.md](admission.md).

## Rules and limits at 0cbe9992

### Watch memory

Unsent events have a sixteenth of the memory limit, at most 1 GiB. Beyond half of that, the streams with the oldest backlogs drop
theirs and read them from the store again as their clients accept data. A revision with over 4 MiB of events is always sent
that way, as one response. A compaction waits up to 20 s for it. If such events are compacted, the watch ends as
compacted, or, inside a response, the stream ends and its client resumes.

Watches themselves have a thirty-second of the limit, at 256 bytes each plus their keys. The last quarter is for streams with few watches. Further ones are canceled with `too many requests`.
While a peer has stopped serving, and for 3 minutes afterwards, watches with a start revision may use a second budget of that size, so that the moved ones fit.
