# Bug 1564: the package's waiting Lock fails when its watch moves after its JWT has expired (fixed)

**Found by** a model tester, on real processes. It was a regression of the fix for 1480.

**Symptom.** After a pause of their member, 10 of 10 waiting calls failed with "invalid auth token; log in and resume the stream".

**Cause.** That error is meant for clientv3's watcher, which resumes. The wait of `Lock` and `Campaign` uses a raw stream, and took it as final.

**Fix.** `waitForPredecessors` starts over after it. Its Txn makes clientv3 log in. With a static JWT, the Txn fails with the error after which the call uses its lock token.

**Rejected.** Repeating only the watch: with a static JWT it would never succeed.

**Cost.** None.

**Test.** `auth_test.TestWaitingLockInThePackageResumesAfterItsJWTHasExpired` fails without the fix.
