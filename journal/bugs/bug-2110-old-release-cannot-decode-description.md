# Bug 2110: old members of 0.5.0 served beside a restored cluster of version 5 (fixed)

- **Found by** a model, while fixing [bug 2301](bug-2301-old-release-stops-restore.md). No release has it.
- **Symptom.** A cluster of 0.5.0 was lost, and this release restored it at one of its peer URLs. The old members booted again, and both clusters served.
- **Cause.** A description has the configuration, whose first byte is the cluster version. Release 0.5.0 rejects version 5, so it ignored the restored member's answer.
- **Fix** (`AppendCompatibleDescription`). Answers and dials encode the configurations as version 4, which has the same fields, and end with the true versions. A joiner still gets the true encoding, so 0.5.0 cannot join.
- **Limit.** Host records keep the true encoding, so a member of 0.5.0 stops only on an answer.
- **Tests.** `backup.TestRestoreStopsReturningMembersOfLatestRelease` and `formation.TestCompatibleDescriptionKeepsClusterVersion`.
