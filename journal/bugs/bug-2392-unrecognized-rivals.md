# Bug 2392: a forced member serves beside a later cluster that it reaches (open)

- **Found by** a model tester of the fixes of [bug 1501](bug-1501-two-forced-clusters.md) and bug 2330.
- **Symptom.** A member is forced and dies. The operator forms a second cluster from the same source at the other peer URLs, and the first member returns.
  Both clusters acknowledge writes, so one side's are lost. There are two cases:
  1. The second cluster was restored from a backup.
  2. It was forced and has grown, and its forced member is down. Replacing that member should make this permanent, which was not run.
- **Cause.** `Identity.YieldsToRival` requires `IsForced` and `SourceVoters` of the other member. Only a forced directory has both, so neither a restored nor an added member counts.
  The fix of bug 2330 excluded restored clusters, because a drill at a lost voter's peer URL stopped production.
- **Attempts.** None, for lack of time.
- **Left to try.** For case 2, pass both fields to added members with the succession, so that each member of a forced cluster counts as a rival.
  For case 1, make a restore state whether it is a drill, or have the forced member refuse to start beside a later restore until the operator chooses one. The second brings back a part of bug 2330.
- **Test.** The expected failures are `backup.TestForcedMemberDoesNotServeBesideALaterRestore` and `backup.TestForcedMemberDoesNotServeBesideAddedMembersOfARival`.
  The first has the steps of `backup.TestDrillAtALostVotersPeerURLDoesNotStopForcedMember` and the opposite expectation, so a fix must tell them apart.
