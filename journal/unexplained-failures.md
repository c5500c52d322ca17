# Failures that were seen once, and the race-instrumented suites

A model tried these from eb26eca8 on. The machine had 32 cores and a load average of 40-360. Race-instrumented suites ran with `nice -n 10` and `-parallel 4`.

## Large writes with race-instrumented servers

A member needs about 70 ms of CPU time for a put of 1 MiB under the race detector. Half of the profile is its check of copied memory.

| Test | Runs with instrumented servers | Conclusion |
|---|---|---|
| `TestTxnThatGrowsInTheLogIsReplicated`, `TestLargestValueIsReplicatedStoredTransferredAndRestored` | Each passed on 32, two and one shared CPUs. On one CPU beside four busy loops, both timed out, as in the [long check](final-check.md). There they passed without instrumentation. | Too little CPU time. Unchanged. |
| `TestFloodOfLargePutsDoesNotHoldUpOtherWrites` | 2 of 14 cases failed, because the flood got under 61 puts in 60 s. In one, the member drained as `cpu_starved`. The rejected put of the long check did not recur. | The flood cannot fill links of 64 MiB/s, as the test assumes. It now always uses uninstrumented servers. |
| `TestPutOf30MegabytesCausesNoElection` | 3 of 3 failed. In the log that was read, one member was `cpu_starved`, and the leader's write of the entry took over 500 ms. | The handoff is correct. It now always uses uninstrumented servers. |

## The suites

One round of `faults`, `compat`, `robustness`, `auth` and `backup` found one data race, [bug 2541](bugs/bug-2541-shared-description.md). `TestIncrementsRestoreHistoryLeasesAuthAndLimits` met bug 2530.
These failed once at a load average of 240-360. They passed each repetition at 70-200 (two, and one of the last), so they are probably limited by CPU time. That is not shown:

- `TestLargePutsThatSaturateSlowLinksKeepTheLeader` (a handoff for `send_loss`), `TestBareMajorityWithADistantVoterRejectsNoWrite` (14 puts shed), `TestProxyMasksAPeerCutOfItsMember` (24 of 40 writes failed).
- `TestCriticalPrefixGetsMostOfTheCapacityThroughAProxy` (a ratio of 2.9 for 3), `TestSlowRangeStreamsBlockNoOtherClientOfTheirProxy`, `TestIgnoreValuePutsWhileValuesLoadLeaveNoneOnDisk` and `auth.TestLockWaitersWithShortLivedJWTsTakeLinearMemory` (timeouts).

A round took 3 minutes for `compat`, 1 for `robustness`, 12 for `auth` and 16 for `backup`. The parts of `faults` add up to about 33, so the long check now gives a suite 60 minutes instead of 30.

A second round, at 540500d6 and a load average of 150-200, had no data race, and omitted `robustness`. The last four of those tests failed again, in the same way.
`TestCanceledWriteDoesNotOvertakeOneThroughTheRestartedProxy` failed in its set-up, because the proxy used another member than the one that was cut off.
`TestRebootsBesideLaggingVoterNeedNoCatchUp` had a write of its set-up shed. Neither was repeated or changed.

`test/chaos` passed on five instrumented clusters, in 19 windows.

## New simulator seeds

Of about 68,000 seeds, eight failed. Three show [bug 2547](bugs/bug-2547-version-wait-repeats.md), all among the last 20,000. One each shows bugs [2543](bugs/bug-2543-simulated-operator-ignores-pending-change.md),
[2544](bugs/bug-2544-failed-leaders-race.md), [2545](bugs/bug-2545-stop-advice-for-a-follower.md) and [2546](bugs/bug-2546-removal-crashes-the-leader.md).

The eighth, 1799720014339, shows [bug 2670](bugs/bug-2670-delayed-report-undoes-promotion.md).

Of about 22,000 more seeds, one showed [bug 2671](bugs/bug-2671-stalled-pair-delays-recovery.md).

Another, 1799830005228, showed [bug 2730](bugs/bug-2730-history-check-before-health-reports.md), an error in the check `equal history`.

## Seen once

| Failure | Runs | Result |
|---|---|---|
| `TestRestoredClusterEqualsItsSourceAtEveryRevision` | 40 with its seed, and 60 with random ones, each from etcd and from steadykv; 3 on one CPU beside 25 busy loops; 1 beside 70 | Only the last failed, in both cases: a context of 60 s that spans all reads ended, and then a login of `etcdctl` failed. No state ever differed. The original failure had a load average of 180-330 and one such context for the whole test, so that is its probable cause. Its output was not kept. |
| A member exited beside two proxies with `--max-concurrent-streams=40` | `TestRandomFaults/proxies` with that flag for 9 minutes, in 27 windows | Not reproduced. The test fails at an unexpected exit or a panic. |
| An import needs the memory of two stores | The tester's script, on a build with the quota of a large machine | [Bug 2542](bugs/bug-2542-import-needs-two-indexes.md) |
| Simulator seeds 4507 and 1799600009877 | Once each | Both pass, which shows little, because the schedules have changed. |

Not tried: the failures of the slow zone, of the power losses, of bug 932 and of the fleets, which need several machines; the stall after the fix of bug 719, the lease behind HAProxy and the backup of bug 317, whose files record earlier attempts;
and the slower cells of the client matrices, the writes of a capped leader and the peak rate, which need a quiet machine.
