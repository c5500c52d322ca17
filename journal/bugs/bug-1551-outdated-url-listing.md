# Bug 1551: a returning voter's outdated listing stopped production

- **Found by** a model tester, in the fix of [bug 1204](bug-1204-old-cluster-outlives-restore.md).
- **Symptom.** A voter was down while a peer URL was removed, taken by a drill and added again. At its return every voter exited.
- **Cause.** It kept the URL's first time, and the merge took the earliest time of all members.
- **Fix.** The merge takes the latest time, so one member that knows better prevents the stop. With the fix of [bug 1550](bug-1550-drill-at-url-that-backup-lacks.md), no listing stops a serving cluster.
- **Rejected.** Listings by member ID: a `member update` keeps the ID.
- **Tests.** `backup.TestReturningVoterDoesNotStopProductionBesideDrill` and `formation.TestRestoreReplacesClusterThatListedItsURLEarlier`.
- **Limit.** The returning voter alone exits if it reaches the drill and no other member at its start. It then has the files and messages of a replaced machine.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted the listings. The drill now stops, and the process test remains.
