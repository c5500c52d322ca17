# Bugs 1572 and 1631: `--at-revision` did not select the last restorable state of its revision (fixed)

- **Found by** a model tester, 1631 by reading.
- **Symptoms.** If an increment ended at revision R, a restore lacked the changes of users and limits with which the next one began (1572).
  If the last object with R was damaged, the restore failed with an error that listed R as restorable (1631).
- **Cause.** The plan fixed its state as the log index of the last object that *ends* at R.
- **Fix.** A plan for a revision has no fixed index. It replays the increment that leaves R, up to its last change with R, and links again after damage.
  If that increment is missing, unusable or lacks the order of its changes, the state is the last known one, and `extract` prints a warning.
  A refusal was rejected, because `backup list` offers R, and its keys are exact. A plan for a time still never takes another state.
- **Cost.** Such a restore reads one more increment.
- **Tests.** `backup.TestRevisionIncludesItsMetadataChangesInNextIncrement`, `TestRevisionWithUnknownMetadataRestoresOnlyKeys`, `archive.TestRevisionRemainsRestorableWithoutItsLastObject` and `FuzzLinkNames`.
