# Bug 786: the simulator took a later version for a copy of an earlier one

**Found by** a model developer, in simulator seeds 96004862 and 97013088.

**Symptom.** "No value is lost" failed: a member reported a version as damaged on every member, although the fault had damaged it on one.

**Cause.** The report was right. A put with `IgnoreValue` had repeated the value of revision 41 at revision 117. One of two members had imported only the later version, and its backfill had not ended.
The fault found those bytes on both disks, so it took the value as repairable, and damaged the only copy of revision 41.

**Fix.** If no other member has its complete history, the oracle counts the value's copies on their disks, and takes as many of the oldest versions as lost as all of them lack.
The other versions must still be repaired. The faults are unchanged, and both seeds pass.

**Test.** `sim.TestEarlierVersionIsLostOnlyIfNoOtherMemberStoresIt`.

**Cost.** None. Only the simulator changed.

**Review.** A model reviewer found the original wrong. The replacement also waived a version that a backfilling member held, and has that reviewer's correction.
