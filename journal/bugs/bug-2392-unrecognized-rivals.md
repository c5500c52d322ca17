# Bug 2392: a forced member serves beside a later cluster that it reaches (fixed)

- **Found by** a model tester of the fixes of [bug 1501](bug-1501-two-forced-clusters.md) and bug 2330.
- **Symptom.** A member is forced and dies. The operator forms a second cluster from the same source at the other peer URLs, and the first member returns.
  Both clusters acknowledge writes, so one side's are lost. There are two cases:
  1. The second cluster was restored from a backup.
  2. It was forced and has grown, and its forced member is down. Replacing that member should make this permanent, which was not run.
- **Cause.** `Identity.YieldsToRival` required `IsForced` and `SourceVoters` of the other member. Only a forced directory has both, so neither a restored nor an added member counts.
  The fix of bug 2330 excluded restored clusters, because a drill at a lost voter's peer URL stopped production.
- **Fix** (`formation/rival.go`). Added members [inherit the source](bug-2440-missed-members-that-keep-running.md). Any two clusters that have taken peer URLs of one source's voters are rivals, also two restores.
  Unless both were forced and one is single, the first meeting decides: an earlier cluster that is established stays, and one that starts or resumes stops. The one that stays dials the other, which may be unable to find it.
  A later cluster without a write stops no earlier one, because its own stop hides no write. Only the process that formed it knows that.
- **Cost.** A drill at a lost voter's peer URL, from a backup older than production's recovery, now exits. It stops production if it first answers while that is down, and has had a write or a restart ([bug 1893](bug-1893-drill-after-earlier-pause.md)).
  A forgotten drill at such a URL that never found its source stops a real restore of that backup as it forms. Each stop keeps the data.
- **Rejected.** Always stopping the restore: a returning forced member would stop a real one, and serve its clients older data.
- **Found on the way.** The first version let any running drill at a URL that its source had left stop a later recovery. The seeded test showed it in 313 of 20,000 histories. Such a drill now forgets a source that it finds serving.
- **Tests.** `backup.TestForcedMemberDoesNotServeBesideALaterRestore`, `TestForcedMemberDoesNotServeBesideAddedMembersOfARival`, `TestEarlierRestoreDoesNotStartBesideALaterOneAtAnotherVotersURL`
  and `formation.TestHistoriesLeaveOneClusterAndNoDrillStopsProduction`. The last treats a cluster's members as one, and has no host records, wrong clocks or reinstatements.
- **Later changes.** [Bug 2600](bug-2600-rivals-with-different-backups.md) has what this fix missed. [Bug 2601](bug-2601-host-record-makes-drill-a-rival.md) changed who is a rival and added host records to the test, and [bug 2602](bug-2602-abandoned-rival-stops-production.md) changed which one stops.
