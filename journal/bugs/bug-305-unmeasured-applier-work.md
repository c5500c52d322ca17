# Bug 305: small Txns stop writes on all members

**Found by** the model tester `stress`.

**Symptom.** One Txn, or a burst of puts with `ignore_value`, blocked every applier for 11-31 s.

**Cause.** The count of a single key was the difference of two ranks with an empty end, so it was negative and canceled the Txn's other costs.
A put with `ignore_value` copies the value, which nothing counted.

**Fix.** A single key counts 0 or 1. Such a put, alone or in a Txn, reserves the applier's time for its value.

**Cost.** These puts take the read lock once before their proposal, and are paced. Their growth reaches the quota at its next periodic check.

**Test.** `TestApplierCostCountsKeptValuesAndIsNeverNegative`. Both reproductions hold.
