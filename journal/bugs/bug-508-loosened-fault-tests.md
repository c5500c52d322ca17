# Bug 508: fault tests that were loosened, or that avoid a bug

**Found by** a model that read the history of the tests. Another model, which wrote none of these changes, gave the verdicts.
"Busy" means a load average of 100 to 300 on 32 cores.

The restored tests found [bug 652](bug-652-writes-before-an-import.md), which is partly fixed; bug 676 is the rest. Some original conditions remain as expected failures: those [below](#expected-failures-of-this-bug),
[bug 120](bug-120-compare-of-lost-value.md), [bug 639](bug-639-load-that-starts-during-slow-syncs.md) and [bug 651](bug-651-wipe-while-a-voter-is-added.md).

## Tests that changed after they failed

| Change | Verdict |
|---|---|
| 7c81b7d, reset of drained members | **Restored:** a drain must end by itself. The original limit of 1 min was below the documented 4 min, so only a drain gets that much more. 24 busy clusters passed, and five waited for a drain. |
| 3dc2c6e, shorter isolation | **Restored.** The original was wrong to forbid the documented end of a keepalive stream after 7 s, so python-etcd3 may fail one renewal for each 7 s of measured outage, and nothing else. `TestLongIsolationOnlyTimesOutRenewals` replaces the expected failure. 1 of 12 JSON runs showed bug 652; after its fix 80 runs of the four tests passed. |
| 7f151e2, shorter pause | **Restored,** with the original heartbeat interval of 20 ms too. 15 busy runs passed. |
| 707fd4a, ead4ad5, 29621f3, waiver for lost values | **Expected failure** of bug 120: `TestCompareOfLostValueStopsNoWritesWhileAMemberIsDown`. Its control, with every member up, passes. 250 seeds pass without the waiver, which stays for the rare seed. |
| The same, waiver for old disks | **Original wrong.** Without the waiver 1 of 250 seeds fails. It applies only while status asks for the operator beside an old copy, which looks exactly like a lost write. Full liveness is still required once the faults end. |
| 707fd4a, ead4ad5, excluded losses and disk bound | **Original wrong.** Those faults destroy the only copy of a value or a history, and a damaged value must keep its segment. `TestSegmentLossDuringBackfillLeavesOneCopy` checks where the exclusion ends. |
| e40a3d5, operator of two voters | **Original wrong.** It refused the command that status names, which compares both logs, and the oracle still checks every write. The excluded volume move carried a marker that only the simulator writes. |
| 16d2e45, 6de6ff4, operator beside a foreign copy | **Original wrong.** A disk that is known to be old must not count, so this is a bare majority after a power loss. `TestOperatorRecoversPowerLossBesideMismatchedCopy` and `TestOperatorRecoversPowerLossBesideCopyWithFirstGeneration` require the recovery without a loss. |
| 7aa4524, no `Grant` or `Revoke` of clientv3 | **Expected failure** of bug 125, which existed. The workload avoids the client's retries, so that any second application is the server's. |
| ecea2b1, growing timeouts | **Original wrong:** it failed 20 of 60 runs on one shared core, because a scheduling delay shortens a timeout as a retry does. `api.TestCallsWithEqualTimeoutsAreNoRetries` has its condition with exact times. |
| 6d11948, expired JWT | **Original wrong:** it could kill a member that no longer had the stream. The replacement accepted an end without any move, and now requires one. |
| 6b015c6, order of connections | **Original wrong:** it could drain before a client had connected, and failed 1 of 36 runs on one shared core. The assertions are the same. |
| fc9edba, watches before their revision | **Restored** as `TestForwardedWatchReplaysAreReserved`, with the same bound. It closes the stalled connection itself, which a member with free budget may keep. |
| cc25861, evicted value | **Original wrong:** the current value is in memory, so nothing was lost. `TestCurrentValueInALaterFragmentNeedsNoDisk` has that case. |
| c802f37, accepted disks | **Restored:** the test requires a commit again, after the imports. |
| 5168714, one policy | **Partly restored:** a pause of 150 ms degrades no member. Longer pauses, and a leader's backlog without a rise of the load, are faults by that design. `TestBacklogFromARiseOfTheLoadLeavesTheLeaderHealthy` has the dropped assertion, and `TestCongestedLeaderOutlastsShortPause` bounds elections after the pause again. |
| 814d142, first seeds | **Restored:** each search starts at seed 1. |
| 8d35adb, commit in the stall and "forget term" | **As strict.** Both originals pass. One change establishes a precondition, and the other reports the same defect earlier. |
| 348025a, precondition | **As strict.** It pauses the workload only until the compare, and the assertions are the same. The original was not run again. |
| e656699, one timeout for each call | **Original wrong:** its one timeout measured the machine, and expired on a shared core. Each call keeps that timeout. |
| 960579d, hung disk for read errors | **Original wrong:** it failed in both runs. Each read error delays the loader by 5 s, and the test injected one again after 200 ms. A hung disk also fails every read that needs it. The relay's change is set-up only. |
| d6c3acc, 4a40f25, tests that run apart | **Not restored;** see the expected failures below. A member drains only if its peers are faster, and the abuse test forbids an election, so both depend on free processors and would be intermittent. Each passed once on the busy machine. `routing.TestSharedSlownessMovesNothing` covers saturated processors. |
| `TestSlowSyncsAloneShedNothing` | **Expected failure** of bug 639: `TestSyncsThatAreSlowFromTheStartShedNothing`. |
| Seed 61012190 | **Restored** from cluster version 2 on: a pause no longer extends the exclusion, and `TestErasureWhileAVoterIsAddedNeedsNoOperator` scripts the case. In version 1 it is an **expected failure** of bug 651. |
| Seed 7001372, "no value is lost" | **Original wrong.** Two of three members had been wiped and lacked revision 18, so a random corrupt byte hit its only copy. The simulator now takes such a value as lost, if no other member's segments have it. The seed passes with the same faults. |
| Values load on a full disk | **Restored** as `TestValuesLoadOnAFullDisk`, from the journal's description. It passes. |
| 9bf3bc8, `pollBacklog` | **Original wrong.** It still fails, at revision 1,978 of 2,050. That run's queue has 1 KiB, so each of the client's 2,000 polls gets at most about one revision, and the member waits for room. The limit and the member's step times are unchanged. |
| 9bf3bc8, eight seeds | **As strict.** Every seed has every check, and at least one must reach the command. |
| cdb19f9, `Status` while the cluster forms | **Original wrong:** it required the answer that is bug 214, because a forming member cannot be told from a wiped one. `TestStatusAnswersWithoutALeader` has its assertion, on a member with data. |

## Review of replaced tests

| Change | As strict? |
|---|---|
| a9251f6, directory tag | **Yes for safety.** It extends the foreign copy above to cluster version 1, where the operator is a recorded cost of the fix of bug 114. |
| 2ea9386, the operator stops a member | **No, for liveness.** Without it 3 of 3,000 seeds fail. In each, status asks for the command and names a faulty member with a longer log. Waiting for that member is the cost of the fix of bug 102. Its other case, `RecoveryAcceptOld`, stops a member that status does not name; none of those seeds needed it. |
| The operator beside a stale disk with the longest log | **No, for liveness.** Phase 2 stops that member even if another faulty one has its whole log. Phase 3 obeyed `accept_old` without checking that the others lack a quorum, which could hide a needless request. Neither case occurred in 1,500 seeds. Phase 3 now checks that (`hasQuorumWithoutStaleDisks`), and 3,000 seeds pass. A model reviewer found it stricter, and it failed none of 10,000 further seeds. |
| `TestCompareOfCorruptedValueIsApplied` | **Not alone.** The replay uses the logged result, so no real process needs the damaged value any more. `storage.TestReplayOfCompareOfCorruptedValueKeepsTheDirectory` and the new `sim.TestCompareOfLostValueStopsNoWrites` cover an entry without a result. |
| `TestDeletedKeysCostAWriteNothing` | **Now yes.** Its bound counted the new key; it also requires the cost of an empty store. |
| ba7ec42, watch model | **Yes.** The wider condition applies only to a begun message whose revision is compacted, in the concurrent test. Every event is still required. |
| 78b79bb, repeated attempts | **Not alone,** because one good attempt suffices. The new `sim.TestHeartbeatIntervalAloneCausesNoElection`, and `raft.TestHandoffTakesOneTermWhileAllDisksAreSlow`, allow one attempt each. |
| fdbb731, ring | **Now yes.** The first put must succeed within 10 s again; 55 busy runs passed. A cut before the sessions exist is the expected failure of bug 604. |
| 1a4093b, idle watch | **Now yes.** An attempt whose stream had moved checked nothing, and now requires the event too. |
| `TestMemberWithoutAuthStateDoesNotDecideAlone` | **Now yes.** It passed without the fix of bug 214, because its member had no state at all. It now also gives that member one peer, and then all five calls fail it without the fix. |

## Expected failures of this bug

A model developer tried the original conditions of the open rows again. Neither can be restored.

| Test | Condition | Result | Control, which passes |
|---|---|---|---|
| `TestDrainOfDelayedMemberStartsOnSaturatedProcessor` | Three members share one processor with 64 busy loops | A member with 100 ms of delay did not drain within 1 min in 5 of 5 runs. With 16 loops it drained in 2 of 2. | `TestDrainOfDelayedMemberStarts` |
| `TestRandomMixesOfAbusiveClientsCauseNoOutageOnSaturatedProcessor` | The leader shares one processor with 32 busy loops | The leader changed in 5 of 5 runs: four handoffs for `cpu_starved`, and one election timeout. With all members on that processor, one run had no change. | `TestRandomMixesOfAbusiveClientsCauseNoOutage` |
| `sim.TestBareMajorityRecoversBesideFaultyMemberWithLongestLog` | The operator stops no member. Two of three lose power, and the third has a longer log on a hung or stale disk. | No leader is elected, although none of the extra entries is committed. With that operator, seeds 680, 981 and 2398 of the first 3,000 fail too, at 158964e. | `sim.TestBareMajorityRecoversOnceFaultyMemberWithLongestLogIsStopped` |

Each result follows from a rule that another promise needs: shared slowness drains nobody, a starved leader is replaced,
and a recovery gives up no entry of a running voter, because unverified disks cannot show that it was never committed.
The busy loops stand in for concurrent tests, and starve the members more than the busy machine did.

A model reviewer found that seed 95009453 fails in phase 2, also at 158964e. A foreign disk and a stalled one share the longest log, which blocks the recovery as in the third row.
Status named neither, which was [bug 785](bug-785-shared-longest-log.md).

**A removed member can block too.** It keeps running while no notice of its removal reaches it, and a stale voter with an older configuration still polls it.
If that voter gets the command, it passes on that member's longer log as the required one. Status named no member then. Simulator seed 26646 shows this at `775c48d7`.
The wait is right: that log's last entry may have been committed on two disks that are now stale or unverified. The forwarded command now has that member's ID, in a field that 0.5.0 ignores, and a voter that has the removal names it in its status.
`raft.TestRecoveryBesideRemovedMemberWithLongestLogElectsOrNamesIt` is the test, and its control shows that stopping the member ends the block.
