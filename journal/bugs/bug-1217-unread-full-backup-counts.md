# Bug 1217: a full backup whose read-back failed counted as verified (fixed)

- **Found by** a model reviewer.
- **Symptom.** The writer relied on a full backup that it had not been able to read.
- **Cause.** The object's name stood for its content.
- **Fix.** A full backup counts only after the writer has read it.
- **Test.** `backup.TestFullBackupCountsOnlyAfterItsReadBack`.

[Bug 1215](bug-1215-backup-chain-unchecked.md) has the change that it shares with other bugs.
