# Bug 721: a follower with the default timeouts kept losing a leader with raised ones

**Found by** a model tester. 04687cf has it too.

**Symptom.** `--heartbeat-interval=500` was removed one member at a time, as the manual advises. In an idle cluster,
the restarted follower failed 25 of 40 `/health` checks with `RAFT NO LEADER`.

**Cause.** A follower does not know its leader's interval. With the defaults, probes replace heartbeats for only 100 ms.

**Fix.** A leader sends heartbeats at least every 100 ms, which is etcd's default. A longer `--heartbeat-interval` still raises that member's timeouts.
Until it is upgraded, a leader of an earlier release keeps its interval.

**Test.** `raft.TestFollowerWithDefaultTimeoutsKeepsLeaderWithRaisedOnes`. `model/` has no timers.

The shifted random sequence failed `sim.TestLeasesExpireWithRareHeartbeatsOnLongLinks`, whose workload could renew or revoke the lease
that had to expire. It now grants a lease that nothing renews, with the same limit, and still fails without `pollQuorum`. A model reviewer found it as strict.

**Cost.** At most ten heartbeats a second to each peer, beside its 100 probes.

**Limit.** The expected failure `TestFollowerWithDefaultTimeoutsIsHealthyBesideEarlierRelease` shows the bug under a leader of 04687cf. Its control, with a leader of this release, passes.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
