# How much a log sync covers, and how many run at once

All runs have five members and the generator on 22 cores of one VM, with one virtio disk (ext4), 50,000 keys and 15,000
writes/s of 4 KB.

## A slow disk fell behind

At the reference load, a member whose every sync took 300 ms moved its watch streams. A batch was at most 4 MiB, so
that disk took 14 MB/s, and the buffer of unsynced entries filled. The earlier fault runs had smaller loads, and probably ended
before the 512 MiB buffer was three quarters full.

A batch is now all that waits in one segment, up to 32 MiB, written in pieces of 4 MiB. Its frames all name the same
synced address, so recovery is unchanged. Each new segment file also cost a directory sync, another 300 ms every half
second; maintenance now creates eight files with one. The two changes were not measured apart.

| `fsync-slow` on a follower, incompressible values, one run each | Duration | Watch stream restarts | Peak RSS |
|---|---|---|---|
| 4 MiB per sync | 16 s | 34 | 2.17 GB, growing |
| A segment per sync | 24 s | 0 | 1.23 GB, level |

A batch does not span segments, because each file needs its own sync, and two in sequence gain nothing. The limit with
300 ms syncs is therefore about 100 MB/s.

## Overlapping syncs (built in `f0c5ffb`, removed in `bd89b43`)

An entry waits for the sync in progress and then for its own. With syncs of p50 2 ms and p99 8 ms, write p99 was 20 ms,
and the goal is 15.

The design had three writers. One took the waiting entries once the newest batch in flight had run for half of the mean
duration, and at least 0.5 ms. Appends and completions evaluated that rule, so it needed no timer.

- Linux reports a writeback error once per open file, so each writer had its own descriptor.
- A later sync that succeeds does not prove that an earlier one did. Batches became durable, and reached the restart
  marker, in address order, and nothing did after a failure.
- Batches share no sector, so their writes could finish in any order.
- After a process crash, recovery synced every file with frames beyond the last recorded synced address.

It passed the simulator and the power-loss tests, with the writers in random order. Three alternating runs of 6 s, in ms:

    steadykv-bench run --keys 50000 --watches 10000 --leases 4000 --warmup 2s --duration 6s [--baseline-fsync]

| Syncs | Writers | Write p50 | Write p99 | CPU per write |
|---|---|---|---|---|
| Injected p50 2 ms, p99 8 ms | 1 | 9.9, 9.7, 9.5 | 22.3, 27.6, 17.2 | 0.63, 0.65, 0.65 |
| | 3 | 8.3, 8.1, 7.7 | 19.2, 18.9, 13.8 | 0.69, 0.69, 0.66 |
| The disk's own | 1 | 3.6, 3.5, 4.3 | 12.3, 10.6, 11.5 | 0.74, 0.76, 0.80 |
| | 3 | 3.2, 3.4, 4.2 | 10.8, 10.0, 13.3 | 0.75, 0.76, 0.76 |

That disk commits in 0.4 ms, which leaves little to overlap. So the log was also measured alone, with an append of 28 KB
every millisecond (`BenchmarkCommitLatency` in that commit), while two `dd` processes slowed the disk with direct writes:

| Segment files | Writers | Commit p50 | Commit p99 |
|---|---|---|---|
| New | 1 | 3.0, 4.6, 4.6 | 5.7, 7.8, 15.6 |
| | 3 | 5.0, 4.3, 4.2 | 9.1, 9.6, 10.4 |
| Recycled | 1 | 4.9, 3.1, 4.8 | 11.7, 8.5, 11.1 |
| | 3 | 3.2, 3.2, 3.2 | 8.4, 8.4, 6.9 |

Injected delays are independent sleeps, which overlap perfectly. On the real disk only recycled files gained. The
probable reason is that a write that extends a file needs ext4's exclusive inode lock and a journal commit, and those
run one at a time. Most segments are new files ([log-as-store.md](log-as-store.md)).

It was removed: 6% more CPU bought a gain that is mostly an artifact of the injection. It may be worth restoring together
with a pool that holds a whole compaction interval, or for network disks, which were not measured. Two things in that
commit are unfinished. Health times a sync from the previous completion, so it would understate a slow disk's syncs, and
an idle writer keeps a descriptor of an old segment.
