# Bug 211: a password change left older tokens valid

- **Found by:** the model tester `access`.
- **Symptom:** After a restore or a recovery, a token survived a password change.
- **Cause:** The auth revision went backwards, so the change got a lower revision than the token had.
- **Fix:** A recovery skips auth revisions as it skips revisions. A restore adds `--bump-revision` to it.
- **Test:** `state.TestRecoveryEntrySkipsRevisionsOnce`, `backup.TestRestoreSkipsAuthRevisions`.
- **Cost and limits:** All members must be restored by one release. A second restore of one file needs a larger `--bump-revision`, as it does for keys. `--bump-revision 0` promises an exact copy, so it keeps the auth revision; replace the JWT key if auth changes followed that backup.
- **Expected failure:** `backup.TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWT`, for `--bump-revision 0`.
