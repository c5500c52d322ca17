# The log is the store

## Problem

The reference load writes up to 60 MB/s and retains 8 GB of current values plus 18-36 GB of history. A separate log and
storage engine write every value at least twice, and the engine's flushes compete with the log's syncs.

## Options

Prototype measurements: one member at 1/20 scale, 3.8 KB values, a shared machine, one short run each.

| Engine | CPU µs per write at 15,000/s | Disk bytes per user byte | Footprint for 1.71 GB retained | Stalls at full speed |
|---|---|---|---|---|
| Log + Pebble | 54 | 1.70 | 1.36-1.82 GB | 22, worst 544 ms |
| Log + Pebble with value separation | 49 | 1.35 | 1.26-1.48 GB | 31, worst 436 ms |
| The same, s2 before the log | 38 | 0.69 | 1.51-1.85 GB | none |
| Log as the store, clean below 50% | 12 | 1.43 | 2.33 GB | none |
| Log as the store, clean below 20%, s2 before the log | 17 | 0.42 | 0.89 GB | none |

For a 16 KB commit the prototypes took 0.26 ms with buffered appends, 0.16 ms with direct appends, 0.22 ms with direct
writes into `fallocate`d files and 0.09 ms with direct writes into recycled files.

## Choice

The log is the store, with direct I/O and no preallocation. The prototypes had no checkpoints and no recovery, so those
costs were unknown. They turned out to be the larger part:

- **Checkpoint interval.** One checkpoint per 5 times its size of log costs 0.2 bytes per byte. With the cleaner the
  total is 1.30-1.39. The scan misses the cache on every version (0.55 µs each on a loaded machine, before the index
  used huge pages), which came to 13 µs per 4 KB write: more than applying the write (7 µs). A longer interval
  trades that against restart time.
