# Bug 1950: the start of the restored processes counted as their cluster's formation (fixed)

- **Found by** a model tester, in the fix of [bug 1890](bug-1890-late-founder-hides-outage.md). No release has it.
- **Symptom.** Restored members started while the old cluster served, and formed in its pause. Both clusters then served. A drill that started in a pause, and formed after it, stopped production.
- **Cause.** The rule took the epoch for the formation, but a member proposes it before it waits for its peers.
- **Fix** (`Identity.FindAdoptionTime`). The first members date the formation when it happens. A member that joins takes the oldest age that its peers report, and records that in place of its own.
  `SuccessionAge` is thus the cluster's. A start that merges more replaced members into the same epoch no longer resets it.
- **Other readers.** `YieldsTo` and `HasServedSinceBefore` ask whether a cluster has served since before the formation, so a late member now gives them a founder's answer.
- **Rejected.** A second age: it must outlast a restart, and 0.5.0 rejects a lineage file with another field. A later epoch: every proposal must be public before the cluster ID.
- **Limit.** Release 0.5.0 inherits no age, so its descriptions keep the earlier rule ([bug 1990](bug-1990-listings-by-wall-clocks.md)). After an upgrade, such a member takes the age from its peers ([bug 2020](bug-2020-upgrade-keeps-late-adoption-time.md)).
- **Tests.** `backup.TestRestoreStopsClusterThatPausedBetweenItsStartAndItsFormation` and `TestDrillDoesNotStopProductionThatResumedBetweenItsStartAndItsFormation`. The model and the simulator have no formation.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted this code. Both sequences remain as `backup.TestRestoreStopsBesideClusterThatPausedBetweenItsStartAndItsFormation`
  and `TestDrillDoesNotStopProductionThatResumedBetweenItsStartAndItsFormation`, which require that the restored members stop and the old cluster serves.
