# Bug 209: the recovery command needed no current credentials

- **Found by:** the model tester `access`.
- **Symptom:** An empty member took the command from anyone. After a power loss, root's previous password worked and the current one did not.
- **Cause:** The member checked its applied state, which was empty or behind its log.
- **Fix:** It checks the auth state at the end of its log. It refuses if it has no data, or if a longer log has another auth state.
- **Test:** `state.TestPreviewAuthIncludesUnappliedChanges`, `raft.TestLongerLogWithOtherCredentialsIsReported`.
- **Cost and limits:** The endpoints must include a member with the newest credentials.
