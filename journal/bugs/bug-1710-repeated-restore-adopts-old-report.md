# Bug 1710: a repeated restore adopts the serving report of a refused one (fixed)

- **Found by** a model tester, as a regression of bug 1671's fix. That fix stays, because bug 1671 loses data and this one only refuses.
- **Symptom.** Production stops, and a refused restore is repeated while one of its members still passes on its report, for up to 6 s. The new members write `conflict` and exit.
- **Cause.** A report names only the backup and the member, which both restores share.
- **Fix** (`Identity.AddServingPredecessor`). The report lists the nonces of the initial members that ran when it was made, which are a majority. A directory that is restored again has another nonce.
- **Rejected.** The report's age against the directory's: that needs a wall clock.
- **Cost.** A member that starts or restarts after the report waits for the others, without `conflict`, as one that starts after their exits always did.
- **Tests.** `backup.TestRepeatedRestoreAdoptsNoEarlierServingReport` and `formation.TestFinalReportAppliesOnlyToInitialMembersOfSameRestore`.
