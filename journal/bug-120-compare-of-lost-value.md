# Bug 120: a replay changed the result of a compare (partly open)

Found by a model tester (known issues).

**Symptom.** After a value was damaged on every member, the replay of a Txn that had compared it took the other branch, or stopped all appliers. Waiting members also exited.

**Cause.** The replay evaluated the compare again, by CRC32C if the value was gone. The count of damaged values passed through 0 while a condition changed, and is read without the lock.

**Fix.** The applier logs the results of an entry's value compares before a client can see them, and a replay or an export uses them. They are the data of an applied record, which earlier releases ignore, so this works under every cluster version. The count rises before it falls; that race has no test of its own.

**Cost.** An entry with a value compare can cause one more sync, for which its own response does not wait.

**Open.** No response may wait for one disk, so a member can lack the record: it crashed just after applying, lagged, or ran an earlier release. If the value is then lost everywhere, that member still decides equality by CRC32C, and `<` and `>` wait for a peer that has applied the entry.

**Why no recovery can do better.** Take two runs that differ only in the value: in one it equals the operand, and in the other it has the operand's length and CRC32C. Their Txns are acknowledged with opposite results. Once the value is destroyed everywhere and no record is durable, their disks are identical, so any recovery is wrong in one of them, or stops in both. "Equal" is wrong only for a CRC32C collision. A fix must therefore store more before the acknowledgement. None of these was built:

- A result that the proposer adds to the entry says nothing if the key changes between the proposal and the entry.
- A longer digest changes every stored value and the state hash, and still does not decide `<` or `>`.
- A response that waits until a majority has the record adds a second commit to every such Txn.

**Tests.** `TestReplayRepeatsComparesOfDamagedValue` and, expected to fail, `TestCompareOfLostValueWithoutLoggedResult` in `internal/storage`.

**Replaced tests.** The new record changes the simulator's schedules. `TestOperatorLosesNoWriteOfMemberWithHungDisk` no longer reached the operator's command with its seed; it now runs that seed and seven more.
In `TestLossyFollowerRedirectsCallsAfterOneStall`, a simulated watch client had read 1,977 of 2,049 revisions at the limit, while the member waited for room in its queue. Such a client now polls faster after the workload; the limit is unchanged.
