# Bug 2223: `check-config` missed two errors of an empty member

**Found by** a model tester of the operator's tools.

**Symptom.** It gave no warning for `--initial-disk-copies=0` with `--max-cluster-version=3`, or for `--initial-cluster-state=existing` without another member. Both stop an empty member's start.
The manual also omitted that a restore's list of one member does not override the server's, and that a continuous backup needs `--replaces-cluster` after a restore or a forced cluster.

**Cause.** Only the formation checks those settings.

**Fix.** `check-config` warns of both. They are no errors, because they are valid for a member with data. The manual has the missing steps.

**Test.** `deployments.TestCheckConfigWarnsOfSettingsThatStopAnEmptyMember`.
