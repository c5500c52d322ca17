# Review of loosened fault tests

A model that wrote none of these changes compared each with its original. It changed no product code.
Earlier reviews are in [bug 508](bugs/bug-508-loosened-fault-tests.md) and [the review of the safety work](safety-test-review.md). Its own replacements have had no second review.

| Test and change | Verdict | Reason |
|---|---|---|
| `sim.TestStarvedLearnersDelayNoCommit`, e448ac3f: p99 limits of 300 ms and 1 s | **Weaker; restored** | The limits are 200 ms and 600 ms again. All six cases pass, with at most 140 ms and 575 ms. That commit's workload stays: it also reads, and counts the wait for a paused member, but repeats a rejected write. |
| Bug 602's test, a6f1cdc8: two-way loss | **Weaker; expected failure** of [bug 2290](bugs/bug-2290-rising-outbound-loss.md) | The later test of outbound loss has one seed, starts without loss, and allows 21 s. The original has ten seeds, a rise from 10% to 30%, and 1.8 s. It gets no handoff in 60 s. |
| `transport.TestChannelLatency`, e5ae6af0: limits for many seeds | **Weaker in three cases; two restored, one expected failure** of [bug 2291](bugs/bug-2291-loss-and-ordered-jitter.md) | `TestChannelLatencyOfTheFirstSeeds` has the limits of 13 ms and 30 ms for the original seed. That seed has 114 ms where the limit was 45 ms. `TestBurstLossStallsNoChannel` has the old limit for bursts, and the other five limits fell. |
| `server.TestClientsMoveAtABoundedRate`, 4d04b787: repeated set-up | **Weaker; restored in two cases, expected failure** of [bug 2292](bugs/bug-2292-forwarded-streams-end-at-once.md) **for the third** | All cases tolerated rejected streams, and an earlier attempt's streams used up moves without being counted. Only "end of forwarding" repeats its set-up now, on a new cluster. What it avoids is the new bug. As in the original, "slow links" counts about 0.5 s of detection, so it can miss a burst on a slow machine; `api.TestStreamsDepartOnlyAtTheMoveRate` has exact counts. |
| `frontend.TestConnectionPacerYieldsAfterEachBurst`, e0d4aadb | **Weaker; complemented** | The original's fixed rates no longer exist. The replacement passes if the frontend never yields to the network. `TestEstablishedConnectionIsReadDuringBurstsOfConnections` then failed 10 of 10 runs. It needs one good attempt of eight, because single attempts failed on shared processors. It covers accepts and cleanups, not handshakes, and measures no latency. |
| `failover_test.TestPutsBehindTwoProxiesSucceedAfterATimeout`, cb0d2856 | **Too weak; tightened** | It replaced no test, but one success among 32 writers sufficed. With a retirement before each write, 31 of them failed all their puts. Each writer must now succeed. `TestPutAfterATimeoutAtTheSameProxyNeedsNoRetirement` counts log entries. Both fail with that defect. |
| `failover_test.TestCallsOnAFrozenClusterEndWithTheErrorOfTheirContext`, 6e203735: waits for the freeze | **Weaker; as strict again** | The wait is a needed precondition, but lasted for a timeout of 1 s, so no call began just after the freeze. It now ends when the kernel reports the stop. |
| `test/failover`, 6e203735: repeated leader transfers | **As strict** for these tests | The transfer precedes the fault and every assertion. `internal/app/server/grpc_test.go` and `test/proxy/watch_test.go` still require a single attempt to succeed. By reading. |
| `faults.TestWatchSurvivesStateTransfer`, b19311b8 and f7093ef0 | **As strict** | Entries from the disk are a correct way to catch up, so the original was wrong to require an import each time. Two consecutive imports are still required, and the watch is checked through all isolations. By reading. |
| `api.TestLargeDeleteReachesWatchesWithoutBeingQueued`, 316981bc: 2 MB for 1 MiB | **Original wrong** | It permitted 801 events of 2 KB, but only 1 MiB, and `watch.Config` permits an excess of one step. The live watches still queue no event, and the queues must return to 1 MiB while no client reads. By reading. |
| `clients.TestClientV3SurvivesRequestedProgressDuringCancellations`, 3e512375: runs alone | **As strict in workload, timeout and assertion** | It checks that the client does not panic, and its timeout measured the machine. Contention may widen the client's race. Whether it still fails on idle processors without the fix of bug 775 was not checked. |
| `sim.moveLeader`, 5ca02ad8: waits 0.5 s for 1 s | **Probably as strict** | The scenarios need a hold-down, which that commit ended for a sudden delay after a second. With 1 s, `TestLeaderWhoseBacklogDelaysPromotionsStepsDown` fails in its set-up; the cause was not traced. The assertions are unchanged. |
| The simulator's operator stops blocking members, and accepts more old disks | **Weaker for liveness; already an expected failure** of bug 508 | `sim.TestBareMajorityRecoversBesideFaultyMemberWithLongestLog` has the original condition. This verdict rests on the earlier review: there was no time to check the rules for old disks again, or to run their seeds. |
| Drain and abuse tests run apart | **Weaker; already expected failures** of bug 508 | The two `…OnSaturatedProcessor` tests have the original condition. They were not run again. |
| First versions of the tests of the feed, the zones' model, the steal meter and the shared cap | **Not reviewable** | They were revised before their first commit, so the history has no original. `TestChannelDrainsBacklogUnderSharedCap` bounds only the median of nine seeds. |
| `sim.TestStandbyTakesOverFromASlowLeader` (bug 1130) | **Not reviewed** | No time. |

