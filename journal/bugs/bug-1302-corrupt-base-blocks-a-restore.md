# Bug 1302: a corrupt latest full backup blocked a restore (fixed)

- **Found by** a model tester.
- **Symptom.** `extract` failed, although the earlier full backup and its increments sufficed.
- **Cause.** The plan was made once, from names.
- **Fix.** A restore fixes its state as a log index, and links again after each damaged object.
- **Test.** `archive.TestRestoreReplacesDamagedObjectsAndKeepsItsState`.

[Bug 1215](bug-1215-backup-chain-unchecked.md) has the change that it shares with other bugs.
