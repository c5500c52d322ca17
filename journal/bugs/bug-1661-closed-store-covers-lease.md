# Bug 1661: a closed store permitted access to every lease (fixed)

- **Found by** a model tester that read the fix of [bug 1263](bug-1263-lease-permission-scan.md). Release 0.5.0 also answers so for a closed store.
- **Symptom.** In a unit test, a check of a lease's keys that `Store.Close` interrupted or preceded reported them as covered. A stopping member could thus send a renewal for a user without permission.
- **Cause.** `findUncoveredKey` returned the same for an interruption as for success. Only `Close` interrupts it, and that drops the cache, so the cached result had no effect and no applier diverged.
- **Fix.** The check is false unless it ends on an open store. The API confirms each denial with a linearizable read, so the caller gets the error of a stopped member.
- **Unchanged.** A member that lags or imports checks a renewal against the keys that it has.
- **Cost.** None.
- **Test.** `TestClosedStoreCoversNoLease`.
