# Bug 106: a repeated Lock that failed deleted the holder's key

- **Found by** the model testers `streams`, `proxy` and `record`.
- **Symptom.** A holder repeated `Lock` with its lease, the call timed out, and a waiter got the lock too.
- **Cause.** A failed call deleted its key if the create revision matched, even if an earlier call had returned that key.
- **Fix.** The first Txn also reads the oldest contender. A call whose key is the oldest already never deletes it. `lockservice/claim.go` has the rules, which also fix [bug 107](bug-107-late-lock-deletion.md).
- **Test.** `lockservice.TestFailedRepeatedCallKeepsTheHoldersKey`.
- **Cost.** A repeated call writes the key again if it had waited, or if its revision is compacted.
