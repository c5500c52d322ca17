# Serving a lagging member from the log on disk

At 75,000 writes/s the log in memory lasts seconds, and a member with 10 million keys takes longer than that to open. So every restart
ended in an import, whose rounds each scan the whole index.

## Options

| Option | Assessment |
|---|---|
| More log in memory | 15 s of 4 KB values is 4.5 GB on each member |
| The member pulls entries from a follower, over the catch-up stream | It spares the leader's interface. But those entries need the import's own checks against recoveries, and a new message. Not built. |
| **The leader or the feed source reads them back, and sends ordinary appends** | No new message or format, so it also serves a member of 0.4.0. The receiver's rules of conflicts are unchanged. |

`raft/disk_log.go` has the protocol, and `storage/disk_log.go` the references and the reads.

- A probe at the base index has `FlagLogStart`, which starts an import at once. The leader now sets it only after a rejection has shown that the disk cannot help.
- The references hold back no segment, so the full-disk rules are unchanged. A freed or damaged entry ends in an import.
- An import skips overwritten versions and has zstd. So the log is used only from 100,000 versions on, for 1 KiB per version, and while the lag
  shrinks fast enough to end before an import would, at 3 µs per version. Those three numbers are estimates, and were not varied.
- A learner that one source gives up tries another, whose first message resets its count of trimmed sources. On a link that is slower than the writes, it
  therefore imports only once it is beyond the bound on bytes.
- A source that has just restarted has references only for `RestoredLogBytes`.

Two fifths of the simulator's seeds keep 1 KiB of log in memory and use the disk. 2,000 seeds made 20,310 reads, without a violation.

## Restart

Three members on one machine with 32 cores and 3 to 20% CPU steal, at 75,000 writes/s without watches. One was killed and started 3 s later.
It counts as current once it is ready and within 10,000 revisions. Each row is one run, and the store had little history.

| Commit | Data | Open, s | Current, s | Entries from | Write p99, ms |
|---|---|---|---|---|---|
| a7f07a2b | 10 million keys, 256 B | 20.6 | Not within 45; the import ended at 36 | Import | 111 |
| 0843d4f3 | The same | 9.2 | 16.1 | Memory | 147 |
| 0843d4f3 | The same | 5.0 | 9.6 | Memory | 46 |
| 0843d4f3 | 2 million keys, 4 KB | 5.7 | 14.2 | Disk | 521,259 calls failed |

**These runs do not show that the goal of 15 s is met.** The code that opens is the same in all rows. With 256 B the memory sufficed, so those rows show
only how much the open varies. The run with 4 KB had 20% steal, and no run without a restart says whether the failures are due to that.
With 2 million keys of 256 B, 50,000 writes/s and 32 MiB of log in memory, on a busy machine, the disk served the member in both runs. It was current
2.1 and 2.6 s after its open, and ce72930 after 3.6 s with an import. The second run, at a load average of 67, failed 413 calls.

## With a control, and with faults

A model that had not written the code compared dc8e6000 with a7f07a2b. Three members had 250,000 keys of 4 KB and 16 MiB of log in memory, and shared
12 CPUs with the generator, at a load average of 30 to 120. A follower was down for 4 s. Each figure is one run of 12 s, as write p99 or as failed calls.

| Case | Writes/s, storage | dc8e6000, from the disk | a7f07a2b, import |
|---|---|---|---|
| No restart | 10,000, disk | 8 ms | 12 ms |
| Restart | 10,000, disk | 31 ms | 11 ms |
| No restart | 30,000, tmpfs | 24 ms | 14 ms |
| Restart | 30,000, tmpfs | 21 and 23 ms | 43 and 28 ms |
| The leader's disk hangs as the follower returns, load average 45 to 65 | 30,000, tmpfs | 5,154 failed | 705 ms |
| The same, load average 75 to 120 | 30,000, tmpfs | 20,193, 19,742 and 32,502 failed | 47,104, 93,012 and 87,709 failed |

A restart alone failed no call in these runs. The run at 75,000 writes/s was repeated once at 382914e6, on 24 CPUs without steal, with the follower down for 3 s.
It was ready 1.7 s after its open, from the disk, and only the 5,344 writes on its connections at the kill failed. So steal is the likely cause of the first run's failures, which is not proved.
With the hung disk, the quorum needs the returning member, and commits wait for its whole backlog. In the first such pair it was promoted after 1.5 s from the disk,
and after 0.85 s by an import, which skips overwritten versions.

A member that was killed four more times caught up, as did one of 0.4.0, with equal hashes. A damaged entry on the leader's disk ended in an import within 0.2 s.
On a link of 13 MB/s at 4,000 writes/s, the leader sent from its disk for 11.6 s before it asked for an import. The member was current after 18.7 s, and at a7f07a2b after 11.0 s.
The machine was overloaded in that pair, and both runs failed over 20,000 calls. Any gain within 5 s had kept the stream from the disk. Since 54563d58 the gain is measured over a quarter of the
import's estimated duration, between 1 and 5 s, and must end the lag within that duration. A store of that size now gives up after 1 s. A unit test checks the rule; that run was not repeated.

## Import

In a profile of 2 million keys, zstd took 69% of the source's time, and cache misses in the index most of the receiver's. The source now compresses
four chunks at once and reads old values on four goroutines. The receiver prefetches, appends to the tree without a search, and decompresses ahead.

An empty member was ready with 2.9 million versions after 10.7 s at ce72930, 9.8 s before these changes and 7.0 s after the first four of them.
Those are single runs on a busy machine. **The goal of three times is missed.** The history phase gained least (3.2 to 2.7 s), and has no profile yet.
The current state of 10 million keys took 20 s on the machine above. [Later changes](bulk-transfer.md) reached 2.6 times.
