# Transferring state in logical chunks

## Problem

etcd restarts a snapshot from zero after a kill. 8 GB take 160 s at 50 MB/s, so a 40 s deadline never lets it finish.
Retained history is about three times the current data, and writes can arrive at 60 MB/s meanwhile.

## Choices

- **Progress is state-machine state.** A chunk is a log record, so recovery and checkpoints restore it with no files
  of its own. The state is a cursor and a map from key ranges to the revision that each is synced to.
- **A revision per range, not per round.** With write rate over link rate ρ, one revision per round resends what
  changed before a chunk was read, and converges only for ρ < 2/3; per range it converges for ρ < 1 (calculated,
  ignoring hot keys). The map is merged down to 256 ranges, always toward the lower revision, so every request can
  carry it.
- **A stream per round, with a window of 10 chunks.** The first plan was stateless request and response. The source
  decides where a chunk ends, so that leaves the link idle for a round trip and a chunk's build time, and the final
  round would need a cache of captures with an expiry. A stream owns its capture. Neither alternative was built.
- **History chunks name no keys.** An entry says which version lies directly below a known one, so a chunk can end
  inside a hot key's chain, resume on another source, and be ignored where the member has trimmed.
- **The cutover compares state hashes.** An incremental transfer trusts the member's old data; this detects a foreign
  directory or a bug at no cost, because the hash is maintained anyway.

## Cases that need care

- A key deleted and recreated across the source's compact revision leaves an old value in the member's chain, which
  would answer reads between the two. The source sends "nothing older" for such a key.
- A source of history may have compacted further than the member has yet. The member records that revision, and
  reports history below it as unavailable, not as complete.
- A second import during a backfill keeps the ranges that were complete and extends them by the log applied since.

## Testing

The seeded test runs three members on real storage with power loss, compaction, cleaning, source changes and imports
from members that are backfilling themselves. It compares reads, events and hashes with a machine that only applied the
log. It passed 600 seeds on its first run, so bugs were planted: disabling each case above failed 16 of 24 seeds, and
keeping unlisted keys failed 13. A fifth planted bug survived, because the branch that it removed was unreachable, and
the branch was deleted.

That test has no consensus, and the whole-system simulator found two liveness bugs that it could not: the minimum index
must be able to fall after a leader change, and history that no member has must be compacted, or watches wait forever.

## Measurements

`steadykv-bench catch-up --members 3 --scale 0.1 --random-values --write-rate 3000 --empty-disk`, 50 MB/s token bucket,
one run each on a shared, busy machine.

| Run | Time to voter | Received | Link use | Peak disk ratio | Write p99 | Failed writes |
|---|---|---|---|---|---|---|
| One compaction, after 12 s of downtime at 12,000 writes/s | 19.1 s | 867 MB | 91% | 0.72 | 57 ms | 0 |
| Two kills, 8 s apart (restart time included) | 21.9 s | 883 MB | 80% | 0.75 | 182 ms | 442 |

Both had equal hashes, no wrong answer and no leader change. The failed writes fell in the intervals with a kill. They
may be requests in flight to the killed member, whose client traffic shares the capped link; this was not confirmed.

## Full size

