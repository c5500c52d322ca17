# Bug 1222: a move closed the package's watches without an error (fixed)

- **Found by** a model tester, with etcd and JWTs, after an unrelated user was added.
- **Cause.** If the next member rejected a moved watch, the relay canceled it, unless the reason was `invalid auth token`. etcd has two more reasons that a new login cures, and clientv3 hides the reason of every cancellation.
- **Fix.** After any such rejection, the relay ends clientv3's stream as unavailable. clientv3 logs in, resumes its watches itself, and reports a rejection that remains. A longer list of reasons would still have hidden `permission denied`.
- **Tests.** `failover.TestRejectionOfAMovedWatchReachesTheClient` and `watchrelay.TestClientV3RepeatsARejectedResumptionItself`.
