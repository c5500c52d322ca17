# Bug 2660: after a failed Lock, `WithRequireLeader` did not fail the next one during an outage (fixed)

- **Found by** a model tester of the fix of bug 2580, which caused it.
- **Symptom.** A waiting `Lock` of the Go package failed when two of three members were killed. A repeated `Lock` or `Mutex.TryLock` with the same name and lease then blocked until its deadline. clientv3 fails with "no leader".
- **Cause.** Those calls wait for the pending deletion of their key, which retries for up to 24 h. That wait ignored `WithRequireLeader`.
- **Fix.** The wait stays. A waiter that requires a leader sends an empty Txn every 500 ms, and fails if that returns "no leader". The deletion's own errors would not do, because the failed call may not have required a leader.
- **Cost.** Those empty Txns, only while a deletion of the same key is pending.
- **Test.** `failover_test.TestMutexBehindAPendingDeletionFailsWithoutARequiredLeader`.
