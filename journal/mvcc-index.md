# The MVCC index

## Problem

Two million keys, nine million retained versions and 8 GB of incompressible current values must fit in 12 GB, apply
must exceed 100,000 writes/s on one goroutine, and no list, checkpoint or compaction may stall it. In prototype
measurements, values on the Go heap cost 17.8 GB at GOGC=100 or 27% of the CPU at GOGC=25, and a B-tree lookup took
2.6 µs against 0.3 µs for a hash table.

## Choices

- **Records and values are outside the Go heap**, in size-class slabs; only tree nodes are Go objects. With 2 million
  keys and 11 million versions, peak RSS was 9.6 GB for 8.2 GB of current data, and the Go heap was 33 MB.
- **The timeline is a hash index on (revision, sequence)**, not an ordered array. Checkpoints and catch-up deliver
  versions in key order; an array would need a sort after every restart and a splice after every backfill. The index
  also gives each version a stable name, with which scans resume inside a long chain, readers follow a relocated value
  and history chunks omit keys. Both hash indexes grow by linear hashing, so they never pause.
- **Trimming scans the version table in memory order**, which needs no chain walk and no complete timeline.
- **A large transaction releases the lock before it publishes its revision.** Readers ignore the newer versions anyway.
- **Results pin nothing.** The applier copies up to 1 MiB of values, and the handler fetches the rest by name. A pin
  would leak whenever a client stopped waiting.
- **The hash covers the CRC of the uncompressed value**, because s2's output differs between architectures and a
  restore compresses on each member.

etcd's quirks are kept: a sort target without an order sorts only limit+1 keys, and validation takes a `range_end` of
`"\x00"` literally, so one revision can put and delete the same key.

## Measurements

`go test ./internal/kv/mvcc -run AtScale -v -scale-keys 500000 -scale-updates 1000000 -scale-value-bytes 1000`, with
`-scale-rate` and `-scale-batch`. Each figure is one run on a shared 32-vCPU VM at load average 15-20, so differences
under about 30% mean little. At full size (2 million keys, 4 KB values), before the changes below, an update took
4.6 µs and a create 11 µs, including page faults.

| Change | Before | After |
|---|---|---|
| Maintenance waits while the applier wants the lock. Go's mutex let the trimmer retake it for 1 ms at a time. | 13,100 of 15,000 applies/s, p99 1.2 ms | 14,700/s, p99 0.07 ms |
| A count at a pinned revision reads a log of creates and deletes, not every change since (landed with prefetching) | 500-key pages: 2.2 s; unfinished after 60 s beside unpaced writes | 0.9 s; 1.2 s |
| Scans prefetch 16 keys at a time | RangeStream 1.4 s, checkpoint 1.8 s | 1.1 s, 1.1 s |
| Huge pages (1 million keys, 4 KB values) | Checkpoint 5.4 s, sorted scan 2.4 s | 2.9 s, 1.3 s |

Unpaced, the applier ran at 188,000/s alone but at 32,000-76,000/s beside a continuous reader, because every
transaction waited for a lock handover. It now keeps the lock across an entry's transactions, for about half a
millisecond at most. **That gain is not measured**: the one run timed out after 40 s in its 500,000 serial gets,
presumably because a saturated applier lets a reader in only once per entry.

## What failed

- **Spinning before blocking**, on both sides of the lock, was meant to save the wake-up. It made 500,000 gets take
  9.8 s instead of 2.5 s and cut the applier from 66,000 to 22,000/s beside them. The cause was not isolated.
- **Correcting counts from the timeline** looked free, as it needs no extra structure. Most changes are updates, so
  a paginated list became quadratic in its own duration.
- **Huge pages for values** did not speed up updates (4.2 against 4.1 µs), and that run had 8-10 ms pauses in apply.
  Only the index uses them now. Later runs had pauses of 8 ms with and without, so the cause is uncertain.
- **Timeline inserts during a checkpoint load** cost one dependent cache miss each, 4.2 s of a 13 s restart. They now
  run in one pass afterwards.

## Old revisions of a hot key

A read walked the key's chain under the lock, one step for each later write. One version in 16 now has a skip link to the
nearest older version of a lower pseudo-random rank. In a chain of 100,000 versions, a test finds any revision in under
1,000 steps. The links cost 8 bytes per version. Their effect on apply time was not measured.

- Ranks from the `version` field need no hash, but that field restarts at each delete.
- Trimming does not repair links. Any older version of the same key is a correct target, so a reader validates the link.

## Range deletes

Deleting 100,000 keys of 4 KB held the applier for 103, 122, 155 and 131 ms. In the profile, 42% went to timeline inserts,
whose hash scattered the changes of one revision, and 25% to one tree descent per key. With consecutive buckets and one
descent per leaf it took 46, 77, 75 and 69 ms, on the same busy machine. The two changes were not timed apart.
[Links to the leaves](mass-expiry.md) later replaced the descents.

## Known limits

A range delete pauses the applier for a time linear in its keys, so several hundred thousand delay writes beyond 100 ms. A
sort with a limit over more than 131,072 keys may order ties differently from etcd.
