# Bug 666: a leader with a nearly full disk pauses commits (open)

**Found by** a model tester on separate processes. It came with the fix of [bug 302](bug-302-disks-fill.md), and was in no release.

**Symptom.** Another program left little space on the leader's disk only, under 3 MB/s of puts and a compaction every 2 s, on a heavily loaded machine.
All commits paused, and the leader stayed healthy. With 1,000,000 keys, the slowest put took 5.1 s and five puts timed out.
Release 04687cf took at most 0.24 s with the same fault.

Since the fix of [bug 664](bug-664-hung-leader-without-allowance.md), no call failed in the tester's three runs. The longest pauses were 1.05 s
before a handoff with 1,000,000 keys, and 0.78 s without a handoff with 400,000.

**Cause.** `raft.Core.Propose` returns `ErrBusy` while the append allowance is exhausted, until maintenance has finished a checkpoint and a cleaning.
That prevents the `ENOSPC` that used to cause a handoff, and health does not see it. The leader hands off only after five election timeouts without allowance.

**Fix.** None was built. The tester proposed to report an allowance that is exhausted for about 100 ms as a disk condition, so that the leader hands off sooner.

**Test.** `raft.TestCommitsContinueWhileOnlyTheLeaderLacksAllowance` is an expected failure: commits pause for 1.011 s of simulated time, and it allows 0.5 s.
It covers the pause before a handoff. Repeated shorter pauses without a handoff have no test.
