# Bug 127: old disks go unnoticed

The counterexamples of `model/` showed it. In each row, the running members have the same disks, markers and messages in both histories.
No local record helps, because a copy of the whole machine includes it, and the clock shows the same gap.

| History with loss | Identical history without loss | Outcome |
|---|---|---|
| A, B and E commit a write. A and B return from earlier copies beside C and D, and E is down. | The power failed at the time of the copies, and four of five return. | Both wait for E or the operator, [by default](../disk-copies.md). |
| Of two voters, A's replaced machine returns beside an empty B. | A was never replaced, and B was wiped. | Both wait for the operator. |
| Every disk that has a write returns from an earlier copy, after a reboot. | The power failed at the time of the copies. | No server can keep the write. The election [skips revisions](../revision-gaps.md), so clients notice. |
| A and C commit a write. A resumes from a snapshot of its running VM beside B, and C is down. | A was paused at the time of the snapshot. | No server can tell. |

In the last row, no other member can tell either. Let C have led while B was cut off, and let the hypervisor stop A's clocks. A and B then have the inputs of a plain partition, followed by C's crash.
A rule elects a leader in both histories or in neither, and a majority must survive that crash. Treating a disk as unverified after a long pause fails in the same way, and misses a snapshot that restores the clocks.

**Review.** A model reviewer found this proof sound for the inputs that members have. It omits the highest term or revision that clients have seen.

**Left to try.** Only a new input helps: that evidence from clients, or a hypervisor's generation ID. The latter needs VMs to test, and the member can vote before the notification arrives. Neither has been built.

Even below the default, two copies do not outvote a running member that has recorded later commits. Poll answers carry the commit index, and an election that needs
unverified disks waits up to 50 ms for them.

**Tests.** `faults.TestCopiesOfSeveralDisksLoseNoWrite`, `raft.TestTwoCopiesLoseNoWriteOfAbsentMember`, `raft.TestReplacedMachineOfTwoVotersElectsNoLeaderBesideEmptyDisk`,
`raft.TestTwoCopiesDoNotOutvoteRunningMember`, `sim.TestTwoRolledBackDisksLoseNoWrite`.
