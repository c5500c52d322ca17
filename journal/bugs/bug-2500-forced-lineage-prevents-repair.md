# Bug 2500: a member of a forced cluster did not repair a corrupt identity (fixed)

- **Found by** a model, by reading after the fix of [bug 2392](bug-2392-unrecognized-rivals.md), which extended it from the forced member to the added ones.
- **Symptom.** The member quarantined its data, and then exited because `--initial-cluster` supposedly named no other member.
- **Cause.** The quarantine leaves the lineage. Its forced state made the unformed member list only itself.
- **Fix.** Only a directory with a restored state does that. A member that joins without one replaces the source in its lineage.
- **Test.** `backup.TestMemberOfForcedClusterRepairsItsCorruptIdentity`.
