# Bug 1264: a writing Txn exceeds the memory of the member that receives it

**Found by** the model tester `limits`.

**Symptom.** A Txn with 127 ranges at a revision that the member had not applied yet, or with 4,096 ranges of keys that a concurrent Txn created, stalled that member's applier and then ended it.

**Cause.** A future revision had the cost 0, and the applier collected the items of a response without any bound.

**Fix.**

- The estimate measures a future revision as the current one, for reads too. Every applier counts the keys of a range with a filter and a limit up to its last match, which one change can move to the end.
- From cluster version 5, every member charges each range to the [entry's budget](bug-1262-unbounded-failing-compares.md) by the tree's count of live keys, and rejects the Txn before any write.
- That count omits deleted keys, history and the length of keys, which members do not share or would have to scan for. So the member that responds also meters its own work and the
  memory of all results that await their response. Beyond either bound it drops the response and still applies the writes. That holds at every cluster version, and for a repeated request ID.
- A read-only Txn checks its reservation after each range, and reserves again if the keys have grown.
- A Txn with over 256 levels of nesting is rejected before it is decoded, because no budget counts the decoder's stack.

**Rejected.** Scanning each range on every member for an exact charge: a lock with many waiters would cost each follower what it costs the member that responds, and a member without history could not do it.

**Cost.** Followers search the tree twice for each range of several keys in a write.
One range can exceed the local bounds before they end the response. With `--max-txn-ops` above 256, nesting no longer follows that flag.

**Tests.** `TestApplierRejectsExpensiveTxnFromVersion5`, `TestFutureRevisionIsMeasuredAsTheCurrentOne`, `TestRangesOfHistoryFailOnlyTheResponse`, `TestWaitingResultsHoldBoundedItems`,
`TestReadOnlyTxnEndsAtItsReservation` and `TestDeepNestingIsExcessiveBeforeDecoding`. Both reproductions hold, with peaks of 222 and 152 MiB.
