# Cache misses in apply, trim, checkpoints and restart

At 10 million keys the index has 5 GB, so nearly every link that an operation follows is a cache miss, and each depends on the last.
Apply, trim and checkpoints paid for those misses one at a time, under one lock. With the watch dispatcher they capped a member
at 81,000 writes/s, and a restart took about 50 s. No format, result or hash changes here.

## Method

    go test ./internal/kv/state -run '^$' -bench IndexStages -benchtime=1x -scale.keys 2000000 -scale.updates-per-key 3

That is 8 million versions, with 256 B values, uniform keys and 30 puts per entry. Figures are medians and ranges of three alternating
runs on an otherwise idle 32-core virtual machine, with two or three such processes at once. Those marked † are from a shared
machine with a load average of 20 to 60. No cluster was measured.

| | Before | New checkpoint and load | And prefetch |
|---|---|---|---|
| Checkpoint, s | 2.66 (2.48-3.22) | 1.53 (1.44-1.93) | 1.35 (1.26-1.85) |
| The same beside a saturated applier, s | 6.72 (6.31-7.41) | 1.83 (1.58-2.52) | 1.63 (1.52-1.99) |
| An update meanwhile, µs | 4.65 (4.54-5.56) | 4.19 (3.28-5.59) | 2.66 (2.56-2.82) |
| An update, µs | 2.52 (2.47-2.68) | 2.50 (2.47-2.72) | 1.70 (1.63-1.81) |
| A new key, µs | 6.39 (5.78-7.06) | 6.37 (5.86-6.74) | 5.62 (5.13-5.90) |
| Trim, µs per version | 0.55 (0.44-0.70) | 0.50 (0.39-0.53) | 0.20 (0.13-0.21) |
| Load, s | 2.26 (2.25-3.96) | 1.12 (1.11-1.32) | Not affected |

With `-scale.zipf`, a checkpoint fell from 3.09 to 1.81 s, and an update from 2.49 to 1.78 µs. A hot key's long chain is still walked serially.

## Checkpoints

A checkpoint now walks 128 chains one level at a time, so their misses overlap, and encodes copies of the versions.

| Option †, one run each with 11 million versions | Checkpoint beside a saturated applier | An update meanwhile | Share of its time under the store's lock |
|---|---|---|---|
| Before | 9.2 s | 6.1 µs | All |
| Copy under the lock, encode outside | 2.5 s | **9.1 µs** | 74% |
| Walk and copy outside too (chosen) | 2.2 s | 2.4 µs | 18% |

The first attempt is the commit "Hold the store's lock only to copy a checkpoint's versions". It needed no new invariant, and the guess was that
overlapped misses would cost 30 ns a version. They cost 140 ns, and the applier got one entry for each batch of the checkpoint.

The chosen scan uses the fact that the applier never frees or moves a record. Whatever does runs in a maintenance session, and those now also take
`layoutMutex`, which the scan holds for one batch. `checkpoint_scan.go` lists the invariants. An earlier prototype took no such mutex and
read each key's latest version in a race with the applier. It also relied on its callers to run no maintenance and no `Close` meanwhile.
The cost: a repair, or a compare of a value that is not loaded, can wait for one batch, which has at most 8,192 versions.

The uncompressed length of a resident value is in the value's header. A version record has one spare byte, so storing the length would add 10% to
every version. The scan instead prefetches the headers of a batch in a second hold of the lock, which takes 7% of its time †.

## Prefetching

The applier prefetches for 32 commands at a time, and trimming for 64 versions. Go has no prefetch instruction, so these are plain loads
in functions that are not inlined. Only a transaction's first key is covered, and an entry with one command gains nothing.
Each row below compares three rounds of simultaneous runs †, with everything else in place.

| Change | Without | With | Kept |
|---|---|---|---|
| New keys search the tree in lockstep, and prefetch the buckets that they split | 7.3 µs (6.1-7.7) | 4.9 µs (4.3-5.0) | Yes |
| `table.get` has no nil check: checkpoint | 1.85 s (1.61-2.11) | 1.31 s (1.08-1.48) | Yes |
| The same: trim | 0.23 µs (0.21-0.25) | 0.15 µs (0.12-0.17) | |
| The same: update | 1.70 µs (1.33-1.76) | 1.62 µs (1.27-1.64) | |
| Prefetch all of an evicted value, whose slot the next put reuses | 1.62 µs (1.27-1.64) | 1.56 µs (1.23-1.59) | No: 3% |

The nil check was a surprise. To index through a pointer to an array, Go loads the array's first byte, so every record cost a second
miss at the start of its page. Without prefetching its removal gains nothing, probably because the two misses overlapped.

## Restart

Up to eight goroutines decode 1 MiB of chunks while one inserts the previous MiB, and then they link the two hash indexes with atomic swaps.
Insertion stays serial and in order, so record IDs, and with them the simulator, do not depend on timing.

`storage.Open` † of one directory on tmpfs, with 10 million keys, 55 million versions, a checkpoint of 1.15 GB and the longest replay
(8.2 million revisions in 3.3 GB), gave the same hash in each run:

| | Three alternating runs, s |
|---|---|
| Before | 49.1, 46.8, 46.4 |
| Parallel load, and prefetch in the replay | 22.1, 16.9, 18.6 |
| Also eight goroutines that populate huge pages, instead of one (removed) | 17.3, 19.2, 17.9 |

**The goal of 15 s is missed for the longest replay.** In a profile the opening goroutine spent 6.7 s on the load and 13.7 s on the replay.
Of the load, 5.7 s is the serial insertion, and 2.6 s of that clears new pages. The replay is the applier at 1.5 µs per write, plus reads.
By calculation, a checkpoint after a sixteenth of the versions instead of an eighth (`replayVersionDivisor`) would give about 13 s. It would
add 170 B of disk writes to each write, about 30% with 256 B values, so it was left until its effect on a cluster's latency is measured.

## Roofline

Calculated from the first table. In a steady state each write trims one version, and checkpoints encode eight.

| Stage, µs per write | Before | After | After, under the store's lock |
|---|---|---|---|
| Apply | 2.52 | 1.70 | 1.70 |
| Checkpoint | 2.66 | 1.35 | 0.24 |
| Trim | 0.55 | 0.20 | 0.20 |
| Writes/s that the lock allows, without readers and handoffs | 175,000 | | 470,000 |

The applier alone allows 590,000 updates/s or 180,000 new keys/s, and one goroutine's checkpoints keep up with 740,000 writes/s.
A third of an update is still prefetching. A new key compares about 21 others, each behind two links; prefixes in the tree's nodes would remove most of those.
