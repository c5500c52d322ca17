# Bug 607: a large put is refused as "too many operations"

**Found by** a model tester of the core.

**Symptom.** On a member with 256 MiB, a put of 17 MiB within `--max-request-bytes` failed with the error of `--max-txn-ops`.

**Cause.** Admission had one error for every request whose decoded form exceeds the member's budget.

**Fix.** If the bytes alone exceed it, the error is `request is too large`. It costs nothing.

**Test.** `TestPutBeyondTheMemoryBudgetIsTooLarge`.
