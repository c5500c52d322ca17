# Bug 2311: a rollback to cluster version 3 reused revisions although all members ran (fixed)

- **Found by** a model tester, in the fix of [bug 2120](bug-2120-rollback-to-version-3.md).
- **Symptom.** With a replica, or five voters that booted 0.4 s apart, up to 6 of 6 rollbacks continued from the old revision.
- **Cause.** The first entry rose and jumped only if every member had sent a message within one election timeout. Nothing waited for them.
- **Fix** (`awaitsVersionReports`). Such an election waits up to 5 s for every member, unless one holds version 3. After that, an absent replica no longer prevents the rise, as for any leader.
  The tester's cases of 3 voters and a replica, 1 voter and a replica, and 5 voters then reused no revision in 6 rollbacks each.
- **Cost.** In cluster version 3 without a hold, a reboot of most voters takes up to 5 s longer while a member is down. An absent voter remains part of bug 2120.
- **Test.** `raft.TestUnverifiedElectionInClusterVersion3WaitsForStartingMembers`. The model has no cluster versions.
