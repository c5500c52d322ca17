# Backups in etcd's format

**Problem.** `etcdutl snapshot status` rejected what `etcdctl snapshot save` wrote, so existing backup jobs failed. A cluster could return to etcd only from the snapshot taken before its migration.

## Options

| Option | Outcome |
|---|---|
| Only an offline conversion | Gives a way back, but every backup job still fails. Built as `snapshot convert`, for compact backups. |
| A small valid database in front of the compact backup | Not built. `status` would pass without checking anything, and `etcdutl snapshot restore` would create an empty cluster. |
| The member builds the database with bbolt, and then sends it | Not built. It needs the backup's size on the member's disk, and such a burst of writes is the fault that the product must mask. |
| etcd's format up to 8 GB, the compact one beyond | Not built. A job would begin to fail on the day that the data grows. |
| **The member streams the database in one pass** | Chosen. |

The first two pages of a bbolt file name its root and its length, so the layout must be known before the first byte. The index knows each value's uncompressed length,
so a planning pass reads no values. It keeps 64 bytes for each leaf of 64 KiB. Leaves of one page would leave up to half of the file unused with values of 4 KB.

etcd orders versions by revision. The timeline yields those since the compaction in that order. Only the older ones, at most one for each key, are listed and sorted: 16 bytes each.
A list of all versions would be simpler, but takes 0.9 GB at 55 million, which is most of the budget for responses.
Revision order is also the order of the log, so values that have left memory are read in spans instead of one by one.

## What etcd cannot hold

- **steadykv's metadata** follows the last page as an appendix. A bucket would stay in etcd's database for good, with old password hashes. The appendix counts only while the transaction ID is the one that steadykv wrote.
- **A revision gap.** etcd would let a watch resume from a skipped revision, and miss events. Its compact revision is therefore the end of the latest gap. steadykv restores the history from the appendix.
- **A revision without a key,** as after a jump. `etcdutl --bump-revision` adds to the last pair's revision, so it would lower the revision. A last pair without a key prevents that.

## Figures

One member with `GOMAXPROCS=6` on tmpfs, on 12 processors of a busy machine, after 100,000 further writes. Times are in seconds; saves ran twice, the rest once.

| | 400,000 keys of 4 KB | 4 million keys of 32 B |
|---|---|---|
| `etcdctl snapshot save`, ce72930 | 14.2, 14.6 | 3.1, 3.1 |
| `etcdctl snapshot save`, etcd's format | 4.7, 4.2 | 2.6, 2.4 |
| `steadykv snapshot save`, compact | 13.4 | 3.7 |
| File, compact / etcd's format | 435 / 2,078 MB | 94 / 458 MB |
| `snapshot convert` | 13.1 | 18.2 |

The cost is a file of five times the size, as large as etcd's own. Jobs that were written for etcd have that space. The compact format stays for those who prefer it.

## Restore

A restore used one goroutine to decode, compress, write and index. `mvcc.Builder` now runs the last three on consecutive groups at once, and prefetches the index's records.
Three alternating runs on a busy machine, from a file in etcd's format on tmpfs, in seconds:

| | Before | After |
|---|---|---|
| 4 million versions of 32 B | 13.2, 13.5, 13.6 | 8.9, 8.5, 8.8 |
| 400,000 versions of 4 KB | 7.8, 7.6, 8.3 | 3.2, 3.8, 4.1 |

**That missed the goal of three times,** which [a later change](bulk-transfer.md) met. With small values three quarters of the time is indexing, and more than half of that is the ordered tree.
Sorting the key IDs at the end, and appending them as the checkpoint loader does, would remove most of it. With large values a third is the SHA-256,
which precedes the restore because bbolt can recurse without end in a corrupt file.
