# Review of the tests that the safety work changed

A model that wrote none of the work read every test, checker, simulator rule and model case that 0.5.0's safety work changed or deleted.
It asked whether a new rule required the change, and whether the result is as strict.

## Weaker, and restored

No restored test found a new bug in 0.5.0.

| Test | What was lost | Now |
|---|---|---|
| `transport.TestChannelLatency` | Its link took no time for the checksum, so that one seed stayed under its limit | Real packets and up to 21 seeds; see below |
| The workload's checker | Without `ExpectRecovery`, it accepted a revision gap in any run | Only in a window with a reboot |
| The simulator's `isCompareResultLost` | One observation ended the run and skipped all final checks | The state must last 10 s, and each history is checked. None of 600 seeds reaches it |
| `transport.TestCorruptedRequestIsRejected` | Any result but one rejection passed, even success | It requires `errDamaged` again |
| `TestCompactionPastSlowWatchesLeavesNoGap` | Its wait for the trim is needed, but removed the race with the trim | `TestTrimDuringSlowWatchesLeavesNoGap` does not wait |
| The tests of bugs 791 and 646 | Watches without `progress_notify`; a removed founder whose peers are down | Both cases run again |
| `replica.FuzzHandleMessage` | The core dropped its heartbeat seed, which had no version | The seed has one |
| Expected failures of bugs 112 and 113 | The known issues still list both for a reinstalled machine | They run with `ReinstallMachine` |
| Tests beside 0.2.0 and 0.3.0 | Lossy links, recoveries, restores by two releases, and bugs 684 and 687 also occur beside 0.4.0 | They run with 0.4.0, and pass |
| Other deletions | Values that 0.2.0 stored damaged; generations across a rise; old members beside a restored founder | They run through the migration, from version 3 to 4, and with the new exit |

The expected failure of bug 711 was never removed. That of bug 601 described cluster version 2, whose entries are now only replayed, so it became a plain test.

## TestChannelLatency

These are the p99 latencies of ce72930 in ms, over 100 seeds and with checksums. Without them, about as many seeds exceeded the old limits, which had fitted only seed 1.

| Case | Old limit | Seeds over a limit | Median | Maximum | New limits of both |
|---|---|---|---|---|---|
| loss | 5 | 0 | 1.2 | 1.2 | 1.5, 2 |
| loss and delay | 12 | 0 | 4.6 | 5.6 | 6, 7 |
| sparse | 10 | 0 | 2.7 | 3.7 | 3.5, 4.5 |
| bursts | 50 | 15 | 8.6 | no delivery | 15, [bug 840](bugs/bug-840-burst-loss-stalls-channel.md) |
| reordering | 10 | 0 | 2.5 | 2.5 | 3, 3 |
| loss on a slow path | 13 | 25 | 11.1 | 14.1 | 13, 15 |
| loss and reordering | 30 | 1 | 21.1 | 34.4 | 24, 36 |
| loss and jitter | 45 | 87 | 79.0 | 140.8 | 95, 155 |
| long path | 2,000 | 0 | 960 | 1,000 | 1,050, 1,100 |

## Required, and as strict

- `SetDiskCopies("1")` and its equivalents keep a scenario that needs four of five voters. The default has its own tests, and one chaos cluster of five.
- `ReinstallMachine` keeps a scenario that the host record would otherwise prevent. The reboot has its own tests.
- A wiped one of two voters needs the operator, because an empty disk never votes. The simulator's and the chaos test's operators run the command in more states, under the same checks of safety.
- `repeated_value_test.go` only polls more often. The replica's deadline tests subtract the clock drift, and gained cases.
- The watch tests expect no unrequested progress, and now also check the resumed watch.
- etcd's validator sees the history with its one gap closed. The test of a proxy's client now expects it to refuse a new empty cluster, which lacks acknowledged writes.
- The deleted model cases and the other deleted tests need cluster version 1 or 2. With a probe at the new check of the sender's version, no other test of `raft` or `replica` lost a real message there.

## Limits

- `knownbug` skips a test that fails with another message than expected, so a broken set-up goes unnoticed. Of those that ran, none did; the drain, loss and saturation tests were not run.
- Bug 601 beyond 4,096 gaps, and the remaining limits of bugs 645, 646, 681 and 687, have no expected failure.

## FuzzDecodeLineage

It once failed without saving an input. 12 of 750 runs with `-fuzztime 200ms` did so too, each with only `context deadline exceeded` at the end of that time.
That is the race in Go's engine that `test/long-check` tolerates. 1.5 million inputs in 60 s found nothing. The output of the first failure was not kept.
