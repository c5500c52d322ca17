# Bug 2721: a forced member with a corrupt identity refused its own cluster

- **Found by** a model tester of the fix of [bug 2710](bug-2710-twice-forced-member-joins-old-cluster.md). It is the remainder of bug 2500; the member exited before that fix too.
- **Symptom.** The member exits instead of repairing itself, if its peers joined under 0.5.0 or the cluster is a forced copy beside its source (2 of 2 each).
- **Cause.** Such peers report no predecessor, so the member cannot tell them from the old cluster.
- **Fix.** That of [bug 2760](bug-2760-member-joins-an-older-cluster.md).
- **Test.** The case "forced member" of `backup.TestRepairOfForcedClusterBesideMembersOfTheLatestRelease`. The tester's two cases hold.
