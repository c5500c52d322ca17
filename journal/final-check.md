# The long check

The simulator, the random faults on real processes and the fuzzers ran on 34 virtual machines with 8 cores each, and
again after each group of fixes. The author of this check had not written the server.

**No run lost an acknowledged write or gave a wrong answer under faults.** Five of the 1,478,000 seeds of the runs below
failed a liveness check; bugs 12 to 15 are their causes. After those fixes, on one machine, 20,000 seeds passed at `ff78210`
and one of 6,000 failed at `734bfad` (bug 16). After its fix, 7,000 passed at `9f9ed38`.

## Runs

| Commit | Simulator seeds | Failed seeds | Random faults | Fuzz functions, 70 s each | `test/faults` and etcd's validator, race-instrumented servers |
|---|---|---|---|---|---|
| `ab0a6bd` | 20,000 | 8 | | | |
| `7fffbb3` | 50,000 | 0 | | | |
| `b37ba95` | 434,000 | 24 | 182 min; 2 of 28 clusters ended by a port conflict | 38; 1 failed | 6 runs each; 2 tests failed once |
| `21426c6` | 358,000 | 2 | 158 min, no failure | 38; 1 ended by the engine | 6 runs each, no failure |
| `8838df5`, stopped early | 304,000 | 4 | 1,058 windows, no failure | 36 finished, no failure | 5 runs each, no failure |
| **`4f06306`, after the last fix** | **382,000** | **0** | **158 min, no failure** | 38; 2 ended by the engine | 9 and 8 runs, no failure; a ninth validator run was stopped unfinished |

Random faults are `test/chaos` on 14 clusters of 3 members and 14 of 5, with a different seed on each machine; the
minutes are summed over the clusters. The last run checked 1,362 windows with 3.2 million operations.
Of its minutes, 57 had race-instrumented servers, and during 23 the wall clock was stepped 454 times, in both directions,
by 1 s to 27 h. Its fuzzers executed 34 million inputs.

## Bugs in the server

| # | Bug | Found by | Why earlier tests missed it | Fix and regression test |
|---|---|---|---|---|
| 1 | A member dropped the relayed frames of a leader that it did not know | 7 seeds at `ab0a6bd` | See [fault-testing.md](fault-testing.md), which found it independently | All 7 pass with that fix alone |
| 2 | **A healthy member discarded its data.** A checkpoint frees compacted values before the trim removes their versions. A response that was still being read found the version without its value, and reported corruption | Seed 206390 | The store's tests always trimmed before they freed | Such a read counts as compacted. `mvcc.TestValueFreedBeforeItsTrimIsNotCorruption` |
| 3 | **A wiped member told a live voter to exit.** It starts from a peer's latest configuration, and took an uncommitted removal in it as committed. No quorum remained | Seed 31707077 | It needs a wipe while a removal is on a minority | The initial configuration proves no removal. `raft.TestEmptyMemberReportsNoRemovalFromItsInitialConfiguration` |
| 4 | **A member served the directory of another, one-member cluster.** It could elect itself before the check with its peers began | `TestWrongDataDirectoryIsRefused`, once in 6 runs | The check nearly always won the race | A sole voter checks before it starts. That test now requires that the member never led |
| 5 | A member that had appended a removal dropped the relayed frames of that member once it led | Seeds 11617591, 12624823 | The fix of bug 1 was tested with additions only | Only a committed removal counts. `sim.TestMemberFollowsLeaderWhoseRemovalIsUncommitted` |
| 6 | A leader with stuck sequenced channels stayed in office, because it kept a follower's free buffer space from before that follower's import | Seed 12205471 | No test combined the two | `raft.TestLeaderWithoutSequencedChannelsYieldsAfterFollowerImports` |
| 7 | A relay was kept although its sequenced messages were stuck | Seed 21504633 | Relays were tested with cut links only | `health.TestRelayWithStalledMessagesIsReplaced` |
| 8 | One peer with 70% loss raised the baseline so far that the leader's loss went unreported | Seeds 11901310, 12106824 | The loss tests had one faulty member, or all | The baseline omits the worst peer. `health.TestOneLossyPeerDoesNotMaskLeadersLoss` |
| 9 | Handoffs for a filling buffer doubled the hold-down, which does not limit them. A later lossy leader then stayed for up to 640 s | Seeds 12509492, 22313100 | No test had another fault after such a series | `health.TestFillingBuffersDoNotGrowHoldDown` |
| 10 | A URL with an invalid byte in its IPv6 zone was accepted, but its formatted form did not parse | `FuzzParseURL`, after 10 s | Earlier fuzzing was shorter | It is rejected; the input is in the seed corpus |
| 11 | The overload hold and the drain's recent calls used the wall clock, so a backward step prolonged shedding | Reading | No test stepped the clock | They use the monotonic clock. There is no test; a lint rule forbids `UnixNano` in the server |
| 12 | **Slow commits tripled the load.** Members repeat their pending batches every 500 ms, and the leader appended each copy, so a disk that fell behind never caught up | Seeds 31911891, 32607418: 4,608 and 4,734 duplicates for about 1,500 writes | Duplicates are dropped when applied, so every answer was right | The leader drops a batch that it has received in its term. `sim.TestSlowCommitsAppendNoWriteTwice` |
| 13 | **Nothing committed, and status did not ask for the operator.** Two members with stuck sequenced channels led in turn; the other three included a rebooted disk | Seed 11826015 | Both detectors started again with each leader | An unverified voter counts leaders without a commit, and a failed leader declines until the next commit. `raft.TestStuckLeadersInTurnDoNotHideNeedForOperator` |
| 14 | A rebooted member that kept up by imports was never promoted, because a slow leader trimmed its log within each round trip. That leader could not hand off without it | Seed 11522426 | Catch-up tests had fast links to the leader | Reaching the commit index by any means counts. `raft.TestMemberThatKeepsUpByImportsIsPromoted` |
| 15 | The hold-down kept a leader with 150 ms of delay after an unrelated handoff for loss | Seed 32620671 | The policy's tests had one kind of fault at a time | See "Hold-down" below. `health.TestEachKindOfFaultGetsOneHandoffPerHoldDown` |
| 16 | A leader with stuck sequenced channels stayed in office because a bare majority, with an unverified disk, had its entry, although the other voters were a quorum | Seed 42102538 | Its request for the operator passed the check until that was made stricter | It steps down in that case. `raft.TestUnverifiedHolderOfEntryDoesNotKeepStuckLeader` |

