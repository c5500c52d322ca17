# Quotas that follow from memory and disk

## The problem

The quota was 64 GiB of retained bytes on any machine. All members apply the same log, so all ran out of memory or disk
together. On the earlier binary, `test/quota` shows it: three 64 MiB file systems end in "request timed out" and accept no
delete, and a member with a 256 MiB limit reaches 567 MiB. No earlier test had a small machine. Full disks were an injected
error that the test removed again, and the only quota test set the flag.

Reading the code found four more causes:

- A put that the applier refuses under `NOSPACE` was still written to the log.
- The alarm waited for a pending trim, and a backup's view delays the trim. One slow reader turned the quota off.
- A compaction at the revision of a delete keeps the deleted values for `prev_kv`. That is the documented recovery, so the disk
  was still full afterwards. The tombstones counted against the quota too, so a store of long keys could not recover.
- Failed transactions and frame padding fill a disk without any retained byte.

## Decisions

**Who raises the alarm.** The leader's own limits would let one small disk stop the cluster, and a large leader would let two small
followers fill. A limit in the replicated state would be exact, but needs new commands and capture formats, and the capacity changes
all the time. A field in the health probes would be sent always. So a voter above 80% of a quota asks its peers, and acts once the rest are
no majority. Below 80% no message is sent. These alternatives were not built.

**Overshoot.** Checks follow applied bytes as well as time, and each member's proposals in flight may add 1/48 of its lowest quota.
Commands are parsed for that only when their lengths, times 16, would not fit. With 32 writers the alarm came 0.1-2% above the quota
at 2 GiB, and up to 15% above it on 64 MiB disks.

**Values are a cache beyond the store's share.** A quota equal to that share would refuse the reference load on 16 GiB, where it
fitted before. So only the index must fit the share, and all current data 75% of the limit. Only the applier evicts, between
entries, so a value that an entry compares stays resident and a put's path is unchanged.

**Fragmentation.** Each block has one owner record, so a scan of the table can move blocks out of sparse slabs. Returning free
pages with `madvise` was not tried: it splits huge pages, and frees nothing for small values. Table pages cannot move, because
readers hold records across yields, so only empty ones are freed.

**The reserve is accounting, not a file.** A preallocated file would also survive another program that fills the disk at once, but
queued puts would consume it first.

## Wrong guesses

- An alarm at 87.5% of the capacity was meant as a rare backstop. Failed transactions raised it after 1,406 writes, and writes right after a
  disarm filled the disk. Puts now wait while maintenance has garbage to free, and only what it cannot free raises the alarm. In those runs the
  flag's default also kept segments at 32 MiB, half the disk; the two fixes were not measured separately.
- One partly used slab for each size class seemed negligible. With sizes from 128 B to 128 KiB, huge pages took a member with a
  256 MiB limit to 405 MiB. With 256 KiB slabs it peaks at 179 MiB.

## Measurements

Three members that read a limit of 2 GiB, filled until `NOSPACE`, killed, recovered and refilled to two thirds. The limit is a
cgroup file in a mount namespace; the kernel did not enforce it.

| Growth | Items at the alarm | Peak resident set of member 1 |
|---|---|---|
| 1 MiB values | 1,566 | 859 MiB |
| 4,000 B values | 370,000 | 839 MiB |
| Small keys | 2.1 million | 809 MiB |
| 60 KB keys | 8,872 | 819 MiB |
| Versions of 1,024 keys | 6.1 million | 806 MiB |

Five members on tmpfs, 60,000 keys, 15,000 writes/s, three alternating runs of 6 s on a shared machine: write p99 was 7.9, 12.5 and 8.5 ms
before and 8.2, 6.8 and 10.4 ms after. CPU per write was 0.429, 0.449 and 0.429 ms before and 0.445, 0.455 and 0.419 ms after.

One member on a large machine with 0.8 GB of incompressible values and a compaction every 40 s had 2.3 GB resident and at most 3.6 GB of files,
for about 2.6 GB retained. The machine was overloaded, so it committed far fewer than the 7,500 writes/s offered. The docs' figures for the
full reference load are computed from the sizes of the items, not measured.
