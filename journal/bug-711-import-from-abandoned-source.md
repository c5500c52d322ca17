# Bug 711: a lagging member imported abandoned writes, and then stopped

**Found by** a model developer, from a model tester's lead, on five real members.

**Symptom.** After a recovery, a lagging member lost its links before the first chunk of its import, and reached only a member that had missed the recovery.
It imported that member's state. When the links returned, it stopped with a conflict and needed an operator.

**Cause.** A source had to reach only the index at which the leader's log starts. The abandoned history had passed that index too.

**Fix.** The member rejects a source whose term precedes a recovery before that entry.

**Test.** `snapshot.TestImportBeyondRecoveryRejectsAbandonedSource`.

**Cost and limit.** It costs nothing. While the leader's log still starts before the recovery, such a source is accepted, and the member then stops as before.
A rejection there would also exclude a leader whose first commit needs the importer.
`snapshot.TestImportToIndexBeforeRecoveryRejectsAbandonedSource` is an expected failure.
