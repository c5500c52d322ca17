# Buffers for entries

## Problem

At 15,000 writes/s of 4 KB, the transport, the replica, the log and storage made 60-65% of a member's allocations with
incompressible values, 85-91 MB/s. A received message was allocated once and then shared by the in-memory log, the log
writer, the applier, the checkpoint's list of unapplied entries and every peer's send queue. Only the garbage collector
knew when the last of them had finished. No test counted allocations. The profile also showed that a batch was
often allocated twice, because its frame reserved 4 bytes for each length prefix and the encoder required 5.

## Options

| Option | Result |
|---|---|
| Reference counts on the shared message | Not built. Five packages would count references on every error path, and one surplus release corrupts a committed entry. |
| Memory off the heap | Not built. Every missed release would leak, so truncation, imports and ended sessions would all need release code. |
| Each layer copies what it keeps into a pooled buffer | Chosen. A buffer has one owner, and a rare path releases nothing. |

Two buffers are still read by another goroutine:

- **An entry**, by the log writer and the applier. The log already trimmed only synced entries, so the one new condition
  is the applied index. Overwritten entries, and those that an import declares durable, can still await the disk, and are never
  released. Two readers had relied on the collector: a read of an unsynced value copied after unlocking, and a checkpoint
  computed the checksums of unapplied entries. The first now copies under the lock, and the append computes the checksum.
- **The send queue**, by a TCP write, during which UDP can acknowledge the same bytes. The write pins the queue.

A pending batch keeps only its commands and header, and is encoded again for a resend.

## Measurements

Five members on a shared 32-core machine with data on tmpfs. `steadykv-bench fleet --shape 200x5 --keys 50000`, `GOGC=400`,
one window of 12-15 s each. The figure is the allocation below the packages `transport`, `replica`, `raft`, `wal`, `storage`, `health`
and `vfs`, without transactions' results, between two heap profiles after forced collections. Ranges span the members.

| Variant | Values | MB/s |
|---|---|---|
| Before | Incompressible | 85-91 |
| A buffer for each queued message (`4b2ac9d`) | Incompressible | 1.9-3.3 |
| The same | Compressible: healthy, 30% loss, stalling leader | 3.8-4.6, 3.3-4.9, 3.6-5.4 |
| The send queue in 64 KiB chunks (kept) | Incompressible | 3.3-5.1 |
| The same, with sizes that are powers of two, not four for each doubling | Incompressible; the most disturbed run | 6.9-11.9 |

With incompressible values a whole member went from 139-156 to 56-61 MB/s. Most of what remains here is pool misses: batch sizes follow
the commit latency, so a delay needs sizes that the pool lacks. I expected chunks and fewer sizes to reduce the misses, and
neither did measurably. The chunks stay because of the peak memory below.

`steadykv-bench run --baseline-fsync --keys 50000 --write-rate 50000`, three alternating runs of 7 s after 2 s of warm-up:

| Variant | Write p99, ms | Server CPU for each write, ms | Peak RSS, GB |
|---|---|---|---|
| Before | 23.3, 12.7, 19.2 | 0.172, 0.202, 0.196 | 1.07-1.08 |
| A buffer for each queued message | 63.5, 14.0, 15.2 | 0.191, 0.216, 0.211 | 1.48-1.49 |
| Chunks | 21.0, 12.7, 15.9 | 0.195, 0.217, 0.196 | 1.24-1.26 |

**The copies are not free.** At this rate they cost 0-13% more CPU; the highest sustainable rate was not measured. At 15,000 writes/s
the total is unchanged (72.2 and 72.0 CPU seconds), but the consensus loop's share rose from 12.6% to 16.1%, which
cheaper allocation and collection offset. With few connections a collection is cheap, so the gain is for fleets.

The cleaner allocated each value up to three times, 5.6 MB/s for each member in an overloaded run that compacted every 10 s.
It now uses one pooled buffer for each step. That change was not measured by itself.

## Checks

Tests overwrite each released buffer. The log would release an entry only 64 MiB later, which most tests never reach, so in tests
`Machine.Apply` also works on a copy that it releases at once.

| Planted defect | Found by |
|---|---|
| The log keeps the message's bytes | Simulator, seed 2 |
| Release before the entry is applied | Simulator, seed 1; `TestEntryIsReleasedOnlyOnceSyncedAndApplied` |
| Release of an overwritten entry | Not by 40 seeds; `TestOverwrittenEntryOutlivesItsPendingWrite`. Its first version passed, because the pool gave the buffer to an entry with equal data. |
| Release of an unsynced entry after an import | `TestEntryBelowAnImportOutlivesItsPendingWrite` |
| A read copies after unlocking | `TestReadIsUnaffectedByReuseOfSyncedData` |
| The queue ignores the pin | `TestBytesAcknowledgedDuringTheirWriteStayValid` |
| Messages are never released | `TestReplicationAllocatesNoCopyOfAnEntry` |
