# Bug 1261: after a power loss, nothing was served until a lagging voter had caught up (fixed)

**Found by** a model tester, with real processes. With five voters it was a regression of 0.5.0. With three, one reboot beside a catch-up sufficed, also in 0.4.0.

**Symptom.** One voter had missed 200 MB behind 40 Mbit/s. A leader was elected at once, and served nothing for 45 s.

**Cause.** The entry that promotes the rebooted voters committed only once every voter had synced it, and the lagging voter gets it last.

**Why a majority is not enough.** Let A be a copy, and X a verified voter that lags. If the leader commits with A alone, then X and the original of A are a verified majority without that entry.
X need not have the entry to prevent that. It only must not help to elect a log that lacks it.

## Fix

`internal/consensus/raft/fence.go`. If an entry has been on a majority for half an election timeout without a commit, the leader's heartbeats request a *fence* at it.
A fenced disk counts as unverified in the election of any shorter log. The entry commits once a majority has it, and a quorum has it or has confirmed the fence.
A later quorum then has either a verified majority, of which an intact disk vouches for the entry, or so many disks that an intact one has it.

The fence is only in memory. A verified disk first syncs the status "unverified", which holds for every log, and syncs "verified" again once it has the entry.
So no format changes, and no cluster version is needed. A member of 0.5.0 confirms no fence, and is waited for as before.

| Rejected | Why |
|---|---|
| Commit on the majority after an election by all voters | The model's `voteVerifies` and `fencedVoteIsVerified` lose a write. It also misses the reboot of a follower, which causes no election. |
| The lagging voter becomes stale | A second power loss during the catch-up would need the operator. |
| It becomes unverified for every candidate | With three voters, a failure of the leader during the catch-up would need the operator. |
| A stored fence that refuses votes | It needs a format, and would block the election after all disks with the entry have returned to copies. |

## Cost

- Two more syncs on a verified voter that lags. If its process restarts before it has the entry, it is unverified until its promotion.
  Like an unverified disk, it holds and confirms no token of a clean stop. At first it did, which 4 of 3,000 seeds of `raft.TestRandomFaults` rejected.
- An unverified voter confirms a fence without a write, so its hung disk no longer blocks a leader that is in office. A verified one with a hung disk still does, and status names it.

## Checks

The first write came after 1.1 s with five reboots, and after 0.7 s with two of five and with one of three. With the catch-up already filling a link of 1 or 8 Mbit/s (`tbf`, queues of 0.1 and 1 s), it took 0.5 to 3.5 s in eight runs.

`model/` has the rule, and a counterexample for each of its four parts. Exhaustive searches passed for three voters with two faults or two elections, and for five with one fault.
Five voters with two copies, and a change of voters with three entries, did not finish in 15 minutes, so random walks cover them. 6,000 seeds of the simulator passed.

The process test first capped the lagging voter to 100 KB/s with the injected fault, and failed with three voters: its sessions kept breaking, so it could not even vote. That fault charges each TCP read at once,
and drops datagrams until it is paid for. Bug 1411, in which peers flood an importer on a link below 2 Mbit/s, is another possible cause; they were not told apart.
A real link of 1 Mbit/s passed, as above. The test uses 500 KB/s.

**Tests.** `internal/consensus/raft/fence_test.go`, `sim.TestRebootsBesideSlowVoterNeedNoOperator` and `faults.TestRebootsBesideLaggingVoterNeedNoCatchUp`.
Three tests in `raft` expected a stall that fences now end. They keep their checks, with followers that ignore fences as those of 0.5.0 do.
