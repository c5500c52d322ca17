# The whole-system simulator

## Problem

The consensus core, the restart rules, the log-as-store and the catch-up protocol are all our own. Each package had a
randomized test against mocks of its neighbours, so nothing exercised their combination under faults at a useful rate.
[docs/simulator.md](../docs/simulator.md) describes the result.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Linearizability | Compare each answer with a model that executes the committed log | The log gives the order, so no search is needed and a run stops at the first wrong answer. Porcupine is for the tests on real processes, which have no such order |
| Durability | Assert it at every first apply, vote and restart | Waiting for a lost write needs a second fault at the right moment. The planted early acknowledgement is found by the first seed |
| Fault mix | A random subset of the faults per seed, with extra faults at handoffs, elections, catch-ups and compactions | With every fault on, a cluster is mostly down and reaches few states |
| Planted defects | In the simulator's wiring | The server needs no switches |

A seed costs about 0.08 CPU-seconds.

## Bugs found

| # | Bug | How it was found | Why earlier tests missed it | Fix and regression test |
|---|---|---|---|---|
| 1 | A bare majority with unverified disks, plus a member whose disk hangs, never committed. The hung member's heartbeats kept a leader in office, so status did not ask for the operator and the operator's command did nothing. Without a leader, its refusals counted as answers, with the same result | Majority liveness, 2 of the first 350 seeds | The core's test of the command used members that were down | The leader reports the need and takes the command; unhealthy refusals do not count. `TestHungDiskDoesNotHideNeedForOperator` |
| 2 | An import kept the highest minimum index that any leader had named. A new leader whose only quorum partner was the importer could not apply that far, so both waited for ever | Majority liveness, 1 in 1,500 seeds | The core reset its index in a new term and the receiver kept its own copy; no test ran both | The receiver uses the current index. `TestImportAcceptsLowerMinimumIndexOfNewLeader` |
| 3 | When the last member with complete history was wiped or had to import, no member could backfill. Watches of that history got neither events nor "compacted" | Full liveness, 4 in 1,500 seeds | Every catch-up test had a source with complete history | The leader compacts the gap once every member has reported one for 2 s. `TestHistoryThatNoMemberHasIsCompacted` |
| 4 | A leader whose sequenced channels were stuck, while datagrams passed, stayed in office if its followers had restarted. Self-demotion counted only promoted followers, and promotion needs a commit | Majority liveness, 10 in 2,500 seeds, once coverage showed that `no_commit_progress` never ran and that fault was added | Nothing combined the two faults | Unpromoted followers count. `TestLeaderWithoutSequencedChannelsYieldsToRestartedFollowers` |
| 5 | **Wrong answer.** A transaction that had committed was answered with "compacted" if a compaction freed one of its response's values before the handler read it | Linearizable writes, 1 in 3,000 seeds, after starved goroutines and dependent transactions were added | The store's tests read each response at once | It is reported as committed with an unreadable response. `TestCommittedTxnIsNotReportedAsCompacted` |
| 6 | A member that needed an import looked for sources only in its own old configuration, and found none if those members had been replaced | Full liveness, 1 in 3,000 seeds; fixed independently at the same time | No test replaced all peers of an absent member | The leader sends its configuration. `TestMemberImportsAfterAllItsPeersWereReplaced` |
| 7 | After a failed sync a member waited for the others to commit without it. One of two voters waited for ever, and so did a candidate whose unsynced term made it ignore the leader | Liveness, 18 in 2,500 seeds, minutes after the wait was introduced | The tests on real processes restart the members themselves | It exits after 3 s and keeps its data. `TestOneOfTwoVotersRecoversFromFailedSync` |
| 8 | After a failed sync in maintenance the log writer went on acknowledging, so a commit could depend on a disk that was about to be discarded | By reading, while mirroring that loop in the simulator | The loop is not shared with the simulator | The writer stops. `member.TestFailedMaintenanceSyncEndsAcknowledgements` |

No run lost an acknowledged write or served a stale read.

The first fix of bug 4 made leaders resign in turn when a majority had the entry and only the unverified-disk rule
blocked the commit. Five of 4,000 seeds showed it, and a leader now counts that case as no fault of its own.

Bug 3's fix has limits. It waits while any member is silent, since that member may have the history. It does not combine
the partial histories of several members. In an idle cluster, the events of the last revision wait for the next write.

## Corrections to the checks

- The disk bound first assumed that old segments are at least half live. Entries that were unapplied at the last
  checkpoint keep their segments until the next one, so the bound now includes the member's largest such backlog.
- The simulated operator refused to accept disks because of an old disk on a learner or a non-member, which no poll asks.
- A watch client that read 256 bytes every 200 ms could not catch up within the timeout. Clients read promptly once the faults end.

## Sensitivity

Besides the planted defects, 16 one-line mutations of the product ran for up to 700 seeds each.

| Mutation | First failing seed | Property |
|---|---|---|
| Commit an entry of an earlier term by counting | 53 | majority liveness |
| A late sync covers overwritten entries | 53 | no panic |
| A bare majority of unverified disks is a quorum | 484 | one entry per index |
| A restart clears the disk status | 484 | one entry per index |
| Confirm reads before the leader's term commits | 11 | linearizable reads |
| Confirm reads without a round | 5 | linearizable reads |
| Vote without comparing logs | 2 | majority liveness |
| An expiry is valid in any term | 64 | equal state |
| A new leader keeps the old deadlines | 3 | full TTL |
| Answer a renewal of an expiring lease | 173 | lease exists |
| Publish a checkpoint before the log is synced | 5 | no spurious failure |
| Skip the sync of cold segments | 3 | no spurious failure |
| No deduplication | 2 | exactly once |
| Overlapping voter changes | 25 | membership |
| Ignore the marker | 40 | old disk is not trusted |
| Mark a disk verified before its promotion entry is durable | not found | |

Overlapping changes and the ignored marker passed 700 seeds at first, because their damage needs further faults. Their
two properties were added as direct checks. The last mutation remains undetected.
