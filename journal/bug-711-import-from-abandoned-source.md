# Bug 711: a lagging member imported abandoned writes, and then stopped

**Found by** a model developer, from a model tester's lead, on five real members.

**Symptom.** After a recovery, a lagging member lost its links before the first chunk of its import, and reached only a member that had missed the recovery.
It imported that member's state. When the links returned, it stopped with a conflict and needed an operator.

**Cause.** A source had to reach only the index at which the leader's log starts. The abandoned history had passed that index too.

**Fix.** The member rejects a source whose term precedes a recovery before that entry.

**Tests.** `snapshot.TestImportBeyondRecoveryRejectsAbandonedSource`.

**Second fix.** While the leader's log started before the recovery, such a source was still accepted, because a rejection by term would also exclude a leader whose first commit needs the importer.
The member now compares the index and term of each chunk with the leader's recovery entries, which tell the two apart (`raft/abandoned_entry.go`). Below cluster version 3, the leader adds the entries of its log that skipped terms.
`snapshot.TestImportToIndexBeforeRecoveryRejectsAbandonedSource` and `raft.TestLaggingMemberLearnsWhichEntriesRecoveryAbandoned` show it.

**Cost and limit.** It costs nothing. A member that has heard no leader since its start or its last change of term knows no recovery entry. If it then reaches only such a source, it resumes its import there, and stops later.
`raft.TestRestartedImporterWithoutLeaderRejectsAbandonedSource` is the expected failure.

`model/abandoned_entries.go` checks the comparison, and has a counterexample for the rejection by term alone.
