# Bug 1420: the procedure for a lost quorum discarded a replica's writes

- **Found by** a model tester.
- **Symptom.** Status showed a log end only for the remaining voter, so the procedure kept 10 of the 60 keys that a replica had.
- **Cause.** Only a member that can be elected reported its log.
- **Fix.** That of [bug 1201](bug-1201-log-end-in-memory.md): every member reports the log on its disk, and the manual includes replicas.
- **Test.** `backup.TestClusterContinuesFromReplicaWithLatestLog`.
