# Bug 1262: one Txn beside a delete stops the cluster, also after a restart

**Found by** the model tester `limits`.

**Symptom.** A Txn had 30,000 range compares that each failed at the first of 300,000 keys. Another client deleted that key while the Txn was in flight.
The entry then needed 9 billion key visits on every member, and again at each restart.

**Cause.** Cost was estimated before the log. The applier's only bound counted compares that hold, and only within one Txn.

**Fix.** From cluster version 5, all transactions of an entry share an `EntryBudget` of twice what the estimate admits. It is charged only for what is equal on all members:

| Step | Charge |
|---|---|
| Range compare of numbers | Each live key up to the first that fails, and its length |
| Range compare of values | Every live key of the range, because the scan runs ahead of the result by a batch |
| Any compare of values | The uncompressed bytes of each value that digests do not decide, in key order; for one key, only those beyond the operand's ([bug 1660](bug-1660-range-compare-undercharged.md)). The record of compare results keeps that sum for a replay. |
| Range | The tree's count of live keys, in logarithmic time ([bug 1264](bug-1264-response-exceeds-memory.md)) |

A Txn that exhausts at least half of the budget fails with `InvalidArgument`. One that finds it used by earlier commands gets `too many requests`, and each has 256 units in any case.
Puts, deletes and reads of one key are free.

Values were the hard part. The stored length depends on the compressor, and the uncompressed one is unknown to a member that has lost the value.
Such a member decides a compare only if the digests do, so the applier now uses the digests first for every value. Every member that gets a result for another value has read it, and knows its length.

The same review found three more walks without a bound:

- `PrepareTxn` scanned the range of each value compare. It now merges the ranges.
- No estimate counted the length of a key, although a scan hashes it.
- A search of the tree hashed both neighbors of its key, so each operation of a few bytes could cost a hash of megabytes, even a delete. It now skips a neighbor that is over 4 KiB longer.

**Rejected.**

- A bound for each Txn alone: an entry holds thousands of them, and the same trick works with one compare in each.
- Estimating a failing compare by its whole range: "this prefix is empty" would fail on a large prefix, although it reads one key.
- Counting the scan's real work: tombstones and the size of a batch differ between members.

**Cost.** A range compare of values scans twice. A bit flip in a key that is over 4 KiB longer than the searched one is detected only when that key is read.
`BenchmarkApplyKubernetesUpdates` took at least 28.1 µs for 32 updates before and 28.4 µs after (medians 32.2 and 34.0; 20 alternating runs on a busy machine, on which the control with plain puts varied by 9%).

**Remains.** Below cluster version 5 the old results hold, and so does the bug. An entry that stalls a cluster of 0.5.0 also stalls this release.

**Tests.** `TestApplierRejectsExpensiveTxnFromVersion5` and `TestExhaustedEntryStillAppliesOrdinaryCommands` fail without the fix. `TestChargedWorkIsEqualOnAllMembers`
compares stores with other batch sizes, other trimming and recorded results. The reproduction holds: other puts took at most 254 ms.