## Second review

Another model, which wrote none of the earlier changes, replaced three tests. **These replacements have had no review.**

| Test | Weakness | Now |
|---|---|---|
| `sim.TestBackfillEndsUnderLastingPeerDelay` | It released the throttled watches early, so the final check had a smaller backlog. | It has its original workload, seed and limits. One case fails, as [bug 2540](bugs/bug-2540-slow-final-replay.md). The changed workload is a second test. |
| `server.TestClientsMoveAtABoundedRate`, "end of forwarding" | It tolerated rejected streams, and repeated its set-up three times. | There is one attempt, and every stream must open. The two targets ignore slowness during the set-up only. The measured part is the original's. |
| `restoreWithBump` in `test/backup` | It accepted any refusal, and never required one. | It computes from the backup's revision whether the rule of bug 2312 applies, and requires exactly that result. With a limit of 2^29 for 2^31 in the product, three of four seeds fail. |

It also reviewed these tests. A test of a fix ran with that fix disabled, and an expected failure ran directly.

| Bug and test | Verdict | Evidence |
|---|---|---|
| 2430, `TestPutsBehindABalancerOfCallsSucceedAfterATimeout` | **Shows the bug; too weak for a fix** | It failed 3 of 3 runs with its symptom. One success in ten puts passes it, and it does not check the order of the writes. Since the fix, it needs three consecutive successes. |
| 2440, `TestMissedRestoredMembersStopAfterReturnWithoutConflictFile` | **Sound** | Only the new case fails without the fix. |
| 2440, `TestMemberAddedAfterARestoreDoesNotServeBesideTheOldCluster` | **Shows the bug; too weak for a fix** | It failed 3 of 3 runs with its symptom. It would also pass if the wrong cluster or both stopped. Since the fix, the added member must exit and the old cluster must serve. That version fails at eb26eca8. |
| 2441, `TestWaitForStartingMembersBeginsAgainAfterASecondOutage` | **Shows the bug; too weak for a fix** | It fails with its symptom. It would also pass if no leader were elected, or if the version never rose. It now requires a commit in version 3 if the replica starts, and a rise with a jump if not. That version fails with the rule of eb26eca8. |
| 2342, `TestLostCallAtABalancerBlocksNoWrite` | **Sound** | Both cases fail without retries. It bounds the recovery only by the harness's 60 s. |
| 2371, `TestAutoTLSWritesItsCertificateToTheDataDirectory` | **Sound, but narrow** | It fails without the names. It covers no DNS name, no advertised URL and no handshake. |
| 2391, `TestRecoveryNeedsConsentForASilentVoter` | **Sound** | Without the two new conditions, exactly their cases fail. Four cases require that the command is sent. The members are mocks. |
| 1891, `TestRebootIgnoresTheRecordOfAnUnrelatedCluster` | **Sound** | Without the fix, the revision falls by 1.07 * 10^9. |
| 1891, its two expected failures | **Sound** | Each failed 3 of 3 runs with its symptom. |

Two more changes by that model have had no review. `TestPutOf30MegabytesCausesNoElection` and `TestFloodOfLargePutsDoesNotHoldUpOtherWrites` [never use race-instrumented servers](unexplained-failures.md), and are otherwise unchanged.
The simulated operator obeys status in one more state ([bug 2543](bugs/bug-2543-simulated-operator-ignores-pending-change.md)).

## Compare hints in every scenario

A model reviewed 0906e6d5, and another one repaired what it found. Limits, workloads and seeds are unchanged. **The repairs have had no review.**

| Test | Verdict | Now |
|---|---|---|
| `sim.TestBackfillEndsUnderLastingPeerDelay` | **Weaker.** "All links" passed at 125 ms without hints, and passes at 30 ms with them, but both delays were exempt as bug 2540. | Every case runs with and without hints. Those two must pass. Only 30 ms without hints and 125 ms with them are exempt. |
| `sim.TestCorruptedValuesUnderRandomFaults` | **Weaker.** It lost its run without hints, in which an applier needs the value of each compare. | `TestCorruptedValuesUnderRandomFaultsWithoutCompareHints` is that run, with the same required counters. |

## The set-up of the tests of moves

`server.TestForwardedStreamsMoveAtABoundedRateFromASlowTarget` failed once in CI, before its fault. Its 2,048 streams took over 3 s to open on a busy machine, and a member that has forwarded for that long drains and refuses new ones.
`startMemberWithStreams` now resets that member's routing every 200 ms until they are open. The streams, the faults and the bound are unchanged. With `-race` on four busy CPUs, where one set-up takes over 10 s, it passed 5 of 5 runs.