The seeds of bugs 12 to 16 pass on their own commits with the fix enabled only after the random faults, so that they reach
the same state; that of bug 15 needed no such switch. Bug 12 was first attributed to a load that exceeded the simulated disk. That guess was wrong:
the log had four times as many entries as the clients had writes.

Each new test fails without its fix. Ten more failed seeds of `b37ba95` pass after the fixes and the corrections below,
and were not analysed one by one. Seeds reproduce only on the commit of their run: 1xxxxxxx is `b37ba95`, 2xxxxxxx is
`21426c6`, 3xxxxxxx is `8838df5` and 42xxxxxx is `734bfad`.

## Corrections to the checks

No timeout, workload or limit changed.

- The simulated operator refused to accept disks because of an old disk on a member that the command cannot reach: one
  whose removal was appended, or whose addition was lost (5 seeds). It now considers the asking member and the voters
  of its configuration. It accepts in more states, in which every safety check applies.
- A leader appended a timed-out addition just after the faulty minority was selected, which made that minority half of
  the voters (seed 12202463). The phase now starts again with a minority of the new configuration.

A second reader, who had not written them, reviewed both and found them valid. The command does reach only the asking
member and the voters of its latest configuration, and accepting more often exposes more states to the safety checks. The
phase restarts only while a possible configuration has no healthy majority, for which nothing is promised, and then has the same timeout.

That review found a gap next to them: a request for the operator passed phase 2 even if accepting the disks did not
help. It now passes only if the operator must refuse.

## Hold-down

The hold-down exists for a fault that follows the leadership, as overload does. The options for a second fault:

| Option | Handoffs for one fault that follows the leader, in its first 10 s | Verdict |
|---|---|---|
| Every fault waits | 1 | Bug 15 |
| Each member gets one handoff | 4 of five members | Flapping |
| The second handoff is always allowed | 2 | Breaks the promise for every such fault |
| **Each kind of fault gets one handoff** | 1 for each kind that it causes; 1 if it saturates links | Chosen |

These counts follow from the rules; only the chosen one was built. `TestRecoveryMovesNothing` used loss and then a disk stall, which
now is a second handoff, so it uses two stalls.

**Limit:** slow links on two successive leaders within 10 s look the same as a load that saturates every member's links, so the
second leader stays. Disk faults and loss are masked meanwhile, but delay is not. A seed can still fail phase 2 in this way.

## Failures that were not the server's

- Three test runs failed with `address already in use`. Those machines had ephemeral ports among the harness's ports,
  11000 to 20999. Later runs used a network namespace with Linux's default range, and had no conflict.
- Three fuzz runs ended with the engine's `context deadline exceeded` at the end of their 70 s, without a failing input:
  `wal.FuzzRecover`, and in the last run `config.FuzzParseArguments` and `transport.FuzzFrames`. Each passed when repeated.

## Review of earlier test changes

- **`TestWatchSurvivesStateTransfer` writes 20 MiB.** This is stricter: 1 MiB caused no transfer, and the test asserts that one occurs.
- **etcd's validator gets compactions throughout the faults.** With etcd's own compactor, 1 of 16 searches timed out after
  5 minutes and one took 163 s, because each compaction with an unknown outcome stays open. The compactor now repeats a
  request until it has an answer, and the attempts become one operation. All 17 runs passed, each history in under 10 s.
  The pause does not wait for progress; `test/chaos` and `TestPausedMembersServeNoStaleRead` cover that.
- The log writer's stop after a failed maintenance sync now has a test, `member.TestFailedMaintenanceSyncEndsAcknowledgements`.

## Review of the promises

Every test that the documents name exists, each row of the known failures has one, and each checker of `test/history`
rejects a bad history. Two gaps were closed:

- No test asserted the latency of promise 5. `sim.TestOneSlowMemberDelaysNoWrite` does, in simulated time.
- Nothing showed that every kind of fault meets a handoff, a catch-up and a compaction. `sim.TestEachFaultDuringEachActivity` runs each pair.
