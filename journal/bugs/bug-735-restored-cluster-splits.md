# Bug 735: a restored cluster and the one that it had replaced both served

**Found by** a model tester. An attempt to fix [bug 681](bug-681-lost-machines-stop-restored-cluster.md) caused it.

**Symptom.** Two survivors of five were restored, and the three lost machines booted again. All five old endpoints were ready, and 40 of 100 reads missed the client's preceding put.

**Cause.** The attempt let restored members ignore the cluster that they had replaced.

**Fix.** It was undone, because an outage is better than wrong answers. The cost is that bug 681 stays open.

**Test.** Since the [replaced cluster stops](../restore-succession.md), only a quorum of release 0.4.0 makes restored members exit (`TestQuorumOfPreviousReleaseStopsRestoredMembersThatListIt`).
