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
| `sim.TestStandbyTakesOverFromASlowLeader` (bug 1130); `sim.TestBackfillEndsUnderLastingPeerDelay`; the tests that fail with race-instrumented servers | **Not reviewed** | No time. |
