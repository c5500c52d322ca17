# Bug 1510: restored members wait for one that died during their formation (open)

**Found by** a model, and first recorded in [After a lost quorum](../lost-quorum.md#a-restored-majority).

**Symptom.** A restored member dies in the few rounds of the agreement on the cluster ID. The others are a majority, but form no cluster until it returns or they are restarted.

**Cause.** A process never drops an initial member from its tentative ID. That rule keeps two majorities from forming two clusters.

**Fix.** None was tried.

**Test.** `formation.TestRestoredMajorityFormsAfterAnInitialMemberDiesDuringFormation`, an expected failure.
