# Bug 2600: a forced member serves beside a later restore whose backup lacks its disk (partly fixed)

- **Found by** a model tester of the fix of [bug 2392](bug-2392-unrecognized-rivals.md). 0.5.0 has it too.
- **Symptom.** A forced member dies, a backup is restored at the other voters' peer URLs, and the member returns. Both acknowledged writes if the member or its disk was newer than the backup, or after a second restore (2 of 2 runs each).
- **Cause.** Each cluster had to have replaced a disk generation of the other's source. The history test took its definition of siblings from that same function.
- **Fix** (`continuesSourceOf`). One generation in both sources suffices, if each cluster took a peer URL of its own source and neither is the other's source.
- **Tests.** `formation.TestHistoriesLeaveOneClusterAndNoDrillStopsProduction`, which failed in 17 of 20,000 histories, and `TestOnlyOneOfTwoRivalsStops`.
- **Cost.** More drills at a peer URL of their backup count as rivals ([bug 1893](bug-1893-drill-after-earlier-pause.md)).
- **Open.** Both serve if they know no common generation: after a restore of a restore, for which host records [are no evidence](bug-2720-spare-machine-makes-a-rival.md), or if all disks were replaced between the two backups.
  `formation.TestForcedMemberStopsForARestoreOfARestore` is the expected failure. Both also serve if the restore took no peer URL of its backup, as a drill does.
- **Left to try.** Backups could carry their cluster's source voters, which changes their format. It was not built.
