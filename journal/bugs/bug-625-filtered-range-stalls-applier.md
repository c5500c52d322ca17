# Bug 625: a Txn with filtered ranges stalled its member

- **Found by** a model tester of the core, from a suspicion. 04687cf has it too.
- **Symptom.** A put and 127 ranges with `limit` 1 and a filter that only the first of a million keys matches stopped the member's writes for over 7 s.
- **Cause.** The measurement stopped at `limit` matches, but the read searches for one more.
- **Fix.** With filters, the measurement continues to that match too (`mvcc/size.go`), so such a Txn is refused.
- **Test.** `TestApplierCostOfFilteredRangeCoversTheSearchForOneMoreMatch`.
- **Cost.** A filtered read with a limit scans that part twice.
