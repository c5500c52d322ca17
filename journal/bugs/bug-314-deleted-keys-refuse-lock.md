# Bug 314: a free lock was refused after 524,000 earlier holders

- **Found by** the model tester `stress`.
- **Symptom.** `etcdctl lock` failed as too expensive, although its prefix had no live key.
- **Cause.** The applier visited every deleted key of a range until it was compacted, and the cost of a write counted those visits.
- **Fix.** The compares and current ranges of a write skip the subtrees that have no live key, and so does their measurement.
- **Test.** `mvcc.TestDeletedKeysCostAWriteNothing`.
- **Cost.** None known; results do not change. A range at an older revision still counts deleted keys.
