# Bug 1306: `restore-keys` could not finish under a limit (fixed)

- **Found by** a model tester and a model reviewer.
- **Symptom.** Under a limit of keys, bytes or a rate, every run failed, although its result would have fitted.
- **Cause.** Deletes came last, and any rejection ended the run.
- **Fix.** Deletes come first. Requests that a rate rejects are repeated, and those that a size rejects get another pass.
- **Test.** `backup.TestRestoreKeysFinishesUnderEachLimit`.

[Bug 1212](bug-1212-restore-keys-shares-revisions.md) has the change that it shares with other bugs.
