# The whole-system simulator

## Problem

The consensus core, the restart rules, the log-as-store and the catch-up protocol are all our own. Each package had a
randomized test against mocks of its neighbours, so nothing exercised their combination under faults at a useful rate.
[the page on simulator](../docs/internals/simulator.md) describes the result.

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

## Rules and limits at 0cbe9992

### One run

The seed selects 1, 2, 3 or 5 voters, up to 4 learners, a subset of the faults, the latencies, and sizes so small that checkpoints,
cleaning, trimming and imports occur within seconds. Each step of each of a member's goroutines (consensus, apply, write,
sync, maintenance, dispatch, replay, and both sides of a transfer) is a separately scheduled event.

1. For 3 to 6 simulated seconds, faults occur at random, and at handoffs, elections, catch-ups, compactions and switches of a source.
2. A majority is healed and a minority gets a permanent fault. Writes and reads must succeed within 10 s.
   If a late membership change leaves no healthy majority, this phase starts again.
3. All members are healed. Within 10 s each must serve, with its complete history.
4. The clients stop. Every lease must expire, every watch must catch up and every request must have an answer.

Clients send puts, deletions, compare-and-swaps, transactions that read stored values or history, current and historical
reads, and compactions. They grant, renew, revoke and abandon leases, and resume watches on other members.
In three seeds of seven, followers [forward](../docs/internals/routing.md#peer-transport) entries of any size.
In half of the seeds, two proxies with the real hedging policy, request IDs and stream relays carry a part of that.

### Faults

| Kind | Faults |
|---|---|
| Process | Crash between steps, at any disk operation and during recovery; graceful restart or reboot; pause; one starved goroutine; reported CPU congestion; a clock that jumps forward or stops |
| Power | Loss on one, several or all members. A random subset of the unsynced sectors and renames survives |
| Network | Isolation, two-sided, one-way and single-link partitions; loss, delay, duplication and reordering; inverted bits in batches and catch-up messages; stalled sequenced channels; reset sessions and transfers |
| Disk | Stall, full disk, transient errors or a failed sync on one member or on all, a corrupt byte, a short or missing segment, different damaged values on all or the same one, a wiped disk, rolled-back disks with or without their markers, moved volumes, a replaced machine that returns, a cold copy of all |
| Proxy | Blocked and reset connections, lost answers, late copies, evicted sessions, stream moves after any response |
| Operator | Handoff; add, add as learner, promote, update and remove |

Data loss stays within what the [restart rules](../docs/internals/consensus.md) promise: it affects a minority of the voters, or one of
two, and no more members than `disk-copies` are unaware of their loss. The seeds use 0, 1 and any, and change it. If status asks for `accept-unverified-disks` and no disk that the command
reaches is old, the simulator runs it. If a disk is old, it runs the command only while a running voter has every committed entry, and the request
itself counts as the correct answer in phase 2. If no disk is old, it stops a faulty member that status names for its longer log.
If a stale disk alone has the longest log, it stops that member if it is faulty, and accepts old disks once all are healed.

### Checks

The first member that applies an index defines the committed entry, and a model that shares no code with the key store executes it.

| Property | Check | Planted defect that violates it |
|---|---|---|
| one entry per index | Members apply the same term at each index, and append the same data for each index and term | Trusting every disk |
| one leader per term | One process leads each term | Founders that ignore each other; forgetting the term |
| durable on a majority | An entry is synced by a majority before any member applies it | Acknowledging before the sync |
| commit in own term | A leader commits an earlier term's entry only with one of its own | |
| durable vote | A vote or vote request leaves only after its term and vote are synced | Voting before the sync |
| synced data survives | An undamaged disk recovers every synced entry, term and vote | Skipping syncs |
| old disk is not trusted | A disk that lost synced data never starts as verified | |
| membership | A leader changes one voter at a time; only a removed member stops | |
| exactly once | No write is applied or answered twice | Retrying as a new proposal; a new request ID after one refusal |
| refusal has no effect | A write that was redirected or shed is never applied | Redirecting after a timeout; passing on one copy's refusal; taking a lost connection as one |
| abandoned write order | No write is applied after one that was submitted after its deadline (unless a clock jumped or stopped), or after its proxy abandoned it | Ignoring the caller's deadline; not raising the proxy's fence |
| linearizable writes | Each answer equals the model's at the write's index | |
| linearizable reads | A read equals the model, at or after every index applied before it began | Reading without confirmation |
| equal state, equal history | Each member's hash after every entry, restart and import; its retained events and `HashKV` | Reusing a request ID |
| complete watches | Events and progress match the model, without gap or duplicate | Resuming or moving without the revision |
| one meaning per revision | A leader without a verified majority skips revisions, also with clocks at 1970 and 2100; no watch continues from a skipped one | Hiding the gaps from watches |
| streams continue | No move ends a proxy's stream | Keeping the old member's answers |
| no false compaction | Only a compacted revision is reported as compacted | Reporting missing history as compacted |
| full TTL | One leader ran for a whole TTL between the last acknowledged renewal and the expiry, or several did with the checkpoint gate | A clock at twice the rate |
| no renewal after expiry, lease exists | A renewal succeeds only on a lease that exists, and fails only on one that has ended | Renewing without the leader |
| bounded disk | An idle member's files stay within what the checkpoint and cleaning policy permits | No maintenance |
| no value is lost; values are repaired | A damaged value is rewritten, unless a fault damaged every copy | |
| no spurious failure | Only a failed sync makes a member exit, and only a damaged disk makes it quarantine or distrust its data | |
| majority, proxy and full liveness | Phases 2 to 4 | Abandoning an interrupted import |

`TestChecksFindPlantedDefects` plants each defect in the simulator's wiring (`defects.go`); the server has no such switches.
`TestChecksRejectFalsifiedRecords` covers the other properties: it falsifies what the simulator has recorded about a correct cluster.
