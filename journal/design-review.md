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
| `internal/testing/sim/watches.go`, `internal/kv/watch/model_test.go` | Exact: they know the compact revision at creation, and require both presence and absence | None |
| `test/history/watches.go` | Accepted a revision in which only some PUTs lacked `prev_kv` | All or none |
| `internal/testing/bench/load` | Counted the omission as a wrong answer | Accepts it for a PUT at the start revision, and then verifies that the previous revision was compacted |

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
- **Layers.** No import pointed up. A test now compares the imports with the table in `docs/internals/architecture.md`, and
  checks that the server links no etcd server code.
- **Vocabulary.** About twenty names used an everyday word, such as `wantsDrain`, `keepHouse` and `cautiousUntil`.

Every `any` is a type parameter, a format argument or required by a library. With one exception below, the sleeps in
tests are poll intervals, pacing or fault durations, or run under `synctest`.

## Left

- The simulator still has its own loops for the log writer, housekeeping and the catch-up client, because it takes one
  step where a member blocks. Formation, automatic compaction and `snapshot.Client` run only in real-time tests.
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

## The changes after `261c3ce`

Another model that had written none of them read the changes to the server's code and to every existing test. The clone
detector found three pairs, all imports or constants.

### The gRPC transport

Reading found no hang and no leak, and three defects. Each has a test that fails without its fix.

| Defect | Why tests missed it |
|---|---|
| A waiting message of a few bytes held a buffer of 256, so a stream's window of 1 MiB could pin about 50 MiB | The window was tested only with full frames |
| A deadline inside a response reset the stream with `INTERNAL_ERROR`. Clients map only `CANCEL` to `DeadlineExceeded` | A client's own timer almost always fires first, and the test expected the wrong code |
| etcd's default for `--max-concurrent-streams`, 2^32 - 1, was announced as it is, which is -1 in a signed integer. grpc-go omits it | Our default is 0 |

In one manual run, grpc-core 1.51 passed 32 concurrent callers with values up to 1.4 MB, a watch, a response of 29 MB,
an expired deadline and an oversized request: by default, with gzip, and with a window of 1 KiB and no header table.
nghttp2, through curl, read the same response. grpc-java and Envoy were not run.

### Existing tests and checkers

| Change | Verdict |
|---|---|
| `sim.acceptDisksIfSafe` excuses a lack of progress only if the operator had to refuse | Stricter |
| `test/robustness` compacts throughout the faults | Stricter in coverage: about 50 compactions instead of 6. Weaker in one respect: the compactor retries any error, and a retried compaction is checked only for its effect. Nothing asserted that it ran; the test now does |
| `health.TestRecoveryMovesNothing` uses one kind of fault twice | Narrower, because a second kind now gets its handoff. `TestEachKindOfFaultGetsOneHandoffPerHoldDown` covers that |
| `transport.TestWindowSurvivesDelayThatTheSenderDidNotCause` uses 15 ms instead of 30 | Weaker, because a queue above 25 ms now reduces the window at once. `TestLongQueueReducesWindowAtOnce` covers that |
| `watch.TestIndexStaysBalancedForSortedRanges` is removed with the treap | Acceptable: a B+ tree is balanced by construction. Its successor bounds the node count, but inserts in random order only |
| The tests of the ping deferrer are removed with it | Weaker: `TestBandwidthPingIsAnsweredAfterEnoughData` covers one deferral, not a second one |

### Left

- A reset stream stops counting against `--max-concurrent-streams` at once, while grpc-go counts it until its handler
  returns. The in-flight limits still bound the requests.
- A request counts against `--max-inflight-bytes` only once it is complete, as with grpc-go.
- The server for forwarded calls reads frames without a buffer of its own. The cost was not measured.
- `api` and `member` each sample CPU congestion, with different periods and hold times. The simulator reports none, so
  only the tests of `health` reach the raised link thresholds.
