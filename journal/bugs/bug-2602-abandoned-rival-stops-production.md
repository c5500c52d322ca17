# Bug 2602: an abandoned forced member starts, and production exits (partly fixed)

- **Found by** a model tester of the fix of [bug 2392](bug-2392-unrecognized-rivals.md), which caused it. In 0.5.0 both serve, and one side's writes are lost.
- **Symptom.** A restored production had left the peer URLs of its backup. An abandoned forced member started, found nobody and served. Production queried it and exited (2 of 2 runs).
- **Cause.** The earlier rival stayed once it was established, which depended only on whose query arrived first.
- **Fix** (`hasServedBefore`). The earlier stays only if its serving period began before the later formed, or over 30 s before the later's period. Otherwise the later dials it, and it exits.
  The later still exits if it has had no write, or if the earlier remains after 15 queries, because two serving clusters lose writes.
- **Rejected.** Comparing only with the later's formation: an abandoned later cluster that starts would stop any production that has restarted since.
- **Tests.** `backup.TestAbandonedForcedMemberDoesNotStopARestoreAtOtherPeerURLs`, `formation.TestHistoriesLeaveOneClusterAndNoDrillStopsProduction` and `TestOnlyOneOfTwoRivalsStops`.
- **Cost.** The abandoned member serves until production's next query, about a second. A later rival with a write stops an earlier production whose period is at most 30 s longer than its own.
- **Open.** Production exits, and keeps its data, if the abandoned cluster has served 30 s longer or cannot reach it. A single forced production also yields to a forced cluster of several voters.
  `formation.TestRestoredClusterResumesBesideAnAbandonedForcedMember` is the expected failure.
  A restored production that has left all reused peer URLs also exits once a majority of the old cluster starts (`formation.TestMovedRestoredClusterServesAfterLostMachinesStart`).
  It has the inputs of the missed members of [bug 2440](bug-2440-missed-members-that-keep-running.md), which must stop. Its error no longer advises emptying the directory.
- **Left to try.** A durable total of each cluster's serving time, and a command for the return to the old cluster, without which that would stop. Neither was built.
