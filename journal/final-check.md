# The long check

The simulator, the random faults on real processes and the fuzzers ran again after each group of fixes: up to `77aeb5c` on as many as 34
virtual machines with 8 cores each, and then with `test/long-check` on one with 32. The authors of this check had not written the server.

**No run lost an acknowledged write or gave a wrong answer under faults. The last whole check, at `0be5d97`, had no failure.**
It was `CI=true SEED=1799383283000 test/long-check`, run once, for 13 minutes. No test was skipped, and no log had a data race. Another 60,000 seeds from 1799410000000 passed on the same server code.
The check at `ed5f3b9` had found no violation either, but 100,000 further seeds then found [bug 21](#two-members-with-stalled-channels), so rarer liveness bugs may remain.
The one at `d5d5461` had two failed liveness checks: bug 18, and an error in the simulator's fault budget.

Five of the 1,478,000 seeds from `b37ba95` to `4f06306` failed a liveness check because of bugs 12 to 15. After those fixes, on one
machine, 20,000 seeds passed at `ff78210` and one of 6,000 failed at `734bfad` (bug 16). After its fix, 7,000 passed at `9f9ed38`.

Two later checks were reduced to one race round. With 12,000 seeds, the one at `158964e` found [bug 761](bugs/bug-761-chaos-operator-ignores-stale-longest-log.md) in a test.
With 30,000, the one at `64c1e05` failed one seed, which is the open [bug 792](bugs/bug-792-no-leader-beside-stale-promoted-member.md). Its other parts passed.

## Runs

| Commit | Simulator seeds | Failed seeds | Random faults | Fuzz functions, 70 s each | `test/faults` and etcd's validator, race-instrumented servers |
|---|---|---|---|---|---|
| `ab0a6bd` | 20,000 | 8 | | | |
| `7fffbb3` | 50,000 | 0 | | | |
| `b37ba95` | 434,000 | 24 | 182 min; 2 of 28 clusters ended by a port conflict | 38; 1 failed | 6 runs each; 2 tests failed once |
| `21426c6` | 358,000 | 2 | 158 min, no failure | 38; 1 ended by the engine | 6 runs each, no failure |
| `8838df5`, stopped early | 304,000 | 4 | 1,058 windows, no failure | 36 finished, no failure | 5 runs each, no failure |
| `4f06306` | 382,000 | 0 | 158 min, no failure | 38; 2 ended by the engine | 9 and 8 runs, no failure; a ninth validator run was stopped unfinished |
| `9213f0e` | 337,500 | 1, a false report of the oracle | 152 min, no failure | 39, twice for 60 s; 1 ended by the engine | 8 and 22 runs, no failure |
| `d13c44d` | 120,000 | 0 | 128 min, no failure | | |
| `77aeb5c` | 105,000 | 0 | 72 min, no failure | | |
| `d5d5461` | 138,000 | 2 | 86 min, no failure | 39 for 60 s, no failure | 3 runs each, no failure |
| `e892035` | 110,000 | 0 | 67 min, no failure | 39 for 50 s, no failure | 2 runs each, no failure |
| `ed5f3b9` | 200,000 | 1 | 74 min, no failure | 39 for 60 s; 1 ended by the engine | 3 runs each, no failure |
| **`0be5d97`, after the last fix** | **100,000** | **0** | **74 min, no failure** | **39 for 60 s, no failure** | **3 runs each, no failure** |

Random faults are `test/chaos`, with as many clusters of 3 members as of 5 and a different seed for each pair; the
minutes are summed over the clusters. Where the wall clock was stepped, it was in both directions, by 1 s to 27 h.

| Commit | Clusters | Windows | Operations | Minutes with race-instrumented servers | Minutes with clock steps | Fuzz inputs |
|---|---|---|---|---|---|---|
| `4f06306` | 28 | 1,362 | 3.2 million | 57 | 23, with 454 steps | 34 million |
| `9213f0e` | 10 | 999 | 3.2 million | 30 | 61, with a step every 1 to 4 s | 27 million, then 13 million |
| `d5d5461` | 8 | 490 | 1.4 million | 24 | 0 | 5.2 million |
| `e892035` | 6 | 442 | 1.4 million | 22 | 0 | 5.5 million |
| `ed5f3b9` | 6 | 434 | 1.3 million | 25 | 0 | 6.9 million |
| `0be5d97` | 6 | 509 | 1.8 million | 25 | 0 | 11 million |

The last four checks also ran `test/compat`, `auth` and `backup` with race-instrumented servers, as often as `test/faults`. Their data
directories were on tmpfs, except for two clusters on ext4 for 13 minutes at `d5d5461`. All parts shared the cores, with one
worker for each fuzz function at the lowest priority, so the slowest function executed only 16,000, 22,300, 9,900 and 31,900 inputs.
The second was `SEED=70000000 SEED_COUNT=110000 MINUTES=11 RACE_ROUNDS=2 FUZZ_SECONDS=50 test/long-check`.

At first the script ran the seeds in one process. At a low priority beside the clusters it used under 2 of 32 cores while others were idle, probably because
each garbage collection waited for a starved thread. Single-threaded processes ran the other 133,000 seeds of `d5d5461`, and the script now uses them.

At `9213f0e`, `test/compat` also ran 22 times with race-instrumented servers, with the one failure below, and its random
sequences passed with 40 seeds.

The fuzz engine spends up to 60 s on minimizing each input that adds coverage. In the first pass, `backup.FuzzReadBackup` thus executed
3 inputs, `wal.FuzzRecover` 162 and `snapshot.FuzzRequest` 7,329. Earlier runs may have had the same gap. With
`-fuzzminimizetime 5x`, each function executed at least 73,000 in the second pass, and those three at least 880,000 in a third, on 8 cores.

## After the shedding of queued writes

`CI=true SEED=1799373031000 test/long-check` ran once at `ed5f3b9`, for 17 minutes, with 0.3% mean steal time and at most 2.5% in 5 s.
All 100,000 seeds passed, and so did 74 minutes of random faults with 1,327,650 operations. No test was skipped, and no log had a data race.

The script exited with status 1: `transport.FuzzHandshake` ended with `context deadline exceeded` after its full 60 s and 232,168 inputs,
without a failing input. It uses no context, and was not repeated. The source of Go 1.26.8 shows a race that explains this and the earlier such
endings. The engine suppresses its deadline error only if a child context has it too, but a context closes `Done` before it cancels its children.

A reading of `e892035..ed5f3b9` found no defect that loses a write or gives a wrong answer:

- Only batches that were never sent are refused. The window is at least 1 MiB, and sent batches expire, so it cannot stay closed.
- Refused lease expiries and compactions are proposed again, though a compaction by revision count only after 5 minutes. A refused hash report
  is missing for one round. Publishing does not use that queue.
- The simulator treated `too many requests` as an unknown outcome. It now requires that such a write has no effect, but 2,000 seeds had only 12 refusals.
- A redirect at a limit is not recorded for the detection of clients with one endpoint. Such a client may retry 100 times and then get
  `Unavailable` instead of `too many requests`. This was not reproduced.
- The property test of `mvcc` no longer streams single-chunk requests, because that code was removed. No other test became less strict.

## Two members with stalled channels

    go test ./internal/testing/sim -run TestSeeds -v -seed 1799390019959 -seeds 1 -trace-run

At `ed5f3b9`, this was the only failure in 200,000 seeds: nothing committed for 10 s. The sequenced channels of members 2 and 4 were stalled while their
datagrams passed. The other three included a rebooted disk, so a commit needed the operator, and status asks for that only after four leaders without a commit.

- **The first leader stayed for 6.9 s (bug 21).** It steps down only if healthy peers are a majority. Members 3 and 5 had just recovered from a partition, and a verdict
  outlasts its fault by 10 s. The first guess, member 5's import, was wrong. A degraded peer now counts once it has waited 800 ms for entries with nothing to sync.
  With only that change, the seed reaches the same state and the leader steps down after 1.2 s.
- **Failed leaders could win again and again (bug 22).** They declined for 800 ms, exactly as long as degraded members. They now decline for 1.2 s.
  The reviewer of the first fix found this, with 3,000 seeded runs of the consensus core: five voters, two of them stuck, and random degraded and restarted subsets.

| Variant | Time to the first commit in those runs |
|---|---|
| Before | 1,982 had none in 20 s |
| First fix | 53 took 6 s or more, and the worst 13.9 s |
| Both fixes | All under 6 s |

The cost lies outside promise 5. If a degraded majority receives entries 1.5 s late, a run of 20 s now has one or two leader changes instead of none, and 3 to 10% fewer commits.
Three voters with a stuck follower and a stalling leader disk have one. An election that only a failed leader can win takes 400 ms longer.

## Power loss

At `9213f0e`, five members on five machines had 300,000 keys and 2,250 writes/s, and 30 more clients recorded every
acknowledged write. A power loss drops the unsynced writes in the page cache. The restart markers were deleted before each restart.

| Event | Restart after | Gap in acknowledged writes |
|---|---|---|
| Two followers, 1 s apart | 8 s | under 0.1 s |
| All five, three times | 4 s | 6.8, 6.6 and 7.0 s |
| The leader, and a follower 1 s later | 8 s | 0.23 s |

Each member had all 405,488 recorded writes with their revisions (338,622 after the first four events, 66,866 after the last), and the same `HashKV`.
The benchmark found no wrong answer and no lost lease. No operator command was needed.

- Opening a directory of 0.9 to 1.2 GB took 1.4 to 2.9 s of each full outage.
- The first event was meant for the leader, but the preload had caused a handoff for 2.9% loss. The last event replaces it.
- Watch delivery had a p99 of 28 s and a maximum of 38 s. A machine without power closes no connection, so an idle watch probably
  waited for its client's 30 s keepalive. That cause was not verified. No watch was resynchronized.

At `e892035`, after the changes to recycling and to the release of replaced checkpoints, the check was repeated once, with 8 MiB segments
and a compaction every 5 s. [power-loss.md](power-loss.md#at-e892035) has the figures. After 16 events, 13 of them on all five
members, each member had all 457,146 recorded writes and the same `HashKV`, without a quarantine or an operator command.

- The verifier rejected a fabricated key, a changed revision and a changed value checksum. A file without syncs lost data in all 70 losses of a member's power.
- Debug logs counted the checkpoints. The first frame of each segment file, read before each restart, showed which files had been reused.
- None of the first 13 events interrupted a truncation, and capping the disks did not change that. For the last three, a script sent SIGSTOP to each member
  whose replaced checkpoint was partly truncated. That succeeded in 11 of 15 attempts; the other four timed out.
- The loss of two followers gave a gap of 0.86 s, against under 0.1 s before. Each recording client has one call in flight and uses every endpoint,
  so all may have waited for those two. That cause was not verified.
- The leader handed off for send loss once in the preload (2.8%) and three times within 2 s of a full restart (10.8 to 17.5%). No loss was injected; the cause was not investigated.

## Bugs in the server

| # | Bug | Found by | Why earlier tests missed it | Fix and regression test |
|---|---|---|---|---|
| 1 | A member dropped the relayed frames of a leader that it did not know | 7 seeds at `ab0a6bd` | See [fault-testing.md](fault-testing.md), which found it independently | All 7 pass with that fix alone |
| 2 | **A healthy member discarded its data.** A checkpoint frees compacted values before the trim removes their versions. A response that was still being read found the version without its value, and reported corruption | Seed 206390 | The store's tests always trimmed before they freed | Such a read counts as compacted. `mvcc.TestValueFreedBeforeItsTrimIsNotCorruption` |
| 3 | **A wiped member told a live voter to exit.** It starts from a peer's latest configuration, and took an uncommitted removal in it as committed. No quorum remained | Seed 31707077 | It needs a wipe while a removal is on a minority | The initial configuration proves no removal. `raft.TestEmptyMemberReportsNoRemovalFromItsInitialConfiguration` |
| 4 | **A member served the directory of another, one-member cluster.** It could elect itself before the check with its peers began | `TestWrongDataDirectoryIsRejected`, once in 6 runs | The check nearly always won the race | A sole voter checks before it starts. That test now requires that the member never led |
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
| 17 | The log writer waited up to 10 s on a full disk whose space was in the pool of free files | Reading `0f0cca1`, then a failing test | The full-disk tests had a small pool, and only maintenance emptied it | The writer asks for the release. `storage.TestFullDiskOfTheWriterEmptiesThePool` |
| 18 | A load that filled half of the unsynced buffer within one sync moved the leadership 67 times in 15 s, because those handoffs ignore the hold-down. Writes committed, but the five members never all served | Seed 61023526 | It needs the smallest buffer with the slowest disks and the largest values, and no check counts leader changes. With those parameters, 150 seeds had 1,791 handoffs at `bcc75f9` and 1,826 at `d5d5461`, and all passed | Such a handoff needs a stalled disk that lacks a committed entry. `raft.TestBufferFilledWithinOneSyncCausesNoHandoff`, `health.TestBufferFilledByABurstCausesNoHandoff` |
| 19 | An [overload of the disks](overload.md#disks-as-the-bottleneck) was not shed, and every write timed out | A benchmark with random values on a disk that slowed down | Overload tests limited the CPU, and disk faults added latency but capped no bandwidth | The window of sent writes follows the committed rate. `replica.TestDiskOverloadIsShedBeforeWritesTimeOut`, `TestSlowSyncsAloneShedNothing` |
| 20 | A member [refused its backlog after a pause](overload.md#the-backlog-after-a-pause) although its peers were idle | The `freeze` row of the fault matrix | No test of a pause had enough calls to reach the limit | It redirects them. `api.TestMemberThatCannotServeRedirectsCallsBeyondTheLimit`, `replica.TestCallsAreDeflectedAfterALongPause` |
| 21 | A leader with stuck sequenced channels [stayed while recovered followers still had their verdicts](#two-members-with-stalled-channels) | Seed 1799390019959 at `ed5f3b9` | The tests of stuck leaders had healthy followers, and a verdict usually ends within the simulator's timeout of 10 s | `raft.TestDegradedFollowersDoNotKeepStuckLeader` |
| 22 | Two stuck members led in turn while the other three were degraded | Review of the fix of bug 21 | Bug 21 hid it, and the test of bug 13 had no degraded member | `raft.TestDegradedMembersCampaignBeforeFailedLeaders` |
| 23 | **A member with 200 ms of delay kept serving clients.** It [took its own handoff as evidence of saturation](fault-runs.md#delay-on-the-leader), and the suspension outlasted its leadership | The `delay` row of the fault matrix | Handoffs in the policy's tests take no time, and no test had two delayed members within 10 s | `health.TestOwnHandoffIsNoEvidenceOfSaturation`, `health.TestSaturationEndsWithTheLeadership` |
| 24 | A handoff for a disk counted as such evidence too, so a delayed successor stayed | Review of the fix of bug 23 | It needs three faults within 10 s | `health.TestHandoffForDiskIsNoEvidenceOfSaturation` |
| 25 | The cleaner [ignored a compaction during its cycle](log-as-store.md#the-cleaner-ignored-compactions) | Analysis after the fault matrix filled the disk | Tests compacted only between cycles | `storage.TestCompactionDuringCleaningIsReclaimed` |
| 26 | Loading values blocked cleaning, so frequent restarts grew the directory | Directory sizes in the power-loss run | No test restarted repeatedly before loading had ended | `storage.TestFrequentRestartsDoNotStarveCleaning`. Restarts within one cycle and its two checkpoints still prevent cleaning |

The defects that benchmarks and other gRPC stacks showed are in [watch-delivery.md](watch-delivery.md#seeks), [overload.md](overload.md#twice-the-capacity),
[log-as-store.md](log-as-store.md#deleting-files-stalled-syncs) and [grpc-server.md](grpc-server.md#other-grpc-stacks). A second reader
reviewed the watch index and the server's commits from `9213f0e` to `e892035`, and found only bug 17.

The seeds of bugs 12 to 16 pass on their own commits with the fix enabled only after the random faults, so that they reach
the same state; that of bug 15 needed no such switch. Bug 12 was first attributed to a load that exceeded the simulated disk. That guess was wrong:
the log had four times as many entries as the clients had writes.

The tests of bugs 1 to 17 fail without their fixes. Ten more failed seeds of `b37ba95` pass after the fixes and the corrections below,
and were not analysed one by one. Seeds reproduce only on the commit of their run: 1xxxxxxx is `b37ba95`, 2xxxxxxx is
`21426c6`, 3xxxxxxx is `8838df5`, 42xxxxxx is `734bfad`, 41xxxxxx is `9213f0e` and 6xxxxxxx is `d5d5461`.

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

The run at `9213f0e` needed two more corrections:

- Seed 41623360 reported that a redirected write was applied. The oracle identifies a write by its bytes and its proposer.
  A client's compaction at revision 8 was redirected, and 2.6 s later the same member, as leader, compacted lost history at that
  revision. The first correction excused such a compaction once history was lost, which was weaker. A client's compaction now has
  a guard instead, so its bytes differ and the oracle is unchanged. The seed passes, with both compactions. A second reader confirmed that.
- `compat.TestLockAndElectionOverJSON` compared a base64 prefix that included two bits of a random lease ID, and rejected a correct key
  in 1 of 22 runs and 1 of 100 repetitions. Its prefix now ends on a base64 group, and 100 repetitions passed. A second reader found it as strict.

Seed 61012190 exceeded the simulator's fault budget. The simulator assumed that a membership change cannot be appended after two
request timeouts, and wiped one of three voters then. The leader was paused. It appended the addition of a fourth voter 1.0 s after
the request, whose timeout was 0.3 s, and a queued message made the wiped voter look active. Two of four voters then had no
data, so no leader was elected again. A wipe just after the append has the same result, so no rule in the server prevents it;
[the page on consensus](../docs/internals/consensus.md#restarts) now names that limit. A pause now extends the open changes, and a second reader accepted that.
It does not cover a pause that began before the request.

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
  `wal.FuzzRecover`, and at `4f06306` `config.FuzzParseArguments` and `transport.FuzzFrames`. Each passed when repeated.
  At `9213f0e`, `transport.FuzzPacket` ended in that way in the second pass, after passing the first; it was not repeated.
  `test/long-check` now accepts that error if it is the only one, the full duration has passed and the corpus is unchanged.

## Review of earlier test changes

- **`TestWatchSurvivesStateTransfer` writes 20 MiB.** This is stricter: 1 MiB caused no transfer, and the test asserts that one occurs.
- **etcd's validator gets compactions throughout the faults.** With etcd's own compactor, 1 of 16 searches timed out after
  5 minutes and one took 163 s, because each compaction with an unknown outcome stays open. The compactor now repeats a
  request until it has an answer, and the attempts become one operation. All 17 runs passed, each history in under 10 s.
  The pause does not wait for progress; `test/chaos` and `TestPausedMembersServeNoStaleRead` cover that.
- **`TestSlowSyncsAloneShedNothing` got 5 s of fast syncs first.** That made it less strict than its uncommitted first version, to fit a cost of the fix of bug 19.
  `TestWindowOpensForLoadThatStartsDuringSlowSyncs` restores the workload with weaker limits. A second reader accepted that as a [trade-off](overload.md), not as an equivalent.
- The log writer's stop after a failed maintenance sync now has a test, `member.TestFailedMaintenanceSyncEndsAcknowledgements`.

## Review of the promises

Every test that the documents name exists, each row of the known failures has one, and each checker of `test/history`
rejects a bad history. Two gaps were closed:

- No test asserted the latency of promise 5. `sim.TestOneSlowMemberDelaysNoWrite` does, in simulated time.
- Nothing showed that every kind of fault meets a handoff, a catch-up and a compaction. `sim.TestEachFaultDuringEachActivity` runs each pair.

A later review found these gaps, and closed them:

- The history shows a gap in a watch only before a later response, so a watch of a prefix that stalled for good passed. Random faults now
  include 8 streams whose watches must report the final revision, and `TestManyWatchStreamsResumeAfterEachKill` has 64. clientv3 resumes
  a stream's watches one at a time, so that test passed with a planted defect that needs four lagging watches on one stream. Only the tests
  of `internal/kv/watch` aim at that state.
- Eight of the simulator's properties had never been shown to fail. `sim.TestChecksRejectFalsifiedRecords` does that.
- The repair after an outvoted hash was tested only up to the verdict. `member.TestMemberWithOutvotedHashIsRepairedFromPeers` covers the rest.
- No random run reported CPU congestion, which lengthens consensus timeouts. It is now one of the simulator's faults.

## Earlier parts of the check of release 0.5.0

[The long check](#the-long-check-of-release-050) ran later. These parts preceded it:

- `model/check full` passed its 121 cases at 5488eeb. Growth from four to five voters with two copies is only sampled, because its exhaustive search did not end in 20 minutes.
- 8,000 simulator seeds passed before the testers' fixes, and the default 250 at bd41254.
- A record of 116,203 calls at bd41254, to five members with TLS and two proxies under random faults, had no violation. Its checker is not in this repository.
  A model tester had changed it to renumber revisions across gaps, after which it still rejected its 15 planted errors.
- Nine minutes of `test/chaos` with race-instrumented servers, before the change ring, had no race and no violation.

## The write path under starvation, takeovers and entry forwarding

A model tested `253ede3a` on a busy machine, and found no lost, repeated or reordered write and no data race. The small loads do not reach the new paths,
so all builds but one had lowered thresholds: they forwarded every entry, and drained any starved member as if it had a fleet. The process tests are not in this repository.

| Run | Result |
|---|---|
| 3,000 simulator seeds from 11,300,000, unchanged code | Passed |
| 8 histories of five members with TLS, 100,393 operations. Pauses of 85%, caps, loss, isolation and kills hit one or two members. Three had the race detector, two had two members of 0.4.0, and three had simultaneous standbys | Passed. No entry was forwarded beside 0.4.0 |
| 8 runs of 120 stock clients with 35,828 puts, while the leader and a follower were paused for 85% of the time | No put was lost or applied twice. 46 timed out, all with the race detector |
| 80 quota scenarios and 500 seeds in the simulator, and `test/chaos` with five members and with the Go package, all with simultaneous standbys | Passed. The scenarios had 117 takeover attempts, and one leader change each |

It found [bug 1130](bugs/bug-1130-takeover-needs-a-third-pause.md), and reproduced [bug 1090](bugs/bug-1090-capped-successor.md).
The changed tests of proposals, saturation, the mover, GOAWAY and `Cluster.MoveLeader` are as strict as before, except that `test/failover` now repeats a failed transfer in its setup. The deleted test of bug 602 passes too.

The shorter retransmission timeout and the rules for CPU steal were only read, apart from those pauses. Not reached: a real fleet, a cgroup quota, and loss on client links.

## Resumed watches, huge pages, collections and the session cache

A model that had not written them tested [probes, held watches and huge pages](watch-resumption.md), the [processors of a collection](collection-stalls.md) and the cache of request IDs, at 83bf1d5e.

**One find, fixed in c8fe6064.** A held watch that followed a revocation and had no event stayed open until its stream next sent a response, and it got that response if it was progress.
Its permission is now checked before its release. An older watch can still get one progress response before its cancellation.

| Subject | What ran | Result |
|---|---|---|
| Probes | A real store with delayed probes, deletes, compactions, trimming, revision gaps, holds, cancellations and progress; 640,000 watches, a sixth with the race detector | No gap, duplicate or early progress |
| Their tests | Six planted defects in `probe.go` | The package's tests reject each |
| Held watches | Four clientv3 clients (a delayed follower, all members, a proxy, a replica), each with 150 permitted watches; 61 revocations, most during a resumption; the 48 after the fix with random kills, pauses and isolation, 21 of them with race-instrumented servers | No leaked event, lost watch, panic or deadlock |
| Session cache | Two minutes each of `test/chaos` with proxies and with the Go package, seed 1110: 114,524 operations and 12 evictions | No violation |
| Huge pages | A 400 MB heap, partly released; the same with `PR_SET_THP_DISABLE` | A collapse added at most 6.4% to the RSS; without huge pages the goroutine ends |
| Collections | One member for 20 s each with the defaults, `GOMAXPROCS=4` and `GOMEMLIMIT=12MiB` | 29 collections against the runtime's 27; the user's count stays; no hang |

The tests that these commits changed are as strict as before. `TestLargeDeleteReachesWatchesWithoutBeingQueued` failed once, and in 2 of 40 runs at abf05e5c:
it permitted 801 queued events of 2 KB, but only 1 MiB. Its second check now permits 2 MB.

Only read: the low-memory guard, which also needs an index far beyond its quota, and a probe during an import. Not reached: huge pages under a cgroup's limit or before Linux 6.1,
collections on all members at once, and a cluster with members of 0.4.0.

## The bounded feed, admission and the standby in another zone

A model that had not written them tested these from 83bf1d5e on. It found no loss and no wrong answer, and three regressions against abf05e5c:
bugs [1140](bugs/bug-1140-unread-responses-hold-the-gate.md) and [1141](bugs/bug-1141-replicas-isolated-from-their-group.md) are fixed, and [1142](bugs/bug-1142-full-sources.md) is open.

| Subject | What ran | Result |
|---|---|---|
| Records | `test/chaos` with replicas (seeds 1140 and, after the fixes, 1141), the Go package, both with two zones, and the package on etcd: 408,228 operations | No violation |
| Feed | In the consensus tests, a frozen, lagging or delayed source in five layouts of 16 to 32 replicas; cut links between replicas, also on real processes | Bugs 1141 and 1142 |
| Floods | 6,000 callers on 60 connections with renewals, scans, cancellations and malformed `steadykv-rejected` values, directly and through a proxy, with the race detector | No rejected put took effect, no acknowledged one was lost, no renewal failed, and every connection answered afterwards |
| Paused input | A member built to pause after every call: that flood, and 20,000 puts each with and without TLS | No connection stayed paused |
| Zones | The model of `hedging`: rolling kills and hangs, and two flapping members, in six layouts that include one zone, none and a mix | No failed call; every client returned and stopped dialing |
| Bug 930 | Each caller of `finishWait` was read, and the fix was reverted | None uses the call afterwards; the test fails without the fix |

Limits that these runs showed:

- A light load on a flooding connection is not protected: 41-49% of its puts were rejected, and 41% at abf05e5c.
- If two members in different zones are delayed together, a client with both has no comparison. With a zone for each member and one preferred, 13% of its writes took over 100 ms, against 5% without zones.

The tests that these commits changed are as strict as before. Only read: any client can multiply its own calls in `top` by 4,097 with `steadykv-rejected`, which affects no admission;
CPU steal raises the window's target by at most 200 ms. Not reached: memory under real steal, a starved fleet with the fix of bug 1141, and members of 0.4.0.

## Parallel backup, restore and catch-up

A model that had not written them tested these at d414b892, with the fixes of bugs 947, 949, 1015 and 1027 and the chart's guard against an empty cluster.
It found and fixed bugs [1120](bugs/bug-1120-retention-after-wrong-clock.md), [1121](bugs/bug-1121-pending-claim-with-data.md) and [1122](bugs/bug-1122-race-report-in-checkpoint.md).
The data had 23,000 keys of up to 160 KB, values of up to 600 KB, deletes and leases. Ranges, counts, events and leases were compared.

| Subject | What ran | Result |
|---|---|---|
| Restore | Both formats and a conversion, from and to 0.4.0; revision gaps, and revisions up to 7 × 10^13 | Equal. 0.4.0 rejects the compact format only at cluster version 4. |
| Backup | Beside writes and compactions, also with `-race`; 30 killed clients; damaged values | Equal, or `DataLoss` if no member has the value. No goroutine stayed. |
| Errors | Full disks, SIGKILL and SIGINT during a restore; a truncated and a damaged file | Each failed, and left no directory that serves. |
| Memory | 1.5 GB of compressible values of 1 MB | The peak RSS rose by 11 MB for the compact format. For etcd's it rose by 490 MB, by 460 MB with 0.8 GB of values, and by 570 MB at abf05e5c. |
| Catch-up | Kills, compactions, an erased disk and a damaged source; with `-race`, and from and to 0.4.0 | Equal |
| Bug 1027 | 16 writers on a follower that is paused for 72 MB of writes, with segments of 512 KiB and compactions | No write was lost or repeated. In 5 of 6 pauses it still imported, mostly after a failed read of the leader's disk, and its pending writes failed. |
| Random faults | 200 s of `test/chaos`, seed 1, 29,060 operations; the last of its five configurations was cut short | No violation |

The chart's changed tests are as strict as before, except that a scaled-down installation now starts only beside pending claims, as intended.
The fixes of bugs 949 and 1015 were only read, and their tests run. Not reached: millions of keys, and a slow disk during a backup.

### Reproductions that aborted in their set-up

Three of the testers' scripts for earlier bugs abort because they expect the earlier behavior. With only that step changed, each promise held in one run.

| Bug | Cause of the abort | Changed step | Result |
|---|---|---|---|
| 309 | It adds a voter while one of three is unreachable, which is refused: 2 of 4 voters would be active. | Add learners, and promote them | A leader is elected through the outdated member. |
| 405 | It restores into `/var/lib/steadykv`, but the static pod uses `/var/lib/etcd`. The member refuses to start beside data in `--previous-data-dir`. | Restore into `/var/lib/etcd` | kube-apiserver serves through the running proxy. |
| 412 | It restarts the proxy until that avoids the member on its machine, which the fix always prefers. | Keep the first proxy | Under 30% loss no call failed, the slowest took 0.38 s, the watch lagged by 0.6 s, and the scheduler kept its lock. |

The four other scripts of these bugs hold with their steps unchanged. Such scripts need a `--host-record-dir` of their own, or a second run finds the records of the first and forms no cluster.

## The late fixes

A model that had not written them reviewed these at 17dc42ff and bfa309a7. It found no loss, wrong answer, crash or hang. [Bug 1160](bugs/bug-1160-long-pause-of-all-replicas.md) is open.

| Subject | What ran | Result |
|---|---|---|
| Isolated replicas (ad1fc411) | Simulation: 40 replicas with 60% steal in pauses of up to 1.5 s, with the flag and with sources that ignore it; eight seeds | A voter sent 5.8-6.6 copies against 5.6-6.4, and the voters' p99 was 30-52 ms against 28-44 ms. Bug 931 did not return |
| Held watches (c8fe6064) | clientv3 created 6,015 watches on a lagging follower across six revocations, 720 of them after one, with progress requests and the race detector | None of the 720 got an event or progress; every channel closed |
| Values from peers (f62810f7) | Three times 150 reads and a compaction during a hang of the disk, then a defragmentation or SIGTERM, with the race detector | Correct values, no report of corruption, an exit after 6 s |
| Loss under large writes (a6f1cdc8) | Links of 16 MiB/s, a loop of 1 MiB puts, and then 30% loss on the leader; one run each | No failed put. Two-way loss: a new leader within 3.7 s. Outbound loss: none in 20 s, at an unchanged rate (bug 602) |

`TestLargeDeleteReachesWatchesWithoutBeingQueued` was wrong before 316981bc: a stream may exceed its share by one step. It now also requires that the queues return to `MaxTotalBytes` while no client reads.
The changed test of a6f1cdc8 is weaker, because that commit withdrew the handoff for outbound loss. The old case remains as an expected failure, and is a listed regression against 0.4.0.

Only read: 7a9ee611, 29f500e5, 96ef3fe3, befdb388, abe106d6, 3db86692 and 8a3f4a3e. Release 0.4.0 has no feed requests, which alone carry the new flag.
After 8a3f4a3e, a rate limit on UDP that begins while copies are suspended may go unmasked for up to 10 s. Not reached: a starved fleet of real replicas, and the scrubber's queue during an import.

## The long check of release 0.5.0

**It has not passed.** A model ran it twice at a reduced size, on a machine whose load average was 100-270, and stopped each run before the suites with race-instrumented servers had ended.
The second was `RACE_ROUNDS=1 CLUSTER_PAIRS=2 SEED_COUNT=40000 MINUTES=10 FUZZ_SECONDS=25 SEED=1799566956000 test/long-check` at `a850d27c`. The only later change of the product is the fix of bug 1181.

| Part | First run, at `7a9ee611` | Second run |
|---|---|---|
| Simulator, 40,000 seeds each | 5 failures of liveness: bugs 1016, 1170 and 1171 | 3 failures of liveness: bugs 1016 and 1180 |
| Record check under random faults, with 3 and 5 members, proxies, the Go package and replicas | No violation | No violation in 961,575 operations |
| Fuzz functions | The 76 that ran passed | All 87 passed |
| Suites with race-instrumented servers | Only a part of `faults` ran | `compat` and `robustness` passed. 59 tests of `auth` passed, and `backup` did not start. In `faults`, 88 passed and five failed. |

No safety check of the simulator failed. The five failures in `faults` were:

- A data race, which is [bug 1181](bugs/bug-1181-quota-reads-released-entry.md).
- `TestWatchSurvivesStateTransfer`, whose follower got entries from the disk instead of importing. The fix of bug 1027 permits that, and it occurred in 8 of 24 runs without instrumentation. The test now isolates it until two consecutive isolations end with an import, as a model reviewer asked.
- `TestTxnThatGrowsInTheLogIsReplicated` and `TestLargestValueIsReplicatedStoredTransferredAndRestored` timed out in both runs, and `TestFloodOfLargePutsDoesNotHoldUpOtherWrites` had a rejected put.
  They pass without instrumentation. The slow servers are the probable cause, which was not verified.

`model/check full` passed its 126 cases at `e41ef733`. The model imports no other package, and has not changed since.

## Release 0.6.0

Models ran these checks.

| Check | Commit | Result |
|---|---|---|
| `model/check full` | `eb26eca8`; `model/` has not changed since | All 145 cases passed. |
| A rolling upgrade from 0.5.0 at about 250 writes/s, a return while the version is held, and the data and backups of all four releases | `73b15890` | Passed, with no failed write. |
| The testers' 115 scripts for the bugs from 1200 on | `ff8793e3` | 109 hold. Two show bug 1308, one lacks `--s3-virtual-host`, two export a running member, and one needs a download. |
| Record check, ten runs with 285,924 calls | `ff8793e3` | Seven passed. None had a lost write, stale read or wrong event. |

The three failures of the record check were:

- [Bug 2751](bugs/bug-2751-unequal-shares-of-write-floods.md).
- A member took 9.3 s to stop. That is within the documented wait of 15 s for a fleet's clients, but beyond the 8 s of 0.5.0.
- A canceled JSON put at a proxy followed its client's next put. Go's HTTP/2 client sends that put before the cancellation in 57% of such pairs, which the guarantee does not cover.
  With the cancellation first, none of 1,639 pairs was inverted. The original record lacks the order of its frames, so that cause is not proven.
