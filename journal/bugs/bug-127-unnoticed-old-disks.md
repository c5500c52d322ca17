# Bug 127: old disks go unnoticed

The counterexamples of `model/` showed it. One variant is fixed: two old copies and two lagging members outvoted a running fifth
that had recorded later commits. Poll answers now carry the commit index, and an election that needs unverified disks
waits up to 50 ms for them (`raft.TestTwoCopiesDoNotOutvoteRunningMember`). The cost is that delay of such an election if a voter is down.

The others stay open. In each, the running members have the same disks, markers and messages as in a history without loss, in which they must recover unaided.

| History with loss | Identical history without loss |
|---|---|
| A, B and E commit a write. A and B return from earlier copies beside C and D, and E is down. | The power failed at the time of the copies, and four of five return. |
| All members return from one cold copy after a reboot. | They were stopped at the time of the copy, and rebooted. |
| A and C commit a write. A resumes from a snapshot of its running VM beside B, and C is down. | A was paused at the time of the snapshot. |
| Of two voters, A's replaced machine returns beside an empty B. | A was never replaced, and B was wiped. |

No local record helps, because a copy of the whole machine includes it, and the clock shows the same gap in both histories. Every peer that knows more is down.
Only a hypervisor's generation ID could reveal the third. It was not tried: it needs VMs, and the member can vote before the notification arrives.

`raft.TestTwoCopiesLoseNoWriteOfAbsentMember` shows the first as an expected failure.
