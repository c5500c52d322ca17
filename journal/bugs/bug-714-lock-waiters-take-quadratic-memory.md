# Bug 714: waiters of one lock took quadratic memory in the proxy

- **Found by** a model tester. It came with an attempt at [bug 610](bug-610-lock-beyond-token-ttl.md), commit 44453b2, and was in no release.
- **Symptom.** Near their JWTs' expiry, 6,000 waiters took 1.8 to 2.0 GiB instead of 0.3 GiB. In one of three runs, 1,488 calls failed.
- **Cause.** Each waiter read and kept all its predecessors.
- **Fix.** That commit was undone.
- **Test.** `TestLockWaitersWithShortLivedJWTsTakeLinearMemory`: 3,000 waiters take about 160 MiB, and 750 MiB at that commit.
- **Cost.** Bug 610 is open again on a proxy.
