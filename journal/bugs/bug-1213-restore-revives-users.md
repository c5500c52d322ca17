# Bug 1213: the manual's restore to a time revived deleted users and old passwords (fixed)

- **Found by** a model tester who followed the manual.
- **Symptom.** A dry run with `--at-time` verified one state, and the second command, with the printed revision, wrote an earlier one.
- **Cause.** Changes of leases, users and limits have no revision, so several states share one. A time selected the last backup before it, and a revision the first backup that had it.
- **Fix.** A revision selects the last backup that has it, as it already did inside an increment. That alone is wrong in the other direction: if the mistake to undo is a deleted user,
  the last state lacks that user. So a dry run prints the backup's exact time and its timeline, and the manual repeats those. A flag for the log index was rejected, because the time already names a backup.
- **Test.** `backup.TestPrintedFlagsRestoreTheRolesOfTheDryRun`.
