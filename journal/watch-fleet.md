# Watches of a fleet

**Problem.** With a stream for each machine, four costs grew with the streams. A watch was three heap objects. Each event allocated its
value. Each resumed stream read history alone: 4,000 streams on a range of 5,000 keys took 13 s for 30,000 revisions. And an event for all
streams was sent as fast as the processors allowed. Earlier tests missed this because their streams were few, or their resumed ranges narrow.

"Before" is the parent of "Store watches as rows, and share their events and their replay". All runs shared a 32-core machine with other work.

## Rows and shared events

Watchers, ranges and their bounds are rows without pointers, in chunks of 512. Mapped memory was not tried: chunks without pointers are
not scanned either, and need no `unsafe`. Rows are reused, and chunks are never freed. Only replay and revocation hold a reference to a row without a
lock, and that has a generation. A queue takes its storage from a pool while it is not empty.

`BenchmarkFleet` has 7.5 watches a stream, and poisons released buffers. Cells are before, then after: the median of three alternating runs, and one run for the last column.

| | 4,000 streams | 40,000 | 200,000 |
|---|---|---|---|
| Objects for each stream | 24.8, 1.4 | 24.5, 1.1 | 24.5, 1.1 |
| Bytes for each stream | 2,047, 1,956 | 2,132, 1,937 | 2,062, 1,913 |
| Bytes allocated for an event of 4 KB | 4,654, 15 | 4,654, 15 | 4,654, 16 |
| One collection, ms | 3.2, 1.3 | 25, 3.4 | 128, 11 |
| Create all watches, ms | 44, 42 | 553, 344 | 2,582, 1,966 |
| 30,000 narrow events, ms | 152, 176 | 169, 196 | 187, 245 |
| Queue one event for all, ms | 0.6, 1.5 | 7, 13 | 36, 71 |
| A progress request from all, ms | 1.7, 2.4 | 13, 20 | 61, 109 |
| `progress_notify` for all, ms | 2.6, 1.5 | 111, 86 | 599, 500 |
| Check all permissions, ms | 8.7, 9.1 | 103, 102 | 664, 449 |
| Close all, ms | 9, 11 | 143, 157 | 743, 921 |

Only queuing an event for all streams stops the dispatcher for its whole time. It became slower, as idle streams must now take a queue.

In `steadykv-bench fleet --shape 40000x2 --keys 300000`, one run each, a member's watches allocated 19.3 MB/s before and 1.0 after.
Wrong guess: encoding once would save CPU. It saved none, because 97% of a sender's time is the write to its socket. It is what lets the store's buffer
be reused at once. Its reference count also charges a shared event once to the limit of 1 GiB, not once for each stream.

Over few connections (`steadykv-bench run`, one run of 10 s each), write p99 was 11.0 ms before and 13.1 after, and CPU per write 0.41 and 0.45 ms. One pair cannot tell a regression from noise.

## Shared replay

| Option | Result |
|---|---|
| One cursor for all lagging watches | Not built: the oldest watch or the slowest client would set everyone's pace |
| Only raise the seek's limit of 4,096 keys | Not built: each stream would still visit every key |
| Batches of 2,048 watches from any streams, with at most two seeks for each range; scans that merge for the rest | Chosen |

A seek now visits up to 65,536 keys, of which 4,096 may have changed. A watch whose queue is full leaves its scan, and so do all watches that do not need
an unreadable value. Round robin first went from the newest scan to the oldest. Scans then never met, and 400 streams read 20,000 revisions 3.2 times; in ascending order it is under twice.

`steadykv-bench operations --operations resume-wide,resume-narrow --baseline-fsync --write-rate 5000 --keys 30000`, with 4,000 streams and five members, alternately.
Cells are ms until all streams have their event, and then the other clients' write p99 in the worst run.

| Server | One range of 5,000 keys | 7 single keys a stream |
|---|---|---|
| 0.2.0 | 1,312, 1,212, 1,467; 70 | 108, 112, 108; 50 |
| After | 82, 71, 48; 104 | 151, 122, 71; 69 |
| etcd, `GOMAXPROCS=6 GOGC=400` | 117, 163, 144; 121 | 829, 784, 925; 176 |

The streams share a process with the other clients, whose schedule lag was half of their p99 in a separate check. Two later trials of the first column,
with the other fleet changes, took 30 and 23 ms with a p99 of 18. Narrow watches gained nothing here. A read that blocks on the disk now delays its whole batch, where it delayed one stream.

## Pacing

An event with over 256 watchers wakes 16 streams a millisecond, or as many as finish in 400 ms. Any other response takes its stream out of that queue, with everything ahead of it.
In the fleet runs above, the last agent had the common key after 270 ms before and 401 ms after, and the p99 of narrow watches was 38 and 29 ms.

For its own gain, the key changed every 2 s, in one run each. Write p99 was 20 to 25 ms in the seconds with an unpaced fan-out, and 11 to 12 between them. Paced, the first four
had 14 to 16 ms against 13 to 14, and the last four 16 to 55. That run had 8% steal time, and the worse overall p99: 25 against 20 ms. The slowest narrow event took 162 ms unpaced, and 98 paced.

## A revision of a million changes

One watch on a million deleted keys stopped the dispatcher for 1.0 s, or 2.5 s with `prev_kv`; encoding there made it 1.8 and 3.8 s. The dispatcher now leaves such
watches to replay, and takes 76 and 126 ms (one run each). Simply letting them lag was rejected: a compaction just after the delete would cancel a watch that etcd serves.
Their scan therefore retains history until they are live again.

## A liveness failure that was the simulator's

The lossy-follower scenario missed watch liveness on 3 of 41 seeds, before and after. With a stream buffer of 2 KiB and steps of one or two events, the simulated client gets one step for each poll,
every 5 ms, and had almost 2,000 revisions to read in 10 s. With a poll every millisecond, all 41 pass. A real consumer is woken by the step. The simulator is unchanged.
