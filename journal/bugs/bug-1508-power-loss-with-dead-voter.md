# Bug 1508: a power loss that destroys one voter needs the operator (open)

**Found by** a model, and first recorded in [bug 127](bug-127-unnoticed-old-disks.md).

**Symptom.** All members lose power, and one does not return. The others have every write, but serve only after `steadykv member accept-unverified-disks`.

**Cause.** They have the disks and messages of members that returned to older copies, which would lose the absent voter's writes. A lower number of [disk copies](../disk-copies.md) trades the wait for that loss.

**Test.** `faults.TestMajorityServesWithoutTheOperatorAfterAPowerLossThatDestroysAVoter`, an expected failure.
