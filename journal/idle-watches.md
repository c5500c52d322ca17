# Resuming idle watches of clientv3

## The problem

clientv3 resumes a watch after its last response. For an idle watch that revision may be long compacted, so 0.4.0 sent progress at the end of every stream.
But clientv3 passes every progress response to the program. `<-client.Watch(...)` woke, `Events[0]` panicked, and kube-apiserver sent a `BOOKMARK` to
a client that had not allowed one. A model found that by reading the clients' contracts. The progress also could not help after a kill (bug 130), and did not fit through the window of a paused client (bug 791).

`serveSubstream` in `watch.go` is the same in clientv3 3.5.7, 3.5.37, 3.6.18 and 3.7.4, except that the first resumes *at* a progress revision. Only a "created" response is hidden from the program,
and clientv3 accepts one only for a watch that it is creating. So no response can advance an open watch silently.

## Options

Three members served 30 clients (3.7.4), each with three watches on one stream. *Old* was idle across a compaction 25 s earlier, and *new* was created after it. *Written* was created
without a start revision just after a put of its key. Each member in turn got the fault: SIGTERM and a restart, eight pauses of 300 ms, a peer cut of 1.5 s, or SIGKILL and a restart.
Each cell is one run on a busy machine, in that order of faults. No run missed or repeated an event. The cut cannot be applied to etcd on loopback.

| Option | Empty responses, *old* and *new* | *Old* ends as compacted | *Written*: earlier event | *Written*: empty response | kube-apiserver 1.34 after restarts |
|---|---|---|---|---|---|
| etcd 3.7.4 | 0, 0, -, 0 | 30, 0, -, 30 | 30, 3, -, 30 | 0, 0, -, 0 | `Expired` |
| Progress for every watch (0.4.0) | 72, 70, 70, 21 | 0, 0, 0, 23 | 0, 0, 0, 23 | 36, 35, 35, 13 | `BOOKMARK` |
| Only with `progress_notify` | 0, 0, 0, 0 | 30, 30, 30, 30 | 30, 30, 30, 30 | 0, 0, 0, 0 | `Expired` |
| Also where a watch would otherwise break | 30, 24, 30, 6 | 0, 0, 0, 24 | 0, 0, 0, 24 | 30, 24, 30, 6 | `BOOKMARK` |
| **Idle records** | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 26 | 30, 13, 30, 4 | The watch continues |

The Kubernetes column is a watch of Events without `allowWatchBookmarks`, with a compaction every 2 s. Some streams moved before their member's kill, which explains the last figures.
The third and fourth options are the chosen code with `findFirstRevision` ignoring the records and one other condition in `needsFinalProgress`, so they have no commits.

The third deletes the most code, but steadykv moves streams where etcd does not, so it ends more watches than etcd. Three more were rejected without being built:

- **Move only streams that can resume.** One idle watch would keep a whole stream on a lossy or cut-off member, and a stop would end it as compacted anyway.
- **Prove from the store that a range was idle.** That needs a persistent summary of compacted deletions, and changes the answer to every watch from a compacted revision.
- **Commit an empty revision.** Each revision must change a key. A later [prototype](bugs/bug-692-resumed-watch-gets-an-earlier-write.md) failed etcd's validator.

## Idle records

After a compaction, each member records for every watch of clientv3 whose resumption would be compacted: "no change matches this user's range and filters from revision A through B".
Members share their records. A watch that starts in such an interval is served from the revision after it. That is a fact about history, so it does not matter
whether the watch is resumed or new, which no server can tell. A missing record gives etcd's answer. `watch/resume/records.go` has the invariants.

- A relay tells each member since when its watch has been idle. The records thus outlast moves, and a kill of the proxy, which still stores nothing.
  A member cannot verify that start, so the key of a record includes the user. A record from before `auth enable` has no user, and serves all.
- Up to five voters, the holders, keep all records. They fetch twice a second, when a peer announces records, and when they lack one. A stopping member announces and waits, for at most 500 ms.
  A member that lacks a record asks the holders, and gets the 256 around it too. Those are mostly of the same stream, whose watches clientv3 resumes one by one.
- Each member saves its records after they change, at a mean of at most 2 MiB/s, and at a graceful stop. It saves imported ones too, because a watch can resume before its former member has started.
  A load no longer omits records beyond the store's revision: after a crash the store is behind until its first commit, and revisions that a recovery gives up are skipped.
- A record ends at an applied revision. At first it ended before the watch's start, so a relayed watch from a future revision left a false record that never expired.
- Records are not in the log: a compaction would then cost megabytes of consensus traffic, and they need no agreement.

The costs:

- A new watch of clientv3 from a compacted revision is served if the same user, or a client without auth, had an idle watch of that range across it. It gets the right events, where etcd fails.
- Recording 300,000 watches of distinct keys took 0.51 s (`BenchmarkRecordIdleWatches`, one run on a busy machine). A pause of 20 times that duration, at most 5 s, follows.
  A record is about 17 bytes on the wire, and the records take at most an eighth of the watches' memory budget in addition.
