# Bug 790: after an overwritten version rise, the former leader cannot go back (open)

**Found by** a model tester, in 3 of 3 runs at each of d2d068d, 158964e and 04687cf. The runs without a rise passed.

**Symptom.** The leader stored the rise and crashed before a follower had it. A member with `--max-cluster-version=1` then held the version, and the entry was overwritten.
All five members reported cluster version 1, and four went back to 0.2.0. That release refused the former leader's directory: "newer format: version 3".

**Cause.** `formatFile` raises the directory's version before the log stores the entry, and does not lower it when the entry is overwritten.
By reading, `Core.updatePeers` also sets `usesGenerations` for the uncommitted configuration, so the hard state can have version 2.

**Why it is open.** No fix was tried: it was found too late to test one. Lowering the format file alone is probably not enough, because the log can still hold records of the later version.

**Workaround.** Empty that member's directory and start the earlier release, as in [the manual](../../docs/upgrade.md#going-back). This worked in 7 of 7 runs with five processes: four back to 0.2.0 and three to 04687cf,
with that member first or last. It kept its ID, and all members had every key and the same hash. An eighth run ended in its set-up, because leadership moved before the rise.

**Test.** `storage.TestOverwrittenVersionRiseKeepsFormatVersion` is the expected failure, and `TestOverwrittenConfigurationKeepsFormatVersion` its control.
They check only the format file, so a fix must also be tried with the earlier releases.
