# Bug 2662: a forced member with a corrupt identity joined the old cluster

- **Found by** a model tester of the fix of [bug 2500](bug-2500-forced-lineage-prevents-repair.md), which caused it. No release has it.
- **Symptom.** The member's `--initial-cluster` still listed the old members. When they started, it joined them, and a read lacked its acknowledged write (5 of 5).
- **Cause.** Without its identity, the member joined whichever cluster its flags led to. Its lineage still named the replaced one.
- **Fix** (`formCluster`). A member of a forced cluster that has a quarantine exits unless it finds [its own cluster](bug-2710-twice-forced-member-joins-old-cluster.md).
- **Cost.** Until the old members answer, it waits for them, where 0.5.0 exited. To repair it, list the forced cluster's members in that flag.
- **Test.** `backup.TestForcedMemberWithCorruptIdentityDoesNotJoinTheOldCluster`. The tester's three cases hold.
