# Bug 1660: a range compare with a large operand was undercharged (fixed)

- **Found by** a model tester that read the fix of [bug 1262](bug-1262-unbounded-failing-compares.md). No release has it.
- **Symptom.** A compare of 100 values of 64 KiB with an equal operand was charged 900 units for 7,300 units of work. With values of 1 MiB, the budget admitted over 100 times its bound.
- **Cause.** The operand's length was subtracted from each value, although the command holds the operand once.
- **Fix.** Only a compare of one key subtracts it. That subtraction had also kept an export equal to the members: it takes a lost value for equal to the operand, which cost 0.
  An export now charges the operand's length, at the same step of the evaluation at which a member reads the value.
- **Rejected.** Charging the operand's length for each key: that exceeds the estimate for small values, and for those that digests decide.
- **Cost.** None for a Txn whose keys do not change after its estimate, which counts the same bytes.
- **Test.** `TestRangeCompareIsChargedForEachValueDespiteLargeOperand`.

## Audit of the charges

The tester also suspected that a compare that `loggedValues` decides is not charged. Only cluster version 1 decides from those, and it has no budget
(`TestNoClusterVersionChargesComparesOfLoggedValues`). No charge was found to differ between members:

| Difference | Why the charge is equal |
|---|---|
| Resident, evicted or lost values | Digests decide first on every member. Any other value is read, or the entry waits. |
| `ErrValueNeeded` | It precedes the entry, and so its budget. |
| Replay after a restart | The record of compare results has the charge of the values, and the keys are counted again. |
| Export | See above. It differs only with a collision of CRC32C, and reports the assumption. |
| Import, backfill, trimming, tombstones | Only live keys of the current revision are counted, also for a range of history and in `chargeFilteredKeys`. |
| Batch size | Values are charged in key order, up to the first that fails. |
| Building the response | It has its own meter, which fails only the response. |

`TestChargedWorkIsEqualAfterImportRestartAndLossOfValues` compares such stores at the end of the budget.
