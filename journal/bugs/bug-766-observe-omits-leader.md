# Bug 766: Observe omitted a leader

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** After one Txn had written the keys of the leader and of the next contender, an observer kept the first after it had resigned.

**Cause.** Observe removed repeats by the mod revision alone.

**Fix.** It compares the key too.

**Test.** `compat.TestObserveReportsLeadersWithEqualModRevisions`.

**Cost.** None.