The reference load on five members and one 32-vCPU machine, with a link of 50 MB/s, one run each. The commands are those of
[the page on benchmarks](figures/benchmarks.md#catch-up) without `--scale` and `--link-rate`, and with `--write-rate 4000` for incompressible values.

| Member | Commit | Voter after | Kills | Received | Link use | Peak disk use, relative to peers | Write p99 | Failed writes |
|---|---|---|---|---|---|---|---|---|
| Missed 20 minutes of writes | 8a0b006 | 62 s | 1 | 2.53 GB | 82% | 0.56 | 23 ms | 233 |
| Empty disk | 4d63de0 | 69 s | 1 | 3.11 GB | 90% | 0.69 | 18 ms | 1,407 |
| Empty disk, incompressible values, 4,000 writes/s | 85547cc | 187 s | 4 | 8.69 GB | 93% | 0.82 | 15 ms | 352 |
| Empty disk, killed every 1.5 s, 100 times | f973919 | 180 s | 100 | 3.78 GB | 42% | 0.68 | 30 ms | 18,641 |

The goal of 90% link use is missed in the first row. No run had a leader change or a wrong answer, and each ended with equal hashes. The failed writes were sent to the
member in the moment of a kill, before the kernel had closed its sockets. With incompressible values at 15,000 writes/s
(200,000 keys), the member cannot catch up, and its status names the write rate of 60 MB/s as the cause.

| Interruption, with an empty disk and 8 GB to fetch | Count | Repeated transfer, mean | Peak disk use | Hashes |
|---|---|---|---|---|
| SIGKILL of the member every second, no writes | 100 | 2.6 MB | 0.99 | equal |
| In turn, SIGKILL of the source, leader change and compaction; 20 writes/s | 11 | under 0.1 MB | 0.98 | equal |

After each catch-up the benchmark kills the member once more under load. With 8.7 GB or more on disk it served again after
1.3 s, and no run took more than 3.1 s. A restart just before a checkpoint is slower: see [log-as-store.md](log-as-store.md#restart-time).

## A tenth of the size

One run each at `9213f0e`, on an 8-core virtual machine, with a link of 5 MB/s.

```sh
tenth="--scale 0.1 --link-rate 5000000"
bin/steadykv-bench catch-up $tenth --baseline-fsync --compaction-interval 60s
bin/steadykv-bench catch-up $tenth --baseline-fsync --compaction-interval 90s --empty-disk
bin/steadykv-bench catch-up $tenth --baseline-fsync --compaction-interval 45s --empty-disk --random-values --write-rate 400
bin/steadykv-bench catch-up $tenth --baseline-fsync --compaction-interval 30s --empty-disk --disruption-interval 1500ms
```

| Member | Voter after | Kills | Received | Link use | Peak disk use, relative to peers | Write p99 | Failed writes |
|---|---|---|---|---|---|---|---|
| Missed 20 minutes of writes | 59 s | 1 | 272 MB | 92% | 0.70 | 22 ms | 15 |
| Empty disk | 69 s | 1 | 327 MB | 95% | 0.65 | 18 ms | 21 |
| Empty disk, incompressible values, 400 writes/s | 193 s | 4 | 915 MB | 95% | 0.77 | 14 ms | 33 |
| Empty disk, killed every 1.5 s | 147 s | 94 | 425 MB | 58% | 0.68 | 18 ms | 1,227 |

No run had a leader change, a wrong answer or a lost lease, and each ended with equal hashes. In the last row the member became a voter before
the limit of 100 kills. Every failed write lost its connection at a kill. A member whose link is slower than the compressed write rate
[cannot catch up](../docs/runbooks.md#steadykvmembernotserving), and its status says so.

| Interruption, with an empty disk and 282 MB to fetch | Count | Repeated transfer, mean | Peak disk use | Hashes |
|---|---|---|---|---|
| SIGKILL of the member every second, no writes | 100 | 0.7 MB | 0.98 | equal |
| In turn, SIGKILL of the source, leader change and compaction; 20 writes/s | 11 | under 0.1 MB | 0.97 | equal |

```sh
idle="$tenth --empty-disk --control-run --read-rate 0 --list-rate 0 --watches 0 --wide-watches 0 --leases 0"
bin/steadykv-bench catch-up $idle --write-rate 0 --disruption-interval 1s
bin/steadykv-bench catch-up $idle --write-rate 20 --disruption-interval 5s --disruptions kill-source,change-leader,compact
```

## Rules and limits at 0cbe9992

### Phases

| Phase | What is sent | What the member serves |
|---|---|---|
| Current state | Each key's latest version, if newer than the member's. Rounds repeat until one has at most 16 MiB of changes, or has stopped shrinking below 128 MiB. | Nothing |
| Final round | The same at one log index, then leases, auth, alarms, deduplication and membership. The cutover verifies the source's state hash and installs that index. | Nothing |
| History | The retained versions that the rounds skipped, while the member follows the log. It pauses whenever the member lags, and ends early if a compaction passes the cutover. | Everything; reads and watches of older revisions go to a peer |

### Interruptions and bounds

Chunks are written to the member's log and applied to its store, so there are no snapshot files, and progress is
recovered like any other state. A chunk is a key range at a revision, so any peer can send the next one.

| Subject | Bound |
|---|---|
| Chunk | 1 MiB (history: 256 KiB) plus one value, with zstd if that saves a sixteenth |
| Repeated after a kill or power loss | 10 chunks in flight plus 16 MiB of unsynced records |
| Repeated after a change of source | 10 chunks in flight |
| Repeated after a compaction | No values. Ranges last synced before the compact revision list their keys, so that deleted ones are dropped. |
| Silent source | Replaced after 5 s; a source that failed is tried last for a minute |
| Source below 2 MiB/s | Replaced after 10 s, if another is untried or was twice as fast. A slow or failed one counts as untried after 2 minutes. |
| Link with 10% loss or more | The stream moves from TCP to the [sequenced channel](../docs/internals/routing.md#peer-transport) |
| Source's resources | 8 streams over TCP and 8 over the channel. Only a final round pins history, and it ends after 30 s without progress. |
| Member's disk | It adopts the source's compact revision with the first chunk and frees obsolete history during the transfer. On a [nearly full disk](../docs/runbooks.md#steadykvcommitsblocked) the transfer waits for that, and discards earlier keys. |
| Values that the source may have freed since this round sent them | A quarter of the other data, or 16 MiB. Beyond that the next round starts early, and drops them. |

If the hash differs at the cutover, the member's earlier data was not this cluster's. It [exits](../docs/runbooks.md#steadykvcorruptiondetected) and keeps its files.

A [recovery](../docs/runbooks.md#steadykvdisksneedacceptance) may abandon writes, so an import that spans one discards its keys once the hash has matched, and starts again. Below cluster version 3, so does
an import whose member last applied an entry before one. A source from before a recovery refuses a member with later state.
Before the latter import, the member searches up to 16 MiB of the source's history for its last write, for about 10 s of transfer at most. If the source retains that revision without the write, the member stops and keeps its files.
In cluster version 3, an import resumes across a recovery only once a leader has shown that it kept the entries that the member applied. If it did not, the member stops and keeps its files.

### Progress

`steadykv status`, `catch_up` in `GET /steadykv/status`, the `steadykv_catch_up_*` metrics and a log line every 10 s show the progress.

```
current state, round 1: 355.4 MB received at 45.8 MB/s, about 426 MB to go, about 13s left
```

If writes, after compression, outrun the link, the member could not follow the log. The line then ends with
`cannot catch up: the link is 10.0 MB/s slower than the write rate of 60.0 MB/s`. The transfer goes on, and completes
once the write rate drops. A member that follows the log and falls further behind says so in the same way.
