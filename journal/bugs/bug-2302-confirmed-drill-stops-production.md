# Bug 2302: deleting `conflict` on a drill stopped a serving production (fixed)

- **Found by** a model tester, in [the rule of the first meeting](../restore-succession.md#the-first-meeting-decides). No release has it.
- **Symptom.** A drill of three at a listed peer URL exited, and could not resolve production's names. After the deletion of its `conflict` files, production exited.
- **Cause.** Only a query at the start checked that the other cluster no longer served. The drill then replaced production by ID, and only a single member yielded to a cluster that had outlasted it.
- **Fix** (`Identity.YieldsTo`). A confirmed restore of any size yields to a cluster that has served since before the confirmation. The dialed member repeats the dial to the other voters.
  A return to the source of a restore is excluded, because the restored cluster stops for that, and both would stop.
- **Limit.** A production of 0.5.0 lacks its half of the rule. It stops if its survey finds the drill serving before its dial has stopped the drill.
- **Test.** `backup.TestDeletedConflictFileOfDrillDoesNotStopServingProduction`.
