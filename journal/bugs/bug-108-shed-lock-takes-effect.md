# Bug 108: a Lock that failed with `too many requests` took effect

- **Found by** the model tester `record`.
- **Symptom.** A shed `Campaign` became the leader, and blocked the others until its lease ended.
- **Cause.** A call consists of several requests. One after the put was shed, and so was the only attempt to delete the key.
- **Fix.** After its first effect, a call repeats shed requests with backoff until its deadline. The deletion is repeated too, and continues in the background after 3 s, for at most 4,096 keys and 24 hours.
- **Tests.** `lockservice.TestCallThatFailsWithTooManyRequestsHasNoEffect` and `TestKeyOfFailedCallIsDeletedAfterTheFault`.
- **Cost.** An overload does not shed the calls that already wait.
