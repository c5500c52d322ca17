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
  shrinks in each 5 s. Those three numbers are estimates, and were not varied.
- A learner that one source gives up tries another, whose first message resets its count of trimmed sources. On a link that is slower than the writes, it
  therefore imports only once it is beyond the bound on bytes.
- A source that has just restarted has references only for `RestoredLogBytes`.

Two fifths of the simulator's seeds keep 1 KiB of log in memory and use the disk. 2,000 seeds made 20,310 reads, without a violation.
