# Design review

The packages were written in parallel, so the expected defects were copies between them, exports that nobody came to
use, and checkers changed together with the code that they check. The reviewer was a model that had written none of it.

## Method

It read `member`, `replica`, `server`, most of `api`, the simulator's wiring and all four watch checkers. The other
packages were only searched: with a clone detector, `deadcode`, a type-aware scan for unused and write-only identifiers,
the list of all distinct words in the source, and the coverage of the fuzz seeds.

`deadcode -test` reported nothing, because it counts a method as reachable once its type is converted to an interface,
and ignores fields. The clone detector's first 60 pairs were mostly import and constant blocks, and one led to a change.
Listing functions with the same name in several packages found more.

## The watch checkers

A watch from the compact revision omits the `prev_kv` of a PUT at that revision. The commit that introduced this also
changed three checkers. etcd 3.7.4 reads `prev_kv` when it sends an event, at the event's revision minus 1, and omits
it if that read fails. `TestPreviousValuesAtCompactRevision` shows the result on both servers:

| Event, for a watch from revision R | etcd | steadykv |
|---|---|---|
| Any, before the compaction at R | Present | Present |
| PUT at R, after it | Absent | Absent |
| DELETE at R, after it | Absent | Present |
| PUT at R+1, after it | Present | Present |

| Checker | Finding | Change |
|---|---|---|
| `internal/sim/watches.go`, `internal/watch/model_test.go` | Exact: they know the compact revision at creation, and require both presence and absence | None |
| `test/history/watches.go` | Accepted a revision in which only some PUTs lacked `prev_kv` | All or none |
| `internal/bench/load` | Counted the omission as a wrong answer | Accepts it for a PUT at the start revision, and then verifies that the previous revision was compacted |

The last two cannot require the absence: a client does not know whether its member had applied the compaction, and
clientv3 hides when it resumes. The benchmark still reports a DELETE without `prev_kv`, which etcd can send. Its check
of the compaction is only a lower bound, because it records the highest requested revision alone.

## Changed

- **Copies in the simulator.** It repeated four rules of `member`, and two had drifted: it did not count
  `storage.ErrCorrupt` from a read as corruption, and it exited after a failed maintenance write where a member waits
  for repair. Both now call `storage.IsCorruption`, `Storage.WriteInitialStatus`, `Replica.IsLogBehind` and
  `Replica.ChooseDiskFailureAction`.
- **Copies between packages.** Four cancelable sleeps and nine non-blocking sends became package `wait`.
- **Files.** None had over 500 lines, but four had several jobs: `api/connection.go`, `member/node.go`,
  `member/network.go` and `sim/process.go`.
- **Dead code.** Ten fields that nothing read, two methods without a caller, and a marker that only a test used.
- **Parsers.** Flags, environment variables, URLs and the catch-up framing had no fuzz test, and no seed reached the
  configuration frame. Runs of 3 to 10 s found nothing.
- **Layers.** No import pointed up. A test now compares the imports with the table in `docs/architecture.md`, and
  checks that the server links no etcd server code.
- **Vocabulary.** About twenty names used an everyday word, such as `wantsDrain`, `keepHouse` and `cautiousUntil`.

Every `any` is a type parameter, a format argument or required by a library. With one exception below, the sleeps in
tests are poll intervals, pacing or fault durations, or run under `synctest`.

## Left

- The simulator still has its own loops for the log writer, housekeeping and the catch-up client, because it takes one
  step where a member blocks. Formation, automatic compaction and `snapshot.Client` run only in real-time tests.
- `Member.newHistoryFetcher` reads a peer's response without a size limit, bounded only by `historyTimeout`. A page
  holds whole revisions, so any limit would stall a watch at one large DeleteRange.
- The default of `MaxUnsyncedBytes` is written in `config` and `replica` (512 MiB) and in `raft` (256 MiB, which a
  server never uses).
- `formatID` is one line in each of `raft`, `replica` and `transport`, and `requireNoError` is in five test packages.
  Sharing them would cost more in imports than it saves.
- `Verdict.HasDiskFault`, `Verdict.HasLinkFault`, `Keeper.Len` and `Transport.Addresses` serve only tests.
- `TestFailedSyncOnEveryMemberLosesNothing` sleeps 100 ms for the syncs to hang and 1.5 s for a wrong repair to be
  recorded. On a slow machine it tests less, but does not fail. Changing it would change a fault test's timing.
- The bbolt pages of an etcd snapshot are not fuzzed, only some of the records in them. bbolt's panics are recovered.
- The JSON key `wants_drain` of the status endpoint keeps its name, because the review changed no behavior. `victim`
  stays as the usual term in fault injection and in segment cleaning.
