# Bug 104: a recovery reused revisions

- **Found by:** the model tester `leads`.
- **Symptom:** An open watch skipped later writes without an error.
- **Cause:** The store continued from the last surviving revision.
- **First fix:** In cluster version 3 the recovery entry skips 10^10 revisions, and 1,000 for each second since the previous recovery or the start of 2026, and compacts.
  A smaller skip for repeated elections caused bug 672, and was undone. That ended all watches even if nothing was lost, and two recoveries from one copy could still lower the revision.
- **Wrong guess:** The revision could not follow the clock, because a restore's constant would then be too small, and members that restore separately cannot agree on a clock. The restored cluster's first entry can.
- **Fix:** In cluster version 4 the revision follows the clock, and nothing is compacted. See [revision gaps](../revision-gaps.md), which also proves that no rule of recovery is right about an entry that only a minority has.
- **Test:** `faults.TestRecoveryReusesNoRevision`, `faults.TestRepeatedRecoveriesFromOneCopyRaiseTheRevision`, `faults.TestRecoveryWithoutLossKeepsHistoryAndWatches`,
  `backup.TestEachRestoreOfOneBackupExceedsAllLostRevisions`, and the simulator's check "one meaning per revision".
