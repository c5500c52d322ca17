# Bug 316: an outage looked healthy

- **Found by** a model tester. With three of five file systems frozen, `/health` passed on all members.
- **Cause.** Reads need no disk, and verdicts ignore a shared fault.
- **Fix.** Each member counts the voters that can store a write. Without a majority, `/health` fails, status has an error and a critical alert fires. New alerts cover a dead majority and repeated restarts after disk errors; only their syntax was checked.
- **Cost.** `/health` fails on all members during such an outage, although they still serve reads.
- **Test.** `TestBlockedDisksOfAMajorityAreReported`.
- **Limits.** A hung disk shows 5 s after a write. It still passes `/readyz`, because the member serves reads, and its verdict can stay `healthy`.
