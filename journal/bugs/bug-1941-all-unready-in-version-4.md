# Bug 1941: in cluster version 4, all members were unready together after a power loss

**Found by** a model tester, in the review of [the rolling restart](../rolling-restart.md). It was never released.

**Symptom.** Five members with `--max-cluster-version=4` and 800 clients were down for 38 s. The first one passed `/readyz` 8-9 s after `/health`.

**Cause.** Below cluster version 5, any peer with 64 connections made readiness wait while connections arrived. After an outage they arrive on all members at once.
That wait is needed only beside a member of 0.5.0, which does not delay its own stop.

**Fix.** Below version 5, a member asks every peer that it hears, and waits only if one does not answer. A member that is not heard counts as such a peer for 2 s.
In the tester's case, all five members were then ready at once.

**Limit.** If a member stays down, all others can be unready together for those 2 s.

**Tests.** `TestReadinessIgnoresArrivalsBesideCurrentMembersInClusterVersion4` in `test/clients`. `TestUpgradedMemberAwaitsTheReturnOfAFleet` in `test/upgrade`
shows that the wait remains beside 0.5.0, with the fleet on an old member and on an upgraded one.
