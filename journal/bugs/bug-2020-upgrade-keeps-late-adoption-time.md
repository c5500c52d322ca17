# Bug 2020: an upgraded member reported its own start as the formation of its restored cluster (fixed)

- **Found by** a model tester, in the fix of [bug 1950](bug-1950-epoch-precedes-formation.md). No release has it.
- **Symptom.** 0.5.0 restored a cluster, one member joined late, and the cluster was upgraded before the old one reached that member. Both clusters then served, or a drill stopped production.
- **Cause.** 0.5.0 records the time at which the member joined. The upgraded member reported that as the cluster's, and corrected it only if its succession changed.
- **Fix** (`Identity.CorrectAdoptionTime`). Each start takes and records an earlier time that a peer reports. That survey can miss peers, so a member also asks all of them when it begins to serve, and keeps that result in memory.
  A time before the epoch is [ignored](bug-2030-fast-clock-moves-adoption-time.md). The result in memory is [lost at a restart](bug-2031-inherited-adoption-time-is-not-recorded.md).
- **Cost.** One write of the lineage file at a start that corrects the time. No format or message changes.
- **Limits.** The late time remains until the upgraded member has reached a peer that knows the formation's. A clock that is behind the epoch limits the correction ([bug 1990](bug-1990-listings-by-wall-clocks.md)).
- **Rejected.** A mark on the records of this release: 0.5.0 rejects a lineage file with another field.
- **Tests.** `member.TestMemberCorrectsLateAdoptionTime` and `formation.TestCorrectAdoptionTime`. The model and the simulator have no formation.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted this code and its tests.
