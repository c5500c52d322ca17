# Bug 1400: a member rejects a writing Txn from stale state

**Found by** the model tester `record`.

**Symptom.** A client deleted a large prefix on one member, and then sent a Txn that compared it to another. That answered `InvalidArgument`, which no client retries, although the Txn read no key.

**Cause.** The estimate measured the local store, which lacked the acknowledged delete. The size of the response of a write was rejected in the same way.

**Fix.** Before it rejects a write for either cost, the member waits for a linearizable state, and measures again if the revision has changed. The limits and `NOSPACE` already did so.

**Cost.** Each such rejection takes a quorum round, and up to two scans.

**Test.** `TestLaggingMemberRejectsNoTxnForTheCostOfDeletedKeys` failed 3 of 3 runs without the fix, and passed 10 of 10 with it.
