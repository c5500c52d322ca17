# Bug 2530: members logged an idle continuous backup as failing

- **Found by** a model tester, in a member's log.
- **Symptom.** Every few seconds, `administrative request failed` named a `Snapshot` of 581 bytes with the code `Unknown`. The backup was unaffected.
- **Cause.** The writer cancels an increment whose header shows no change. The member checked for a cancellation after its last chunk too. The log also showed a context's error as `Unknown`, while a client gets `Canceled`.
- **Fix.** Nothing is checked after the last chunk, and the log has the client's code.
- **Test.** `api.TestCancellationAfterTheLastChunkFailsNoBackup`.
