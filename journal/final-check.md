# The long check

The simulator, the random faults on real processes and the fuzzers ran on 34 virtual machines with 8 cores each, and
again after each group of fixes. The author of this check had not written the server.

**No run lost an acknowledged write or gave a wrong answer under faults. The last run found no violation, but five of the
1,478,000 seeds of the last four runs fail a liveness check for causes that remain; see "Open".**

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

Each new test fails without its fix. Ten more failed seeds of `b37ba95` pass after the fixes and the corrections below,
and were not analysed one by one. Seeds reproduce only on the commit of their run: 1xxxxxxx is `b37ba95`, 2xxxxxxx is
`21426c6` and 3xxxxxxx is `8838df5`.

## Corrections to the checks

No timeout, workload or limit changed.

- The simulated operator refused to accept disks because of an old disk on a member that the command cannot reach: one
  whose removal was appended, or whose addition was lost (5 seeds). It now considers the asking member and the voters
  of its configuration. It accepts in more states, in which every safety check applies.
- A leader appended a timed-out addition just after the faulty minority was selected, which made that minority half of
  the voters (seed 12202463). The phase now starts again with a minority of the new configuration.

## Open

These seeds fail a liveness check for causes that no fix addressed. The checks were not relaxed.

| Seeds | State | Why it is not fixed |
|---|---|---|
| 32620671 | Links degrade on a leader just after a handoff. It commits, but too slowly for the clients' timeout, until the 10 s hold-down ends | The hold-down is what bounds leader changes; the check's timeout is 10 s too |
| 11522426, 11826015 | The healthy majority includes a rebooted disk, so every quorum needs a faulty member. In the first, the slow leader cannot hand off and commits too slowly. In the second, two members with stuck sequenced channels lead in turn and **nothing commits**, yet status does not ask for the operator | It follows from the restart rules. Reporting the second state needs a change to elections |
| 31911891, 32607418 | One of two voters keeps forwarding because its disk (4 KiB segments, syncs of up to 15 ms) stays behind the workload. Commits continue | The drawn load appears to exceed the drawn disk |

## Failures that were not the server's

- Three test runs failed with `address already in use`. Those machines had ephemeral ports among the harness's ports,
  11000 to 20999. Later runs used a network namespace with Linux's default range, and had no conflict.
- Three fuzz runs ended with the engine's `context deadline exceeded` at the end of their 70 s, without a failing input:
  `wal.FuzzRecover`, and in the last run `config.FuzzParseArguments` and `transport.FuzzFrames`. Each passed when repeated.

## Review of earlier test changes

- **`TestWatchSurvivesStateTransfer` writes 20 MiB.** This is stricter: 1 MiB caused no transfer, and the test asserts that one occurs.
- **etcd's validator gets compactions only between faults.** This is weaker, and so is its pause, which no longer waits
  for progress. `test/chaos` and `TestPausedMembersServeNoStaleRead` cover both. The earlier version ran 16 times here:
  15 passed, one of them after 163 s, and in one the search timed out after 5 minutes, which leaves that history
  unchecked. None reported a violation. The change is kept.
- The log writer's stop after a failed maintenance sync now has a test, `member.TestFailedMaintenanceSyncEndsAcknowledgements`.
