# Bug 1510: restored members wait for one that died during their formation (partly fixed)

**Found by** a model, and first recorded in [After a lost quorum](../lost-quorum.md#a-restored-majority).

**Symptom.** A restored member dies in the few rounds of the agreement on the cluster ID. The others are a majority, but form no cluster until it returns or they are restarted.

**Cause.** A process never drops an initial member from its tentative ID. That rule keeps two majorities from forming two clusters.

**Fix** (`formation.formWithAbsentMember`). The others keep the absent member in the ID, and form that cluster once a majority has reported no other ID. Any other cluster would need a report from one of that majority.
A member without an ID adopts one that includes it. The absent member returns as an initial one, also if it had formed the cluster before it died.

**Rejected.** Dropping the member after a timeout. If it had formed the first cluster, it would return with another cluster ID, and perhaps a later epoch.

**Cost.** One byte in the description.

**Open.** Members that run 0.5.0, have restarted, or had already proposed a cluster without the dead one do not count. If the rest is no majority, they still wait for its return or their restart. `formation.TestRestoredMajorityFormsAfterALateMemberDiesDuringFormation` is the expected failure. Ballots, as in Paxos, are left to try.

**Tests.** `formation.TestRestoredMajorityFormsAfterAnInitialMemberDiesDuringFormation`. `TestMajoritiesOfRestoredMembersFormOneCluster` checks the agreement with lost and delayed responses.
