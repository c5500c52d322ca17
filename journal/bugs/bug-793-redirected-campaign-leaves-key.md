# Bug 793: a Campaign left its key after an error that promises no effect (fixed)

**Found by** a model tester's record check at 64c1e05, once in 583,218 calls. It was not repeated.

**Symptom.** A `Campaign` through the proxy failed after 7 s with `there is no connection available`, and its key stayed until its lease ended. The run had faults, shed calls and 5 s tokens.

**Cause.** Probably that the lock service passes on that error from a step after the key's creation, even if it cannot delete the key. That run's cause is not confirmed.

**Fix.** Once a call has granted a lease or written its key, a redirect, `no leader` or `too many requests` becomes `request timed out`.
The error stays if the call created the key and saw its deletion, so clientv3 still repeats such a call on its next endpoint.

**Test.** `lockservice.TestRedirectedLockLeavesNoKey` shows that mechanism, and failed before the fix.
