# Bug 666: a leader with a nearly full disk paused commits

**Found by** a model tester on separate processes. It came with the fix of [bug 302](bug-302-disks-fill.md), and was in no release.

**Symptom.** Another program left little space on the leader's disk only, under 3 MB/s of puts and a compaction every 2 s, on a heavily loaded machine.
All commits paused, and the leader stayed healthy. With 1,000,000 keys, the slowest put took 5.1 s and five puts timed out.
Release 04687cf took at most 0.24 s with the same fault.

Since the fix of [bug 664](bug-664-hung-leader-without-allowance.md), no call failed in the tester's three runs. The longest pauses were 1.05 s
before a handoff with 1,000,000 keys, and 0.78 s without a handoff with 400,000.

**Cause.** `raft.Core.Propose` returns `ErrBusy` while the append allowance is exhausted, until maintenance has finished a checkpoint and a cleaning.
That prevents the `ENOSPC` that used to cause a handoff, and health does not see it. The leader handed off only after five election timeouts without allowance.

**Fix.** The leader hands off after half an election timeout, 100 ms, if a majority of successors reports a window that no allowance restricts.
It prefers those successors: a model tester showed that with two nearly full disks of five it chose the other one, and paused for 1.15 s.

**Cost.** A follower's window shows only an allowance below 16 MiB. If all disks are large and nearly full, the handoff therefore gains nothing, and each new leader
would repeat it. So a leader that took over for lack of room waits the full second during its first 10 minutes.

**Tests.** `raft.TestCommitsContinueWhileOnlyTheLeaderLacksBudget`, `TestHandoffForLackOfRoomSkipsANearlyFullFollower` and `TestRepeatedBudgetPausesCauseOneHandoff`.

**Replaced test.** `TestLeaderKeepsItsTermWhileItsBudgetIsRenewed` required the bug: ten pauses of 500 ms without a handoff, beside unrestricted followers.
Its followers now have nearly full disks too.