- **The pool follows the write rate.** A compaction frees five minutes of segments at once. Keeping them all would double a
  quiet store, and [deleting them stalls syncs](#deleting-files-stalled-syncs). Maintenance creates missing files ahead, so a
  commit is always one write and one sync.
- **Files are slots.** A segment's number is in its frames, not in its name, so recycling needs no rename and no
  directory sync.
- **Batches are padded to the device's direct I/O alignment**, usually 512 bytes, and a synced sector is never
  rewritten. Padding to 4 KiB would add half to a batch of one 4 KB write.
- **Relocated values go to cold segments**, written by maintenance, so they delay no commit and need no replay.

Not built: delta encoding of updates.

## Wrong guesses and bugs

- Replay first began at the oldest unapplied entry. Reading the catch-up code showed that such an entry stays unapplied
  for a whole import, which pinned every later segment and made every checkpoint due again at once. A checkpoint now
  names its unapplied entries by address and checksum, and replay always starts at the capture.
- The catch-up test peaked at 1.3 times the source's size. The first suspect, the cleaner copying all victims before
  freeing any, was real but minor (it now has a budget), and padding was not it either. A listing of the segments
  showed one oversized file, from a large append, that the pool always handed out first and that then always looked
  sparse. Oversized files are now deleted.
- A sync per MiB would make a 250 MB checkpoint take over a minute on a disk with 300 ms syncs, with trimming blocked
  meanwhile. Syncs are now spaced by three times their own duration.
- Fuzzing found that an empty checkpoint block passes a chained CRC.

## Maintenance under load

50,000 writes/s of 4 KB on 100,000 keys passed for 6 s and failed over 60 s. Five members and the generator ran on 22
cores for 55 s, with a compaction every 15 s, one run each:

| Variant | Failed writes | Write p50, p99, ms | Data directory at the end | Checkpoints per member |
|---|---|---|---|---|
| Before | 0 | 50, 471 | 6.4 GB, growing at the write rate | 36 |
| After | 0 | 32, 483 | 4.9 GB, level for the last 10 s | 19 |
| After, on tmpfs | 20% | 3,965, fail | 4.2 GB | |

The guess that five members saturate the one disk was wrong. They wrote 590 MB/s, the disk took 1,100 MB/s during a
preload, and the failures occurred without it. In all three runs the members and the generator used 20 of the 22 cores.
The members' CPU per write was 0.25 ms in the first two and 0.36 ms in the third, so the rate is at this machine's limit
and a small loss of speed makes the backlog grow until requests time out. In the first two, the worst second was the first.

The debug log showed a bug, though: until the load ended, every checkpoint had the cause "log size" and freed nothing. The
next one was due as soon as one ended, and it had priority over trimming and cleaning. The tests missed that because they
ran maintenance to completion between writes. There are three changes, which the cluster runs measured only together:

- After a checkpoint, trimming and cleaning have priority for as long as it took. In the regression test the directory
  keeps under a quarter of the written bytes, against 92% before.
- Background work yields to a waiting applier after 256 units, not 16. Beside an applier at full speed, in three
  alternating runs on a loaded machine, trimming freed 0.47, 0.15 and 1.65 versions per write before, and 0.74, 1.38 and
  0.81 after. That constant was [too large for small entries](#cleaning-delayed-the-applier).
- The least log growth between checkpoints is 256 MiB, not 64. At the replay speed below, a small store's restart takes
  about half a second longer.

The scan remains the main cost of maintenance: 9 µs per write and member in a profile at the reference size. It follows
each key's chain, with a cache miss per version. A checkpoint in table order would avoid that, and was not built.

## Restart time

2 million keys, 11 million versions and the longest replay (1.3 GB, about 750,000 writes), on a machine with a load
average of 20 to 70:

| Change | Restart |
|---|---|
| First version | 12.9-13.5 s; 4.2 s of it was one cache miss per version, to link it into the revision index |
| The index is linked in bulk after the load, in huge pages | 11.7, 8.8, 9.0 s |
| Recovery reads the next 4 MiB while it applies | 10.6, 7.4, 7.6 s |

The first run of each series was the slowest, probably because the guest touches memory that it had returned to its
host. What remains is 2.9 s of checkpoint load and 3.7 s of applying, both bound by cache misses and page faults. The
3 s goal would need a parallel load and a shorter replay, which costs checkpoint CPU all the time; it was not pursued.
Replay time follows the number of writes, not their size, so a revision count also triggers checkpoints.

## Cleaning delayed the applier

In 30 minutes at the reference load, each member deflected calls for lag about once per compaction, 92 times in all, and 112 seconds had a write
p99 above 40 ms. The first guess was trimming. A benchmark of trimming beside a paced applier showed no difference between batches of 16 and 256
units, and metrics polled during the run showed no link to garbage collections or syncs.

A profile of the 100 ms before three such log lines did: maintenance was in the cleaner's last phase, which looks up recent revisions at about
2 µs each. The applier releases the lock after every entry, and got it back only after 256 of those lookups. Entries of a few writes arrive more often
than that. Background work now does twice the work of the applier's latest batch, and at least 16 units.
`mvcc.TestBackgroundWorkYieldsInProportionToTheApplier` checks it. The storage runs that chose 256 were short, and their appliers had large entries.

The cost: beside an applier at full speed with entries of 6 puts, trimming freed 0.24 versions per write with a factor of 1, against 1.3 with the
constant. With entries of 150 puts both freed 0.5-0.7. A saturated member has large entries, and the factor of 2 adds margin; it was not measured apart.

In the first four minutes of three series of the fault matrix, 15 and 14 seconds had a write p99 above 40 ms before this change, and 2 after it.
Over each whole series, members deflected calls for lag 48 and 85 times before, and once after. The series did not alternate, and the host's speed varies.

## Deleting files stalled syncs

The first pool kept one file per 16 segments, so most files were deleted after each compaction and created again later. Every checkpoint
also deleted its predecessor, about 100 MB every 10 s at the reference load. On tmpfs that load had a write p99 of 11 ms and no
stall of the server's, which pointed at the disk. It is ext4 without a journal, mounted with `discard`.

Five processes each wrote and synced 96 KB every 2 ms, for about 2 s. Times are in ms:

| Files | p50 | p90 | p99 |
|---|---|---|---|
| New, three runs | 0.69-0.83 | 1.0-1.3 | 2.3-4.6 |
| Preallocated with `fallocate`, two runs | 0.71-0.85 | 1.0-1.3 | 1.4-3.4 |
| Overwritten, four runs | 0.60-0.65 | 0.8-0.9 | 1.3-3.2 |
| Overwritten, while five processes each delete 60 files of 32 MiB at maintenance's pace, one run | 0.83 | 37 | 45 |

| Option | Decision |
|---|---|
| Preallocate | No: it gains little, and the deletions remain |
| Keep every freed file | No: a store would never shrink |
| Keep what the log will fill in 10 minutes, and space the other deletions | Built. Cold segments must then use the pool too, or it would grow by the cleaner's volume |
| Overwrite the previous checkpoint | No: it needs a hard link or an atomic exchange. The old file is truncated in steps through an open handle instead |

The gain in a cluster is not established. Two alternating runs of 34 s (100,000 keys, 15,000 random 4 KB writes/s, a compaction every 8 s)
had 1,155 and 482 syncs over 16 ms before, and 707 and 393 after; write p99 was 213 and 42 ms before, and 54 and 29 after. Builds ran on
other cores, and a pair of runs with compressible values came out the other way, 21 against 33 ms, with a p50 that was higher before any file was freed.

The first version emptied the pool only when maintenance met a full disk. A reviewer showed that the log writer could then wait 10 s
beside a large pool (`storage.TestFullDiskOfTheWriterEmptiesThePool`).

## Thirty minutes, and a large restart, at `9213f0e`

At the reference load with a compaction every 90 s, write p99 was 24 ms, and 3 of 1,800 seconds had over 100 ms. The data directory stayed between
11.7 and 15.7 GB, a member wrote 0.85 bytes per user byte, and five members used 0.71 ms of CPU per write. That run precedes both fixes above. At `e892035` [no second had over 83 ms](figures/benchmarks.md#thirty-minutes), but with smaller values and
fewer compactions, so the two runs do not isolate their gain.

`BenchmarkScale` with 2 million keys of 1,600 B and 11 million versions, on 8 cores: the checkpoint had 241 MB. A restart just before the next
was due, with 1.8 GB to replay, took 9.6, 8.3 and 7.7 s, and all current values were in memory 57-58 s later.

## The cleaner ignored compactions

With a compaction every 45 s, a member [reached 17.6 GB](fault-runs.md#the-series-that-filled-the-disk). The guess was that trimming and checkpoints
left the cleaner no time. One member's debug log of five minutes at that load did not support it: checkpoints took about a fifth of the time.
But its five cleaning cycles took 13, 14, 25, 30 and 28 s, so a slower machine needs longer than the interval. Tests then showed two bugs:

- **A compaction during a cycle selected no victims.** The checkpoint that ends a cycle considered only the victims that the previous budget had
  deferred, which are the densest. The new, sparsest segments waited for all of those and for a checkpoint with another cause, which an idle store
  never writes. That checkpoint now considers every segment if history was trimmed since the last selection.
- **Loading values blocked cleaning**, for a minute per restart at the reference size. The two now alternate if under half of the segments' bytes are live.
  A first version took that from `RetainedBytes`, which is too high until trimming ends. It now uses the checkpoint's count.

| Test in `storage` | Retained, KB | Directory before, KB | After, KB |
|---|---|---|---|
| `TestCompactionDuringCleaningIsReclaimed` | 17 | 452 | 27 |
| `TestFrequentRestartsDoNotStarveCleaning` | 242 | 1,960 | 575 |

An uncommitted model compared the options. It ran one real store at 1/20 scale in virtual time, with Zipf writes of 2,100 B, no restarts and 24 intervals of 45 s.
At cost 1, a checkpoint byte takes 45 ns and a relocated byte 20 ns. Those costs are assumed; the log above had about 28 ns per checkpoint byte.
The table has the peak directory in GB, scaled to full size, for 7.5 to 7.7 GB retained, one run each:

| Variant | Cost 1 | Cost 2 | Cost 3 |
|---|---|---|---|
| Before | 12.2 | 17.4 | 24.2 |
| New victims after a compaction (chosen) | 12.2 | 14.8 | 18.5 |
| A budget of 1/32 instead of 1/10 | 11.5 | 16.5 | 20.4 |
| Both | 11.5 | 14.6 | 17.1 |

The chosen variant wrote at most 2% more bytes. Over 48 intervals it peaked at 14.8 and 18.8 GB at costs 2 and 3. The smaller budget adds little and also
changes catch-up, so it was left out. No cluster run has measured the gain, or shown that these bugs caused the 17.6 GB.

A full disk still needs an operator. A test that values load on a full disk failed and was dropped: a due checkpoint precedes loading, and is retried indefinitely.

## The first trim delays the applier

In both [30-minute runs](figures/benchmarks.md#thirty-minutes) at `0be5d97`, the first compaction that removed history made members deflect calls for lag, 15 and 16 times
within 11 s. The worst seconds had a write p99 of 406 and 106 ms in one run, and 108 ms in the other, with 1 to 5% steal time. The later compactions caused no deflection.

A CPU profile of one member over those 12 s has 6.0 s of maintenance beside 2.1 s of the applier: 2.0 s of trimming, then 4.0 s of the checkpoint's scan.
Both spend most of that time reading table entries, with the lock that the applier needs. All five members do this at the same moment, so deflection cannot help.
Why only the first compaction does so is not known. The one run at `ed5f3b9`, with the same trimming code, had no second over 100 ms there.
Starting each member's trim after a different delay was not tried.

## Rules and limits at 0cbe9992

### Writing

One writer commits all that waits in one segment with one `fdatasync`, after writes of up to 4 MiB, through `O_DIRECT`
where the file system has it. A disk with 300 ms syncs therefore takes at most about 100 MB/s.
Appends, reads of unsynced values and statistics never wait for the disk. A lack of space, descriptors or memory delays writes and loses none.
After a failed sync the member acknowledges nothing, restarts, and recovers what the device holds, not the page cache.

### Checkpoints and cleaning

| A checkpoint starts when | Threshold |
|---|---|
| The log has grown | 5 times the last checkpoint's size (at least 256 MiB), or one revision per 4 retained versions (1 to 3 million) |
| A compaction or a catch-up left garbage | 8 MiB; within a minute of the last checkpoint, also 4 times its size and 1/16 of the segments |
| The cleaner has copied values | Always |
| The last checkpoint is damaged | It is read back every 10 minutes |

From 250,000 versions on, members take turns at trims and checkpoints. One waits for up to 20 s, unless its disk or quota is nearly full or its log is a quarter too long.
Below 60% of the disk, a checkpoint that only frees space follows the last after ten times that one's duration.

A checkpoint is published only once the log is durable up to it. Its scan counts the live bytes of every segment:

- A segment with none is freed. The pool keeps as many such files as the log will fill in 10 minutes at its current rate,
  so a busy member's disk use stays at its highest level so far. After 10 idle seconds it keeps one, plus one per 16 segments. It
  also holds a few empty files, so that a new segment needs no directory sync.
- A segment under 50% live (80% during a catch-up or on a nearly full disk) has its values copied to cold segments, and the next checkpoint
  frees it. One cycle copies at most a tenth of the store's size, sparsest segments first. While compactions are periodic, a large store leaves segments with much history to the next.

Checkpoints and the cleaner write about 1 MiB at a time and then leave the disk idle for as long as the write took, up to 20 ms.
Deleting a file can stall syncs, so files are deleted one at a time and a replaced checkpoint is truncated 4 MiB at a time.
Each such step is followed by a pause of 20 times its duration. A full disk releases everything at once.
If the next checkpoint is due as soon as one ends, trimming and cleaning first get as much time as that one took.
A failing step is repeated every 5 s and appears in status; trimming continues. A start plans a cycle at once if most bytes before the replay are garbage.
If the last two runs completed no checkpoint, and garbage exceeds both 128 MiB and the retained data, the start cleans and checkpoints before the member takes part.
After a restart, loading values precedes cleaning. If under half of all segment bytes are live, the two alternate.
Where a cycle outlasts the compaction interval, the cleaner falls behind and [disk use](../docs/installation.md#sizing) rises.
