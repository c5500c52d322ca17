# Bug 2303: adding a clone's dead machine to its source stopped the clone (fixed)

- **Found by** a model tester, in [the rule of the first meeting](../restore-succession.md#the-first-meeting-decides). No release has it.
- **Symptom.** A cluster was restored at three new peer URLs. One machine died and joined the source. The other two members exited.
- **Cause.** They queried the source, and could not tell whether it had listed the URL before the restore.
- **Fix** (`Identity.IsCloneOf`). A restored member that finds its source established without a common peer URL deletes the source from its lineage file, and the two clusters then count as unrelated.
  An unrelated cluster's member that answers at a restored cluster's own peer URL no longer stops it either, which would have happened at the next restart.
- **Limit.** A member that has not reached the serving source before the addition, at a start or after the machine's death, still stops. It has the inputs of [bug 1890](bug-1890-late-founder-hides-outage.md).
- **Test.** `backup.TestCloneServesAfterItsDeadMachineJoinsTheSource`.
