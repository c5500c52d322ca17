# Bug 211: a password change left older tokens valid

- **Found by:** the model tester `access`.
- **Symptom:** After a restore or a recovery, a token survived a password change.
- **Cause:** The auth revision went backwards, so the change got a lower revision than the token had.
- **Fix:** A recovery skips auth revisions as it skips revisions. A restore adds `--bump-revision` to it. That left a bump of 0 and a second restore of one file,
  so a JWT also has the claim `credential_id`, a digest of the password's bcrypt hash and of the revision that set it. A restore already ends simple tokens.
- **Test:** `state.TestRecoveryEntrySkipsRevisionsOnce`, `backup.TestRestoreSkipsAuthRevisions`, `backup.TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWT`.
- **Cost:** All members must be restored by one release. A JWT is about 50 bytes longer. A member that has not applied a new password confirms its token with the leader, as it does for a new user.
  A relay did not, and ended the stream; it now leaves the user to its upstream (`TestRelayAcceptsJWTOfAPasswordThatItHasNotApplied`).
- **Limit:** JWTs of etcd, of earlier releases and of other issuers lack the claim, and rely on the bump.
