# Bug 2713: an added member of a forced cluster refused its repair

- **Found by** a model tester of the fix of [bug 2710](bug-2710-twice-forced-member-joins-old-cluster.md), which caused it. No release has it.
- **Symptom.** All its peers had joined under 0.5.0. After a corrupt `identity`, it exited at each start (2 of 2).
- **Cause.** Those peers report no predecessor, which counted as another cluster.
- **Fix.** Only the forced member itself has that check. An added one [refuses only the predecessor](bug-2740-added-member-joins-old-cluster.md).
- **Test.** The case "added member" of `backup.TestRepairOfForcedClusterBesideMembersOfTheLatestRelease`. The tester's script holds.
- **Later.** The rule of [bug 2760](bug-2760-member-joins-an-older-cluster.md) has replaced this one, and its costs.
