# Bug 2770: a reinstated member refused its own cluster (partly fixed)

- **Found by** a model tester of the fix of [bug 2760](bug-2760-member-joins-an-older-cluster.md), which caused it. No release has it.
- **Symptom.** After a return to the old cluster, the member that started last did not repair a corrupt `identity` (5 of 5).
- **Cause.** Each reinstated member takes its own start time as the epoch, and its peers merge that only at their next start.
- **Fix.** Two reinstated successions are not ordered.
- **Cost.** Bug 2760 stays open for a member of a reinstated cluster beside an earlier reinstated one.
- **Open.** A member that alone was reinstated still refuses, until a peer has restarted. Exempting every reinstated member would trade that for a wrong answer.
- **Left to try.** Running peers adopt the later succession.
- **Tests.** `formation.TestSuccessionFollowsOnlyAnEarlierCluster`; the tester's script of a full return holds. `TestOnlyReinstatedMemberDoesNotFollowItsOwnCluster` is the expected failure.
