# Bug 104: a recovery reused revisions

- **Found by:** the model tester `leads`.
- **Symptom:** An open watch skipped later writes without an error.
- **Cause:** The store continued from the last surviving revision.
- **Fix:** In cluster version 3 the recovery entry skips 10^10 revisions, and 1,000 for each second since the previous recovery or the start of 2026, and compacts.
  A smaller skip for repeated elections caused bug 672, and was undone.
- **Test:** `faults.TestRecoveryReusesNoRevision`, `state.TestRecoveryEntrySkipsRevisionsOnce`. The history checker accepts such a gap only after `ExpectRecovery`.
- **Cost:** A recovery that lost nothing looks the same, so it ends all watches too.

## Two recoveries from one copy (open)

If every running disk goes back to before an earlier recovery, the revision can be lower than one of the abandoned history. That history must have averaged over 1,000 writes/s, or had more than one recovery election.
`faults.TestRepeatedRecoveriesFromOneCopyRaiseTheRevision` is an expected failure.

The disks are the same whatever that history did, so only the clock can order the two, and the revision would have to follow it faster than any cluster writes.
At 200,000 a second it passes 10^12 in 58 days, and then a default restore of an earlier backup goes backwards, which is the more common operation.
The restore's bump cannot follow the clock, because members restore at different times and must agree. A constant that covers ten years, 6 * 10^13, leaves about 140 restores below a JSON client's 2^53.
A skip that follows the clock only from the time of the copy would stay small, but then a later recovery from a newer copy gets lower revisions than an earlier one from an older copy, even without writes.
So every fix breaks the promised bump of 10^12, or the order of a restore after a recovery. About 96 recovery elections since a backup still exceed the default; pass a larger `--bump-revision` then.

## Cluster versions 1 and 2 (open)

These versions promise that a member can run the earlier release on the same log. No entry of those releases raises the revision by more than one, so a member that skipped revisions would diverge from one that does not.
A compaction does not help, because it cannot pass the current revision, and the affected watches are beyond it. A refusal would leave the cluster without a quorum, which the upgrade needs.
`state.TestRecoveryEntrySkipsRevisionsOnce` asserts that version 2 skips nothing.
