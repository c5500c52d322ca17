# Bug 104: a recovery reused revisions

- **Found by:** the model tester `leads`.
- **Symptom:** An open watch skipped later writes without an error.
- **Cause:** The store continued from the last surviving revision.
- **Fix:** In cluster version 3 the recovery entry skips at least 10^10 revisions and compacts. The term itself was rejected as the new revision, because a later restore with the default bump would go backwards.
- **Test:** `faults.TestRecoveryReusesNoRevision`, `state.TestRecoveryEntrySkipsRevisionsOnce`. The history checker accepts such a gap only after `ExpectRecovery`.
- **Cost and limits:** A recovery that lost nothing looks the same, so it ends all watches too. Two recoveries from one copy can overlap if the cluster averaged over 1,000 writes/s between them or the first took more elections. Cluster versions 1 and 2 still reuse revisions.

`TestRepeatedRecoveriesFromOneCopyRaiseTheRevision` is an expected failure.
