# Bug 1321: a cordon made a failover ten times as long

- **Found by** a model tester of replicas and zones.
- **Symptom.** If only a cordoned voter had the last writes of a dead leader, writes stopped for 0.8 to 1.1 s.
- **Cause.** A cordon counted as degradation, so the only voter that could win declined for a second.
- **Fix.** A healthy, cordoned voter campaigns one heartbeat interval and two round trips after a poll for a shorter log, unless it has granted another poll. It hands off once it leads.
  No rule for votes changed, and `model/` has no timers.
- **Result.** Five failovers took 0.12 to 0.17 s.
- **Rejected.** The same for a degraded voter. A deposed, lossy leader has the longest log, and one late poll of a healthy voter would elect it again.
- **Test.** `sim.TestFailoverIsFastIfOnlyACordonedVoterHasTheLog`.
