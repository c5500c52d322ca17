# Bug 2610: after one rollback in cluster version 3, plain reboots compacted the history

- **Found by** a model tester of the second fix of [bug 2120](bug-2120-rollback-to-version-3.md), which caused it. No release has it.
- **Symptom.** Two voters rebooted, and the third, which had run since a rollback, won. The revision skipped 10^10, and watches ended as compacted (3 of 3 elections).
- **Cause.** The process kept the host record that it had read at its start, although it had renewed the file.
- **Fix.** The renewal ends the recorded commit, so a running process has what a restart would read.
- **Test.** The end of `backup.TestRollbackThatStaysInClusterVersion3RaisesTheRevision`. The tester's script holds.
