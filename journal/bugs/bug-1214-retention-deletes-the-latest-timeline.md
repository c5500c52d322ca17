# Bug 1214: with two writers, retention deleted the latest timeline (fixed)

- **Found by** a model tester.
- **Symptom.** Of two timelines that began together, the one with the latest state was deleted, and `extract` silently took the other.
- **Cause.** Retention ordered timelines by their names, not by their states.
- **Fix.** It compares timelines as a restore does, and deletes a state only after it has read a full backup with a later one.
- **Test.** `archive.TestRetentionKeepsLatestStateOfParallelTimelines`.

[Bug 1215](bug-1215-backup-chain-unchecked.md) has the change that it shares with other bugs.
