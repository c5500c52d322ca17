# Bug 1591: a forced member at a new peer URL ignored later logs

- **Found by** a model tester, as a lead.
- **Symptom.** `--force-new-cluster` at a new peer URL formed its cluster beside a running member with a later log, unless `--initial-cluster` listed that member.
- **Cause.** It asked only the members of a cluster with which it has a peer URL in common.
- **Fix.** It also asks the other members of its former membership. If one of them serves the earlier cluster, it is a copy for a drill, and proceeds as before.
  The first version accepted any serving cluster ([bug 1673](bug-1673-second-forced-member-at-new-url.md)).
- **Test.** `backup.TestForcedMemberAtNewURLWaitsForLaterLog`, and `faults.TestCopiesOfAllMembersContinueWithForcedCluster` for the drill.
- **Cost.** Such a member sends queries to its former peers, and starts up to 2 s later if one is unreachable.
- **Limit.** At a new URL, a replica that has not yet noticed the loss of its voters makes it skip the check.
