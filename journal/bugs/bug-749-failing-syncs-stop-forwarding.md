# Bug 749: a member whose syncs keep failing forwarded nothing

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** During 45 s of failing syncs, the member's one-endpoint clients lost 20 of 20 leases, in two runs. A hung disk cost none.

**Cause.** After a failed sync the member restarts, and opening its directory needs a sync. It has no peer sessions or routes until that succeeds.

**Fix.** The member hands off, and then postpones its restart until the sync of a temporary file stops failing, which it tries every second. Meanwhile it stores and acknowledges nothing,
fails `/readyz`, passes `/livez` and serves or forwards calls, exactly as with a hung disk. It restarts anyway after 5 s without another leader, so a fault of all disks ends as before.
In the simulator, a process now runs for up to 5 s after its failed sync.

It also restarts if no file opens ([bug 2320](bug-2320-shut-down-file-system-stays-busy.md)).

**Limit.** A process that starts on such a disk, or has restarted for lack of a leader, forwards nothing: that needs the identity, membership and auth state of a directory that is not open.

**Tests.** `faults.TestMemberWhoseSyncsKeepFailingForwardsWrites` and `TestFollowerOfThreeWhoseSyncsKeepFailingForwardsWrites`. `recoverFromFailedSync` demanded the restart during the fault; it now demands that only if all members fail, and otherwise after the fault.
`TestMemberRestartsWhileItsFileSystemIsShutDown` demands it of a leader and a follower during a fault.
