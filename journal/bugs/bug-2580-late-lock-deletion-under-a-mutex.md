# Bug 2580: a failed Lock deletes the key with which `concurrency.Mutex` holds the lock (fixed in the Go package, open in servers)

**Found by** a model tester, by reading. A model developer showed it on real processes.

**Symptom.** A waiting `Lock` is canceled while its member or proxy is paused. The holder unlocks, and the program takes the lock with clientv3's `concurrency.Mutex`, under the same name and lease.
The server resumes and deletes the key, so a second client gets the lock too. In the Go package, the deletion continues in the background after 3 s, with the same result.
By the code, 0.5.0 has it too, and so has `Campaign` followed by `concurrency.Election`. Those were not run.

**Cause.** The fix of [bug 107](bug-107-late-lock-deletion.md) needs each call that adopts a key to write it again. The Lock and Election services do, so a later call of those is safe (`TestReturnedKeyOutlastsEveryOtherCall`).
The package `concurrency` only reads an existing key, which leaves the claim of the failed call valid.

**Fix, for the Go package** (`lockservice/pending_deletions.go`). A Txn that tests for the absence of a key waits for that client's pending deletions of it. The client's fence orders a deletion that has timed out.
It does not cover a Mutex in another client, or one that starts before the `Lock` has failed.

**Cost.** After an outage, such a Txn or a repeated `Lock` can wait for the deletion's backoff of up to 1 s, and then queues anew instead of keeping its position.

**Attempt, for servers.** The deletion was a nested Txn that removed the key only while an older contender existed. Both cases of the test then passed.
But the canceled call's key stayed as the holder, with nobody to unlock it, for as long as its session lived. That needs only a timeout during a pause or an outage, and no Mutex.
It is the symptom of [bug 108](bug-108-shed-lock-takes-effect.md), whose `TestKeyOfFailedCallIsDeletedAfterTheFault` failed. By the code it also misses `concurrency.Election`, which does not read its key after a wait. So it was undone.

The store is the same whether or not a Mutex has adopted the key. Any condition on the deletion therefore either deletes a held key or keeps an abandoned one.

**Left to try.** Make the adoption visible. A member could add a put to the failure branch of that package's Txn, which would give a stock request a revision and an event that etcd does not.
Or the applier could record the failed compare in the replicated state, which needs a new format. Neither was built.

**Workaround.** Use either the services or the package `concurrency` for one name and lease, or take a new lease after a failed call.

**Tests.** `failover_test.TestLateDeletionInThePackageKeepsTheKeyOfAMutex` fails without the fix. `lockservice.TestOnlyTheCreationOfAKeyWaitsForAllOfItsDeletions` covers the wait.
`failover_test.TestLateDeletionOfAServerKeepsTheKeyOfAMutex` is expected to fail.
