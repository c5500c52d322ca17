# Bug 211: a password change left older tokens valid

- **Found by:** the model tester `access`.
- **Symptom:** After a restore or a recovery, a token survived a password change.
- **Cause:** The auth revision went backwards, so the change got a lower revision than the token had.
- **Fix:** A recovery skips auth revisions as it skips revisions. A restore adds `--bump-revision` to it. That left a bump of 0 and a second restore of one file,
  so a JWT also has the claim `credential_id`, a digest of the password's bcrypt hash and of the revision that set it. A restore already ends simple tokens.
- **Test:** `state.TestRecoveryEntrySkipsRevisionsOnce`, `backup.TestRestoreSkipsAuthRevisions`, `backup.TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWT`.
- **Cost:** All members must be restored by one release. A JWT is about 50 bytes longer. A member that has not applied a new password confirms its token with the leader, as it does for a new user.
  A relay did not, and ended the stream; it now leaves the user to its upstream (`TestRelayAcceptsJWTOfAPasswordThatItHasNotApplied`).
- **Second fix:** JWTs of etcd, of earlier releases and of other issuers lack the claim, so they outlasted a password change after a restore with `--bump-revision 0`.
  From cluster version 5, the first new password or user of a restored cluster moves the auth revision to the clock of that cluster's first entry.
  Later jumps move it to the clock too. They used to add the store's jump to it, which would have put it ahead of the clock, and so above the result of the next restore.
- **Rejected:** a constant bump in the restore. A second restore of the same file would repeat the auth revisions.
  A jump at the first entry was built and replaced, because the restored cluster then differed from its source in `AuthStatus`.
- **Test:** `auth.TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWTOfAnotherIssuer` restores one file three times, and failed in the first without the fix.
- **Cost:** `AuthStatus` shows a large revision after that change. An issuer with a constant `revision` claim must raise it for later users and passwords, as after any other restore.
