# Bug 2220: a timeline without a full backup was skipped silently

**Found by** a model tester of the operator's tools. Release 0.5.0 has it too.

**Symptom.** The latest timeline lost its only full backup while no writer ran. `backup verify` passed, and `backup extract` wrote the end of the earlier timeline, without 100 later writes and without a warning.

**Cause.** Both ignored a timeline without a full backup, because a new one looks the same.

**Fix.** A plan for a time or for the latest state fails if such a timeline has a later state for that target, and names the `--timeline` that selects the earlier one. `backup verify` reports that failure.
The timeline of a second writer that runs beside the selected one does not count.

**Cost.** Both commands also fail while the first full backup of a new timeline is being written. The latest state is not restorable then.

**Test.** `backup.TestLatestTimelineWithoutItsFullBackupIsNotSkipped`.
