# Bug 715: the proxy granted a lock after its lease had expired

- **Found by** a model tester, in three of three runs. It came with an attempt at [bug 610](bug-610-lock-beyond-token-ttl.md), commit 44453b2, and was in no release.
- **Symptom.** After a pause of the proxy, a `Lock` with an expired JWT succeeded although another client held the lock.
- **Cause.** When the confirming read was refused, the call trusted its watch, whose events can be arbitrarily old.
- **Fix.** That commit was undone. Such a call fails again, as `TestWaitingLockOnProxyOutlastsItsJWT` shows.
- **Test.** `TestPausedProxyGrantsNoLockAfterItsLeaseHasEnded` fails at that commit.
- **Cost.** Bug 610 is open again on a proxy.
