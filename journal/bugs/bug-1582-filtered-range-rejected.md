# Bug 1582: a cheap Txn with filtered, limited ranges was rejected (fixed)

- **Found by** a model tester, as a regression of [bug 1264](bug-1264-response-exceeds-memory.md)'s fix. 100 ranges with `limit=1` over 12,000 keys read 100 values, and got `InvalidArgument`. No release has it.
- **Cause.** The estimate and the applier charged each such range for all its keys, because one change can move its last match to the end.
- **Fix.** Every applier visits the live keys up to that match, and charges for those. The estimate is that of 0.5.0 again.
- **Cost.** Followers repeat that scan, within the entry's budget.
- **Test.** `state.TestFilteredRangesWhoseMatchesComeFirstAreAccepted`.
