# The serial stages of backup, restore and catch-up

**Problem.** At 10 million keys of 256 B, each should be three times as fast as at ce72930. They were 1.2 to 2.2 times as fast.
Small values make the cost one of cache misses and wake-ups for each version, not of bytes.

## Limits

The data has 11.4 million versions: 3.8 GB in etcd's format, and 1.0 GB in the compact one. The limits are calculated from CPU profiles on a busy machine.

| Job | Serial stage before | Serial stage now | Limit of that stage |
|---|---|---|---|
| Restore | Reading, then the tree's search and two growing hash indexes: 3 µs a version | The zstd stream, then a checkpoint | About 7 s |
| Compact backup | Everything, on one thread: 3 µs | The scan and the socket, beside four encoders of 2.7 µs | About 8 s |
| Backup in etcd's format | Two passes without prefetch, a comparison sort, then SHA-256 and the socket | The two passes (0.5 µs), then the socket | About 10 s |
| Catch-up | The source's scan with its values, and the receiver's inserts: 1.3 µs | The receiver: 0.55 µs to insert, 0.2 to decode and 0.2 for checkpoints | About 12 s |

## Changes

- **Restore.** `bulkIndex` fills the tree and the timeline at the end, after a parallel sample sort, and looks up no key while keys ascend. The caller reads while the other stages run.
- **Compact backup.** Each batch is a zstd frame of its own, which every release reads. The file grew by 0.5%.
- **etcd's format.** Scans in revision order prefetch, and a radix sort orders the compacted versions. Hashing overlaps sending.
- **Catch-up.** The source reads values in its encoders, and may build ahead of the window. The receiver adds its hash buckets before it has keys to move.
- **Disk reads.** A read has a goroutine, so that its caller can abandon it. Starting that took several times as long as a cached read, so one now takes 64 spans, each with its own timeout.

**A wrong guess.** The first version was no faster on a real member. It sized its encoders by `GOMAXPROCS`, which an idle member [lowers](runtime-defaults.md) to 1. So had the encoders of etcd's format.
A benchmark within one process cannot show that. With the sizing and the batched reads, one run each on 12 processors took etcd's format from 48 to 22 s.
Otherwise the gain of each change was not isolated.

## Figures

One member restored a backup that ce72930 had written, served backups without other load, and then an empty second member caught up from it.
The commits alternated on an idle machine with 32 vCPUs and no reported steal, on tmpfs. Times are in seconds, and the members' hashes were equal.

| | ce72930 | c4305615 | Ratio of medians |
|---|---|---|---|
| Restore of the compact format | 46.3, 40.7, 44.5 | 12.8, 11.6, 15.0 | 3.5 |
| Restore of etcd's format | | 19.8, 10.6, 11.4 | |
| Compact backup | 35.3, 33.7, 34.6 | 16.1, 14.8, 15.9 | 2.2 |
| Backup in etcd's format | | 22.3, 19.1, 22.2 | 1.6 to the compact one |
| Catch-up, until the cutover | 32.9 | 11.3, 11.5, 12.2 | 2.9 |
| Catch-up, with history | 39.1 | 14.7, 15.1, 16.1 | 2.6 |

Two runs of ce72930 reached the script's timeout before their catch-up ended. Its second restore in each run, of its own newer backup, took 62, 45 and 71 s.

**Restore meets the goal. Backup and catch-up miss it.**

- A backup has at most four encoders, to protect the member's clients, and one goroutine both scans and sends. Neither a larger limit nor a second goroutine was tried.
- etcd's format sends nothing until its plan is complete. A restored member also lacks the lengths of superseded values, so it read 1.4 million of them twice, in an order unlike the disk's.
- The receiver of a catch-up is one goroutine. Decoding chunks ahead and writing checkpoints beside it would remove two fifths of its time. The latter needs a view of an import in progress.

Over a link of 5 MB/s, a tenth of the reference data was imported in 68 s with one kill, in two runs, as before. The member then [stayed behind the log](bugs/bug-1050-capped-member-stays-behind.md), as did that of 0.4.0.
