# Bug 2760: a member without its identity joined a replaced cluster (partly fixed)

- **Found by** a model tester of the fix of [bug 2740](bug-2740-added-member-joins-old-cluster.md). 0.5.0 has it too.
- **Symptom.** That of bug 2662, in a restored cluster, after two recoveries, after a join beside 0.5.0, and after an earlier repair of `lineage` (2 of 2 each).
- **Cause.** Three fixes in a row compared the ID of a forced cluster's predecessor, which few members know.
- **Fix** (`FollowsCluster`). Every member's lineage has its cluster's epoch, which exceeds that of each replaced cluster. A member with a quarantine refuses a cluster with an earlier one. The comparison of IDs is deleted.
- **Open,** by reading. The member has no epoch if `lineage` is lost too, or if a release before 0.5.0 formed its cluster. A restore under a clock that is too early can have a lower one (bug 1505).
- **Left to try.** The host record also has the epoch.
- **Tests.** The case "restored" of `backup.TestAddedMemberWithCorruptIdentityDoesNotJoinTheOldCluster`; the tester's seven cases hold. `formation.TestMemberWithoutALineageRefusesAReplacedCluster` is the expected failure.
