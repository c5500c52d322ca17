# Mass expiry and large deletes

**Problem.** A leader change gives all leases one deadline, and an entry expired 2,000 of them. With a million Kubernetes Events on
1,000 leases, nothing was served for over 10 s. One delete of a million keys blocked writes for 1.3-2.8 s. Renewals waited too.
Every earlier test and benchmark had one key per lease, and deleted at most 100,000 keys that were written in key order, so all their accesses were sequential.

All figures are from a shared 32-core VM at a load average of 20-70.

## Pacing

An expiry takes leases until they and their keys number 4,096. It starts at a tick, after the leader has applied the previous one.
The keeper sorts due leases into classes by the bit length of their key count, and takes the smallest first. The counts have a
mutex of their own, because the consensus loop must not wait for the store's.

A lease that waits in a class is still live. Marking all due leases as expiring is simpler, but would hold their renewals for seconds.
At most 65,536 are classified, so a new term restarts them in bounded time. An equal share for each class was not built: one entry could then hold
one lease of every size.

## Renewals

A renewal waited until the leader had applied its commit index, so that it could not succeed after a revocation. Only a grant or revocation
of the same lease matters. The leader now scans entries for those as they commit, and answers the other renewals at once.

That is not enough, because renewals travel in batches, and the holder of the lease that is being revoked may be in one. In
cluster version 2 the leader marks such a renewal as undecided, and the member repeats it in a new batch.

## The cost of a key

A delete touches about nine scattered cache lines: the key's record and bytes, its version, its leaf, the timeline bucket that
splits, and the version, key and slot of the value that it evicts. A dependent miss takes 140 ns here, so they cost 1.3 µs in series. Assuming 16 misses in flight
and 100 ns of instructions, the roofline is about 0.2 µs. **The result is 2.3 to 4.5 times that.** Even the roofline pauses for over 100 ms per million keys.

`BenchmarkDeleteMillionKeys`, in ms, with three rounds in which the builds ran side by side:

| Build | Prefix | Prefix, 1,000 leases | One lease | 1,000 leases in turn |
|---|---|---|---|---|
| Before | 1,313, 1,331, 1,395 | 1,178, 1,423, 1,517 | 2,333, 2,369, 3,722 | 4,049, 4,314, 4,349 |
| No key comparisons | 1,051, 1,185, 1,217 | 1,361, 1,611, 1,626 | 1,563, 2,120, 2,347 | 1,975, 2,115, 2,180 |
| Also prefetching 64 keys | 464, 466, 632 | 819, 898, 907 | 547, 640, 665 | 820, 912, 1,000 |

- **No key comparisons.** A key links to its leaf, and a node to its parent. A revocation marks its keys' paths with one bit per
  entry and walks the marks, which replaces the sort. A lease has an array of key IDs, since a linked list cannot be prefetched. The key record stays at 32 bytes.
- **The log of creates and deletes in chunks.** Its growth was 15% of the profile, but removing it gained no measurable time. It stays because
  the last column allocates 31 MB instead of 126 (261 before all changes).
- **Prefetching a lease's array in the loop that looks it up** gained nothing: 835, 844, 892 in the second column.
  In a loop of its own, it took 553, 570, 587 against 761, 772, 784, in a later and quieter run.
- **The watch dispatcher's scan** of that revision, with no matching watch, took 187, 191, 197, and 65, 72, 79 with prefetched keys.
- **Trimming** the million tombstones took 1,571 before and 1,071 after, in one run each. It was already in bounded steps.
- **A lazy delete** was not built. The state hash needs each key's bytes, each event needs its position in the revision, and every reader, checkpoint and transfer
  would have to merge a range tombstone.

## Other costs

One run each, at 40,000 and 400,000 leases or keys, in ms. `BenchmarkLeases` has the keeper's and the table's.

| Cost | Runs in | Before | After |
|---|---|---|---|
| Auth guard of one put, by the lease's keys | Applier | 20, 260 | 0.0001; or 0.8, 7.8 if the user may not write their common prefix |
| Overdue leases, for each status or scrape | Consensus lock | 0.6, 57 | 0.09, 0.17; it stops at 10,000 |
| Start of a term | Consensus loop | Under 0.001 | Under 0.001 |
| Selecting one expiry, without the key counts | Consensus loop | | 0.5, 1.6 |
| Rebuilding the keeper, at a start or after a catch-up | Consensus loop, before it serves | 4, 66 | Unchanged |
| `TimeToLive` with keys | Handler | 16, 239; 136 MB | 14, 164; 23 MB |
| Auth check of `LeaseLeases` | Handler | 10, 128; 41 MB | 4, 139; no allocation |
| Encoding the table for a checkpoint | Maintenance | 1.4, 34 | Unchanged |
| One collection of the keeper and the table, CPU time | Collector | 2, 45 | Unchanged |
| The same for the store's lease lists | Collector | 0.4, 0.8 | **1.4, 9** |

Timers as rows without pointers would save 2 ms of CPU per collection at the reference size, so they stay objects. A renewal allocates nothing in the keeper.

## On five members

`steadykv-bench operations --keys 20000 --operations event-delete,event-revoke,event-expiry`, with a million keys of 500 bytes and the background load of
`journal/figures/performance.md`. There was **one run for each server**, in ms. The last two prefetches above came later. No watch covered the deleted keys.

| Operation | Server | Time | Others' p99: writes | Reads | Renewals |
|---|---|---|---|---|---|
| 1,000 leases expire | New | 3,268; the lock 77 | 14 | 10 | 4 |
| | 0.2.0 | 4,568; the lock 4,367 | 7,551 fail | 4,063 | 4,063 |
| | etcd | 28,303; the lock 125 | 8,759 fail | 3,965 | 19,923; 45 leases lost |
| Delete by prefix | New | 370 | 385 | 373 | 12 |
| | 0.2.0 | 1,383 | 1,311 | 1,294 | 1,278 |
| | etcd | Times out | 23,772 fail | Fail | 8,126 |
| Revoke one lease | New | 621 | 614 | 614 | 19 |
| | 0.2.0 | 2,216 | 2,163 | 2,195 | 2,015 |
| | etcd | Fails | 24,021 fail | Fail | 13,238 |
| 40,000 leases of one key expire | New | 97 | 20 | 11 | 10 |
| | 0.2.0 | 192 | 15 | 7 | 8 |

An earlier run of the new code, at a load average of 61, was worse: 4,435 with a write p99 of 44 for the expiry, 443 for the delete and 797 for the revocation.

## Three alternating runs against etcd

At 715faa9: `operations --operations event-expiry --keys 20000` with a tenth of the reference load beside it, five members on tmpfs, on a busy machine.

| Server | A million Events expire, ms | Others' write p99, ms | Lost leases |
|---|---|---|---|
| steadykv | 2,434, 2,905, 3,204 | 15, 23, 26 | 0, 0, 0 |
| etcd 3.7.4 | 18,533, 21,870, 23,355 | 1,245, 1,753, 1,671 | 0, 237, 291 |

## Rules and limits at 0cbe9992

### Expiries and large deletes

The leader expires about 4,000 leases and keys every 10 ms at most, small leases first, so a lock does not wait behind
Kubernetes Events. A million keys take about 4 s. A lease that awaits its turn can still be renewed.

One range delete, or the end of one lease, is one revision. **It pauses all reads and writes for 0.4 to 0.9 s per million keys**,
and watches for longer. To stay under 100 ms, keep each below 100,000 keys. Heartbeats and the renewals of other leases do not wait.
