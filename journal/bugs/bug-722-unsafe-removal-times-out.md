# Bug 722: with a raised election timeout, an unsafe `member remove` timed out

**Found by** a model tester. 04687cf has it too.

**Symptom.** With `--election-timeout=1000`, etcd's default, a removal that would leave no active quorum ended after 7 s as
`request timed out`, whose outcome is unknown, instead of `FailedPrecondition`.

**Cause.** The voters had 21 election timeouts to sync the probe's entry. That wait covers disks, which the election timeout does not describe.

**Fix.** The unit is at most 200 ms, as for the margins of bug 307.

**Test.** `raft.TestUnsafeRemovalIsRejectedInTimeWithAnyElectionTimeout`.

**Cost.** With a raised timeout too, a change is refused if the remaining voters need 4.2 s longer than the leader to sync the probe's entry.
Under load that entry also waits for the sync in progress: a model tester saw a safe removal refused with follower syncs of 2.5 s.
