# Bug 207: small Txns exceed the memory limit

**Found by** the model tester `stress`.

**Symptom.** Concurrent reads of the newest key of a range, or one Txn whose ranges cover its own puts, ended the member.

**Cause.** The estimate took the range's first key for the one that the sort would select, and counted only keys that existed before the Txn.

**Fix.** A query for one extreme key reserves the largest key of its range. Each range of a write also counts the keys that any of its branches
puts there (`mvcc/size_puts.go`), so the documented limit of a writing Txn refuses the second case.

**Cost.** A query for an extreme key scans its range once more. The estimate still precedes the work, so other clients' writes in between are not counted.

**Test.** `TestMeasuredMemoryCoversTheResponse`. Both reproductions hold.
