# Bug 644: a writing Txn that counted deleted keys stalled its member

- **Found by** a model tester, beside bugs 305 and 625. 04687cf has it too.
- **Symptom.** A put and 127 counts of a million since-deleted keys, at the revision before their deletion, stopped the member's writes for 7 s.
- **Cause.** Such a range was charged for the keys that exist now.
- **Fix.** It is charged for each key in the index (`mvcc/size.go`), so that Txn is refused.
- **Test.** `TestApplierCostOfEarlierCountCoversDeletedKeys`.
- **Cost.** The measurement of a range with a revision in a writing Txn scans its keys.
