# Bug 120: a replay changed the result of a compare

Found by a model tester (known issues).

**Symptom.** After a value was damaged on every member, the replay of a Txn that had compared it took the other branch, or stopped all appliers. Waiting members also exited.

**Cause.** The replay evaluated the compare again, by CRC32C if the value was gone. The count of damaged values passed through 0 while a condition changed, and is read without the lock.

**Fix.** The applier logs the results of an entry's value compares before a client can see them, and a replay or an export uses them. They are the data of an applied record, which earlier releases ignore, so this works under every cluster version. The count rises before it falls; that race has no test of its own.

**Cost.** An entry with a value compare can cause one more sync, for which its own response does not wait.

**Without the record.** No response may wait for one disk, so a member can lack the record: it crashed just after applying, lagged, or ran an earlier release. If the value is then lost everywhere, that member still decided equality by CRC32C. On three processes with a colliding operand, a member that was down during the Txn served the other branch, and all did if none had written the record.

**Why no recovery can do better.** Take two runs that differ only in the value: in one it equals the operand, and in the other it has the operand's length and CRC32C. Their Txns are acknowledged with opposite results. Once the value is destroyed everywhere and no record is durable, their disks are identical, so any recovery is wrong in one of them, or stops in both. "Equal" is wrong only for a CRC32C collision. A recovery that never stops must therefore store more before the acknowledgement. Neither of these was built:

- A result that the proposer adds to the entry says nothing if the key changes between the proposal and the entry.
- A longer digest changes every stored value and the state hash, and still does not decide `<` or `>`.

**Attempt: respond only once a majority has the record.** That needs no particular disk, but does not remove the wrong answer. A read or a watch shows the Txn's branch as soon as its member has applied the entry,
so the two runs above need no response of the Txn. A prototype withheld that response forever, which is stricter than any majority rule, and dropped the record, as a crash before its write would.
On five processes, a `Get` returned the failure branch. All were then killed, the value was damaged everywhere, and they restarted:

- In one of three runs, all five served the success branch.
- In two, members exited and no read was answered. The logs of one were kept: four members had found that their state hash differed from the one that a majority had reported.
- In a control that wrote the record, the `Get` returned the failure branch again.

To be correct, every read, event and response at or after that entry would have to wait for the second commit. That needs a new peer message, and delays all clients behind each value compare. It was not built.

**Second fix.** From cluster version 3, an equal CRC32C decides nothing if a peer has applied the entry; the member imports from that peer instead.
An export still assumes equality, so that it keeps the later writes, but lists that under `Missing:`.
The cost is that import, and an exit if such a value becomes unreadable within its entry and no peer supplies it.

**Third fix (0.5.0): a running member never assumes equality.** Until then it did if no member had applied the entry. By the proof above, the only
alternative to a rare wrong answer is a stop, and the project ranks a wrong answer as worse. The stop needs a value that is damaged on every disk, a
compare of it that commits while the value is still in memory, and a crash of all members before any of them logs the result. Status names the way out: an export,
which lists its assumption, and a restore, which ends the watches of clients that may have seen the other branch.

Entries of cluster version 2 keep that version's rule. The log of release 04687cf has no results, and without the rule `TestReplayOfCompareOfCorruptedValueKeepsTheDirectory` ended in a quarantine.

**Fourth fix (cluster version 5): hints.** The proposer evaluates each value compare that the digests do not decide, and adds the version's ID, the order and the value's length to the command.
An applier or an export that cannot read the value uses the hint for that version. The hint is durable with the entry, so the two runs above now have different disks.
The cost is one read of each compared value on the proposer, and about 20 bytes for each.

**What remains.** There is no valid hint if the key changes between the proposal and the entry, if the proposer lags behind its last change, beyond 128 keys or 4 MiB of values in one transaction, or below cluster version 5.

**Attempt: reject a transaction without current hints.** In a prototype of 15 lines, the applier computed the hints again and rejected the command if they differed, and the proposer repeated it with new ones.
A follower of three processes served ten compares of order with a timeout of 1 s, in one run each on a busy machine:

| Delay towards the follower | Writes of the compared key a second | Median before | With the attempt |
|---|---|---|---|
| None | 0 | 4 ms | 11 ms |
| None | 260-340 | 16 ms | 82 ms |
| 30 ms | 0 | 34 ms | 34 ms |
| 30 ms | 350-500 | 36 ms | All ten time out |

So one sequential writer and one slow link fail a valid transaction for good, on healthy disks. It was not kept, and is not committed.

**Left to try.** By the proof above, the result, or something that decides it, must be durable on a majority before any client sees it. It can be stored at three times:

| Time | Result |
|---|---|
| With the value | Only the value itself decides `<` and `>` for every operand, and the fault destroys each of its copies. |
| With the entry | That is a hint. Whoever writes it must know the version that the entry will meet. A proposer that guesses can starve, as above. A leader knows it only after it has applied all earlier entries, so each such compare would empty the pipeline, and wait for the leader's disk if the value is not in memory. |
| After the entry | Every read, event and response behind it waits for a second commit; see the first attempt. |

Hints by the leader and the second commit remain unbuilt. Each would close the bug, but make every client wait for each value compare, to save a store that has already lost a value on all of its disks.
No running member answers wrongly, and the export names its assumption.

**Tests.** `TestReplayRepeatsComparesOfCorruptedValue`, `TestCompareOfLostValueWithoutLoggedResult` and `TestExportReportsAssumedCompareAndKeepsLaterWrites` in `internal/storage`,
`sim.TestLaggingMemberImportsResultOfCollidingCompare` and `sim.TestNoMemberGuessesResultOfCompareOfLostValue`. The last one replaces `TestCompareOfLostValueStopsNoWrites`, which demanded the guess.
A random run that reaches this state ends there, after the simulator has confirmed that its faults destroyed every copy.

`sim.TestHintDecidesCompareOfLostValue`, `storage.TestHintsDecideComparesOfLostValueWithoutLoggedResult` and `mvcc.TestHintDecidesOnlyItsOwnVersion` cover the hints.
The simulator adds them as production does. Only the scenarios of a compare without a hint omit them, including the two of blocked appliers, which a hint keeps from waiting.
`sim.TestWritesContinueAfterACompareOfALostValueWithoutAHint` is an expected failure.

**Replaced tests.** The new record changes the simulator's schedules. `TestOperatorLosesNoWriteOfMemberWithHungDisk` no longer reached the operator's command with its seed; it now runs that seed and seven more.
In `TestLossyFollowerRedirectsCallsAfterOneStall`, a simulated watch client had read 1,977 of 2,049 revisions at the limit, while the member waited for room in its queue. Such a client now polls faster after the workload; the limit is unchanged.
