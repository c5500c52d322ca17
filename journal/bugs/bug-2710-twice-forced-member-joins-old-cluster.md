# Bug 2710: a member that was forced twice still joined the old cluster

- **Found by** a model tester of the fix of [bug 2662](bug-2662-forced-member-joins-old-cluster.md). No release has it.
- **Symptom.** That of bug 2662, after two uses of `--force-new-cluster` (2 of 2).
- **Cause.** The member refused only its latest predecessor, which is all that the lineage names.
- **Fix.** It joins only a cluster that reports the same predecessor.
- **Cost.** Members that joined under 0.5.0 report none, so a forced member exits beside them, as in that release, and must be replaced.
- **Test.** `backup.TestForcedMemberWithCorruptIdentityDoesNotJoinTheOldCluster`, case "forced twice". The tester's script holds.
- **Later.** The rule of [bug 2760](bug-2760-member-joins-an-older-cluster.md) has replaced this one, and its costs.
