# Bug 2601: a drill that follows the documentation stops production, or exits (fixed)

- **Found by** a model tester of the fix of [bug 2392](bug-2392-unrecognized-rivals.md), which caused it. No release has it.
- **Symptom.** A drill ran on a retired machine, at a peer URL that neither production nor the backup listed. Production exited at its next start (3 of 3 runs), or the drill did.
- **Cause.** `Succession.Replaced` served as evidence that a cluster took a peer URL of its source, but it also has the members of host records. Only the stopping side's evidence was checked.
- **Fix.** `Identity.HasTakenSourceURL` compares the backup's voters with the first membership, and both rivals need it.
  A single drill also yielded to the dials that production sends to a removed member, which predates that fix. `YieldsTo` now needs a common peer URL (`formation.TestDrillOnTheMachineOfARemovedMemberDoesNotYield`).
- **Test.** `formation.TestHistoriesLeaveOneClusterAndNoDrillStopsProduction` now has host records in every second history. It failed in 244 of 20,000.
- **Cost.** One byte at the end of a description, which 0.5.0 ignores.
