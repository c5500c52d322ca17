# Bug 316: an outage looked healthy

- **Found by** a model tester. With three of five file systems frozen, `/health` passed on all members.
- **Cause.** Reads need no disk, and verdicts ignore a shared fault.
- **Fix.** Each member counts the voters that can store a write. Without a majority, `/health` fails, status has an error and a critical alert fires. New alerts cover a dead majority and repeated restarts after disk errors; only their syntax was checked.
- **Cost.** `/health` fails on all members during such an outage, although they still serve reads.
- **Test.** `TestBlockedDisksOfAMajorityAreReported`.
- **Second fix.** A member whose own sync has been pending for 5 s fails the check `disk` of `/readyz`, as a full one does, and status shows `disk_hung` for each such member.
  The verdicts that cause handoffs and drains stay relative, because no move helps against a shared fault. `TestHungDiskFailsReadyzBesideOtherHungDisks` covers both.
- **Its cost.** If all disks hang, no member is ready, although each serves reads. A balancer then needs its fallback.
- **Limit.** A hung disk shows 5 s after a write.
