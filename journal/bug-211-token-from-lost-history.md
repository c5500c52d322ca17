# Bug 211: a password change left older tokens valid

- **Found by:** the model tester `access`.
- **Symptom:** After a restore or a recovery, a token survived a password change.
- **Cause:** The auth revision went backwards, so the change got a lower revision than the token had.
- **Fix:** A recovery skips auth revisions as it skips revisions. A restore skips at least 10^12.
- **Test:** `state.TestRecoveryEntrySkipsRevisionsOnce`, and the restore test of `backup`.
- **Cost and limits:** All members must be restored by one release. A second restore of one file needs a larger `--bump-revision`, as it does for keys.
