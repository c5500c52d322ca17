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

## Rules and limits at 0cbe9992

### Full disks

A disk's *capacity* is the data directory plus the available space. The [quota](../docs/operations.md#quota) keeps an eighth of it for deletes, compactions and cleaning.
From 60% of the capacity, checkpoints and cleaning start sooner. From 80% on too many members for a majority without them, puts wait for the cleaner.
An alarm that another program's files caused ends when they are deleted.

Each member also limits its own log, whether it leads, follows or catches up, and with or without an alarm. From 84% of the capacity, the log
grows by at most 1/32 of it and then waits until maintenance has nothing left to free. An import that still needs over 80%, or 105% of the memory quota, discards the
member's earlier keys from its cursor on, once, and receives those that still exist again.

A disk can still fill if it is smaller than the data that the others retain, or if another program takes the reserve. Freeing segments needs a checkpoint,
which needs space, so that disk stays full, and a cluster whose majority is full commits nothing.

1. Reduce the write load.
2. On each full member, enlarge the volume or delete unrelated files. Provide at least a tenth of the data directory plus
   twice the size of `checkpoint`. Never delete a file in the data directory.
3. The members resume without a restart. Then run `etcdctl compaction` with a recent revision.

### Quota

| A member is full when | Exceeds |
|---|---|
| Keys, versions and leases ([sizes](../docs/installation.md#sizing)) | `steadykv_store_memory_limit_bytes` |
| Those and the current values | 75% of its memory limit |
| Retained data and its index | 60% of its [disk's capacity](../docs/runbooks.md#steadykvcommitsblocked) |
| Its files, after cleaning | 87.5% of that capacity |
| `steadykv_retained_bytes`: the keys, and the history since the last compaction | `--quota-backend-bytes`, if set. A negative value removes all five quotas. |

Status names each exceeded quota, and under the alarm the largest prefixes; with auth, only the log does. A full minority is masked: the cluster raises the `NOSPACE` alarm once the other voters are no majority,
or the leader exceeds `--quota-backend-bytes`. From 80% of a quota it compacts the oldest history by itself, but leaves 5 minutes, except for a
large delete at the compact revision. A full member ends the backups that keep compacted history.

A member with too little memory for the keys stops at 85% of its limit. Its data stays intact, and its status says `out of memory` until you restart it with more, or without quotas.

Under the alarm, reads, deletes, revocations and renewals work. Puts and grants fail, except those that elections need: an update of a key and value of up to 4 KiB that
adds at most 128 bytes, a lease of up to 60 s, the key of a lock or a candidate, and Kubernetes' `compact_rev_key`. They share a reserve of 1/12 of the lowest quota, which each compaction refills.
Once a quarter is used, busy users and prefixes are refused. Without auth, a flood of grants fails new sessions. Delete keys or provide more on every member, and then:

```sh
etcdctl compact $(etcdctl get any -w fields | awk '/"Revision"/ {print $3}')
etcdctl alarm disarm
```

### Sizing

| Resource | Provide |
|---|---|
| Memory | Enough for the store's share to hold the items below: it is 0.5 of 2 GiB, 6.25 of 16 GiB and 11 of 24 GiB. The rest is for the log and [clients](../docs/clients.md#overload). Values beyond the share are read from the disk. By those sizes, the reference load needs 24 GiB if its values do not compress, and stays within the [quota](../docs/operations.md#quota) with 16 GiB. |
| Disk space | Three times the retained data, which is the current values plus all writes of two compaction intervals. Files peak at about 1.5 times that data, and the quota needs 1.7 times. |
| Disk bandwidth | 1.4 times the write rate in bytes |
| Network | Each member sends and receives about one copy of the writes once the leader's [interface is full](../docs/internals/routing.md#peer-transport). Keep that below half of a link. Catch-up needs a link that is faster than the write rate. |
| File descriptors | Two for each client, because a [reconnecting](../docs/internals/architecture.md#goroutines) one can briefly have two connections, plus 336 that clients cannot take |

| Item | Bytes that the quota counts | Measured resident bytes |
|---|---|---|
| A key | 256, with room for its deletion, plus its length | 173 for a length of 13 |
| Each further retained version | 96 | 87 |
| A current value | Its compressed length, plus up to 6% | 4,579 for 4,000 with its key |
| A lease | 640 | 569 |

The measurement is one run of `go test ./quota -run '^$' -bench Sizing -benchtime 1x` in `test/`. [Benchmarks](figures/benchmarks.md) has measured CPU and memory. Under [overload](../docs/clients.md#overload), calls fail with `too many requests` and
`steadykv_client_shed_total` rises.
