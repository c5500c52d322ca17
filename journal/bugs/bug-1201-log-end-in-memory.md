# Bug 1201: status ranked a remaining member by entries in its memory

- **Found by** a model tester.
- **Symptom.** After a lost quorum, the manual's procedure chose a member with a full or hung disk, and kept 10 of 301 keys. Another remaining member had 300.
- **Cause.** Status and the description for a forced member reported the end of the log in memory, which a stop discards. A replica reported none, and a member that did not answer was not mentioned.
- **Fix.** Both report `raft.Core.GetDurableWriteEnd`, also on learners. Status says which entries are only in memory, and names each member whose log it does not know.
  A forced member waits for one that is loading or paused, and logs those that do not answer. `accept-unverified-disks` keeps requiring the entries in memory, because its members keep running.
- **Rejected.** Making the forced member wait for unreachable members: the flag exists for those.
- **Tests.** `backup.TestRemainingMembersAreRankedByTheirDisks`, `TestClusterContinuesFromReplicaWithLatestLog` and `TestForcedMemberWaitsForPausedMember`. The simulator checks that the reported entry is synced.
- **Cost.** A program that accepts connections at a lost member's peer URL and never answers delays the forced member until it is stopped. The log of a member that runs 0.5.0 counts as unknown.
- **Script.** The tester's script now chooses m2, and then aborts because it exports that running member. Without the export, it finds 300 keys with both faults.
