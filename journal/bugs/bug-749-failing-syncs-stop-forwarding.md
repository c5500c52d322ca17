# Bug 749: a member whose syncs keep failing forwards nothing (open)

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** During 45 s of failing syncs, the member's one-endpoint clients lost 20 of 20 leases, in two runs. A hung disk cost none.

**Cause.** After a failed sync the member restarts, and opening its directory needs a sync. It has no peer sessions or routes until that succeeds.

**No fix was tried.** Forwarding would need the identity, membership and auth state of a directory that is not open. The member is not ready meanwhile, like a dead one, and etcd exits.
The member could instead postpone its restart, like one with a hung disk, until the sync of a new file succeeds. But it would then run for long with some of its workers ended, which the simulator does not model,
and only a restart replaces an unreadable directory. `faults.TestMemberRestartsOnItsDataAfterFailedSync` requires the restart.

**Expected failure.** `faults.TestMemberWhoseSyncsKeepFailingForwardsWrites`.