- A moved idle watch replays from its last event or the compaction, as after a kill, instead of starting at the current revision. That was not measured.
- Release 0.4.0 has no records. A rolling return to it ended 12 of 12 direct idle watches as compacted, and a restart of a new proxy in front of it 6 of 6. The upgrade ended none of 18.
  Only the unrequested progress could prevent that.

## Size

In the first design every member fetched from every other, into a table and a log of its changes. A model tester measured three members with 300,000 watches, 1,000 writes/s and a compaction every 2 s, in alternating runs of 15 s on a busy machine:

| Server | Write p99, ms | Watch p99, ms | Peak RSS, MB |
|---|---|---|---|
| 0.4.0 | 10.4, 6.7, 73.7 | 10.5, 6.5, 73.7 | 578, 561, 558 |
| Idle records | 10.6, 5.5, 6.0 | 10.9, 5.4, 6.0 | 999, 979, 982 |
| The same without `RecordIdleWatches` | 5.8, 7.5, 8.0 | 5.8, 7.4, 7.9 | 563, 574, 578 |

An earlier series beside other tests had a write p99 of 10.6, 18.9 and 20.2 ms for 0.4.0, and of 13.7, 39.9 and 34.3 ms with records. So the noise exceeds any delay, but the memory is real.
The log kept superseded records for 20 to 40 s. Now a key has one entry of 32 bytes, which changes in place and carries the epoch of its last change, and a key has 96 bits instead of 128.

Five members served 1.5 million watches of distinct ranges and 1,000 writes/s, with a compaction every 10 s, in one run each on a busy machine. The figures are for the compaction at which all watches needed a record:

| Server | Largest RSS before and after, MB | Additional CPU of all members, s |
|---|---|---|
| First design | 992, 1,490 | 8.5 |
| Entries in place, with Go's map as the index | 987, 1,260 | 6.5 |
| **The same with a chained table** | 987, 1,250 | 6.0 |
| Without `RecordIdleWatches` | 987, 1,000 | |

In `BenchmarkExchangeAfterCompaction`, a holder receives 20 MB for that compaction, which is 0.34 MB/s at one each minute, and the exchange takes 0.5 to 0.7 s of CPU.
The records took 98 MB of heap with the map, and take 59 MB in a chained table of their own. That hardly lowered the RSS. The rest is probably garbage from pages and the file, within the collector's headroom; no profile has confirmed it.

| Option for members that are no holders | Result |
|---|---|
| Copy all records | Traffic and memory grow with members times watches. |
| Copy all records at the first miss | The same after each failure, and too slow for a lookup's 500 ms. |
| Look up one record | A round trip for each watch of a stream, in turn. |
| **Look up a record and its neighbors** | About 4 KB for each miss. |

## What no server can fix

**The write before a watch (bug 692).** Take a watch without a start revision whose "created" revision R changed its key, and that has received nothing else.
In one history, its stream ends and clientv3 resumes it at R, whose event it must not get. In another, the program cancels it while disconnected and watches from R, whose event it must get.
Both send the same bytes, so no memory in a server or proxy separates them. Only an earlier response can, and the program sees each one. A "created" response with R+1 or with an event is wrong without any fault
for programs with `WithCreatedNotify`, as [the bug's entry](bugs/bug-692-resumed-watch-gets-an-earlier-write.md) shows. So when the stream ends, this watch gets either an empty response or the earlier event.
It gets the empty response, since the event would wake the program too and is false. Kubernetes always names a start revision. After a kill of the process that holds the stream, nothing can be sent.

The tester read clientv3 3.7.4 again for a way through the proxy. The "created" response of a *resumption* is always hidden, and an event in it advances the watch.
So the proxy could end the stream after each such creation. But the request that follows is ambiguous in the same way, and a kill can precede it.

To keep this exception narrow, a new watch [examines the changes of R](bugs/bug-1314-idle-watch-after-a-large-revision.md). It ignores the filters.

**The repeated event (bug 130).** clientv3 up to 3.5.7 resumes at requested progress, with the same bytes as a new watch from that revision.
Through the proxy, the client resumes only if the proxy ends the stream.

**Compacted although idle (bug 130).** If no running member has the record, a history with a compacted creation and deletion of the key leaves the same store as one without.
That remains for a compaction while the client is disconnected, unless [a stop has covered it](bugs/bug-1841-compaction-during-a-restart.md), and for a crash or cut before the records of the latest compaction have left the member or reached its file.
The file is synced by its own goroutine, every 256 KiB, because all voters save at once and the log's syncs would queue behind 24 MB. A failed sync restarts the member, like one of the log.
A compaction could wait for every member's records, but one slow member would then block it, and `compacted` is etcd's answer in all these cases.
