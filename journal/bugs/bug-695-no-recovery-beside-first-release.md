# Bug 695: a recovery could not elect a member of release 0.2.0

**Found by** a model tester. The first fix of bug 101 caused it, so no release has it.

**Symptom.** After a power loss during an upgrade, two of three members returned, and the one on 0.2.0 had the longer log.
`accept-unverified-disks` failed, and named the other member as having the longest log.

**Cause.** An accepted disk stays unverified and sets a flag, which 0.2.0 ignores. The status of that release has no log position.

**Fix.** An accepted disk reports itself as verified in its responses to 0.2.0. It skips terms before the first such vote, because that candidate would not.
`model/` is unchanged: the same disks count as in any recovery, in a skipped term. The error names no member while a log is unknown.

**Test.** `faults.TestRecoveryElectsEarlierReleaseWithLongestLog`.

**Cost and limits.** The election takes one more poll. That candidate does not wait for the logs of other voters; only its voters compare it with the logs that they knew at the command.
