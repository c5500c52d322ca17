# Bug 1319: a degraded voter kept a healthy one in its zone from leading

- **Found by** a model tester of replicas and zones.
- **Symptom.** The healthy voter with the highest priority did not lead while another voter of its zone had a slow disk.
- **Cause.** A handoff for a priority waited, without a bound, for every voter in that zone or with at least that priority.
- **Fix.** It waits for 30 s from the start of a fault, which is time for the fault to reach the rest of the zone.
- **Kept.** If that fault has moved the leadership, the wait lasts until the voter is healthy or down, or a priority changes. A slow member must cause at most one leader change, and the manual now says so.
- **Tests.** `routing.TestHealthyVoterWithHighestPriorityLeadsBesideADegradedOneInItsZone` and `TestNewPriorityTakesEffectDuringTheFaultThatMovedTheLeadership`.
