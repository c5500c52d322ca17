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

**Third fix.** A restart or a change of term erased those entries, so a member that then reached only such a source resumed its import there. It now keeps them in the file `import-recoveries`, and uses them until it hears a leader.
From then on only that leader's entries count, so its first commit can use the importer as before. An importer's vote needs no finished import.
`raft.TestRestartedImporterWithoutLeaderRejectsAbandonedSource` shows it. On five real members, the restarted importer stopped before the fix, and now waits and catches up; each ran once.

**Cost and limit.** One small file, which earlier releases ignore. It is written within 100 ms. A member that has heard no leader since the recovery cannot know of it: its state and its peers' answers are those of a cluster
that has only lost its quorum. It imports from the source that it reaches, and later stops like that source. Waiting for a leader instead would keep a voter from importing a learner's last copy.
`raft.TestImporterThatMissedRecoveryRejectsAbandonedSource` is the expected failure.

`model/abandoned_entries.go` checks the comparison, and has a counterexample for the rejection by term alone.
A model reviewer added the importer without a leader, with the entries of any earlier leader. It rejects every source that a committed recovery abandoned, and none whose entry was committed in its own term.
Forgetting the entries, and applying them to later terms, each have a counterexample.

With three elections, the model also showed a cost. An uncommitted recovery can exclude an entry that a later leader commits. A source at exactly that entry is then rejected, until it applies that leader's own entry or the importer hears a leader.
The model runs the operator's command only once.

A later review by a model found that the limit excludes only a fix that prevents the import. The member could still discard its state after the conflict and import again, instead of stopping.
That is not built, because it cannot know that its source, or any other copy of the abandoned writes, still exists.
