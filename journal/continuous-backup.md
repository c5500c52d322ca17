# Continuous backup

**Problem.** Nothing mapped a time to a revision, and a restore lost every write since the last full backup. Recovering one prefix needed a temporary server, and made leased keys permanent.

## What an increment holds

| Option | Outcome |
|---|---|
| A watch of all keys | Not built. It has no leases, users or limits, and nothing shows that a resumed watch is in the same history. |
| Log entries, replayed by the state machine | Not built. The cleaner frees entries long before a compaction. A replay needs the secrets of request sessions, and every later release would have to apply old entries identically. |
| The versions since a revision, and the metadata at the end | Not built. A revision inside the increment would get leases and users that it never had. |
| **Those versions, and each change of metadata with its revision** | Chosen. Each member keeps the last 65,536 such changes in memory. Without them it sends the whole metadata, and a restore refuses the revisions inside that increment. |

The writer polls, through `Maintenance.Snapshot` with one more field. That reuses its auth, forwarding, memory budget and pacing, and the proxy.
Any member continues after any other, so a failover is the next poll. A stream would put the whole load on one member, and need the same resumption anyway.

The first version relied on the 10 s for which members keep compacted history. They do so only while a proxy has a session, and a test lost its timeline to one compaction at the current revision.
A member now holds the changes after each segment for 15 s. Holding them from the *start* of a failed increment would bridge any outage of the store, but would let that outage take members to their quota. A [bounded hold](bugs/bug-1503-gap-in-continuous-backup.md) followed later.

## Never another state

The key hash is a sum over the live keys. A member therefore computes the hash at the increment's start by subtracting the changes, and refuses if the writer's differs.
That finds a rollback without a revision gap, as from snapshots of running machines. Any new gap ends the timeline too, although a power loss usually loses nothing: a gap cannot prove that the last revision before it has [one meaning](revision-gaps.md#an-entry-that-only-a-minority-has).
A restore recomputes the hashes of keys and metadata after each object.

## The store

A lock with a timeout cannot exclude a paused holder, and conditional writes differ among S3 services. So objects are immutable, their names say all that a plan needs, and two writers only overlap.
Increments do not depend on a full backup, so they continue while one is written.

`extract` writes an ordinary backup file instead of a data directory. All members then restore the same state even from `--at-time -10m`, the store is read once, and `snapshot convert` gives etcd's format.
It reads the objects twice: six hours of the reference load are over a terabyte of versions, and only the first pass shows which of them a compaction retains.

## Figures

Five members, the generator and the writer shared one busy virtual machine (CPU steal 4-15%), with all data on tmpfs and syncs delayed to p50 2 ms.
The load was the reference load with 8 GB of values, from `steadykv-bench load --lean-client --baseline-fsync`, compacted about every 10 s. Each row is one session of consecutive windows, so drift is not excluded.

| Design | Processors | Write p99 in ms, without | During a full backup | Increments only | Full backup |
|---|---|---|---|---|---|
| Members decode and compress | 12 | 19.5, 20.2 | 34.3, 31.2 | | Unfinished after 110 s |
| Members send stored values; the writer compresses each object on one thread | 12 | 16.4 to 26.4 | 34.3 to 53.8 | | 140 s |
| **The same, with four threads for an increment and two for a full backup** | 24 | 15.5, 13.3, 12.5 before; 11.9, 11.5, 11.5 after | 14.5, 15.4, 15.7, 16.0, 15.0, 12.2, 12.0 | 11.3, 12.5, 12.3, 13.2, 13.3 | 57 s with its read-back, 2.1 GB |

- Sending stored values took the members' added CPU from 1.1-1.4 processors to less than the noise. Latency stayed high, because the writer then saturated the same 12 processors: the generator's own lag doubled.
- One thread fell to the load's 60 MB/s on that machine, so increments took over 3 s each. Four keep the age under 2.6 s. The writer used 2.1 processors and 0.9 GB.
- The medians of the last row are 12.2, 15.0 and 12.5 ms. **Increments meet the goal of 2 ms, and a full backup misses it** with the writer on the members' machine. A separate machine was not measured.
- Storing values as they arrive would need no compressor, but twice the space: the load's values compress 1.95 times alone, and about four times in a stream.

From that full backup and 46 increments, 3.4 GB in all, `extract` took 69 s and `snapshot restore` 32 s, once each on 12 processors.

## A full backup's effect, alternated

Five members and the generator had 28 vCPUs of an idle machine, at the reference load and commit c4305615. Windows of 10 s without and with the start of a full backup alternated. Each figure is a p99 in ms, without and then with it.

| Run | Writer on the same 28 processors: writes | Generator's lag | Writer on four others: writes | Generator's lag |
|---|---|---|---|---|
| 1 | 14.2, 16.6 | 1.5, 3.1 | 14.0, 15.6 | 1.5, 1.9 |
| 2, with 326 s of waiting for the host's processors | 16.9, 22.8 | 2.2, 4.1 | 197, 27.9 | 73, 4.7 |
| 3, with 130 s | 11.4, 12.7 | 1.3, 2.4 | 11.6, 12.8 | 1.3, 1.6 |

The writer used 3 to 3.4 processors with its increments. Beside the generator, it delays the requests by 1.1 to 1.9 ms before they are sent. **On its own processors it added 1.6 and 1.2 ms, within the goal,** and run 2 allows no comparison.
The member's scan now [prefetches and batches its disk reads](bulk-transfer.md). The earlier commit did not run here, so the effect of that is unknown.
