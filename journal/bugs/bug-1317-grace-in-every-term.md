# Bug 1317: with lease checkpoints, a lease whose carrier stays down never expires

- **Found by** a model tester of the replicas.
- **Symptom.** The member that took the last renewal stayed down, and the leader changed every 25 s. A lease of 20 s still existed after 155 s, so its lock was never released.
- **Cause.** Each term began the carrier's [grace](../lease-grace.md) again. That whole TTL preceded the next checkpoint, so no term wrote one.
- **Fix.** With checkpoints, the time that changes of the leader have added since the last renewal is deducted from the grace. So grace never moves an expiry beyond two TTLs after that renewal.
  Nothing new is logged: only a member that has run since the renewal knows the carrier, and it knows the time too.
- **Cost.** 8 bytes for each lease. With checkpoints, time without a leader can use up grace, but never the TTL.
- **Tests.** `lease.TestCheckpointsBoundALeaseWhoseCarrierStaysDown` fails without the fix. `TestLeaseOfAFailedLeaderKeepsTwoTTLsWithCheckpoints` shows that the grace remains.
