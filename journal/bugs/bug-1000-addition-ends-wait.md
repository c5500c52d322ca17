# Bug 1000: a `member add` made an old copy of a sole voter serve (fixed)

- **Found by** a model that read f2c20e43. No release has the bug.
- **Symptom.** After a growth to three, the first disk was rolled back and its peers were down. One `member add` ended its wait, and an acknowledged key was missing.
- **Fix.** The rule is removed. [etcd's habits](../etcd-habits.md#growth-from-one-member) has the options and the cost.
- **Test.** `deployments.TestOldCopyOfSingleVoterKeepsWaitingAfterAnAddition`.
