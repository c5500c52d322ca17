# Bug 1518: by default, each leader change restarts every TTL (open)

- **Found by** a model, in [the design of lease checkpoints](../lease-checkpoints.md). etcd has the same default.
- **Symptom.** An abandoned lease never expires while the leader changes more often than its TTL.
- **Cause.** A new leader does not know when a lease was last renewed.
- **Why the default stays.** steadykv promises that a lease expires only after its full TTL under a continuously serving leader. In the test no leader serves for one TTL, so every rule that ends the lease there breaks that promise.
  That covers checkpoints by default, checkpoints for long leases alone, and deadlines that a handoff passes on. `LeaseCheckpoint=true` is the operator's choice of the weaker promise, in which the time under successive leaders adds up.
- **Test.** `faults.TestAbandonedLeaseExpiresAcrossLeaderChangesByDefault` is an expected failure.
