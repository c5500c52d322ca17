# Bug 706: a leader with an accepted old disk dropped a second command

**Found by** a model developer with the simulator (one seed of 2,500). It was not shown on real processes.

**Symptom.** Accepted old disks elected a leader, and one of them became full before the first commit. An unverified member could have completed the majority.
The leader's status named `accept-unverified-disks`, but the command had no effect.

**Cause.** While its old disk was accepted, the leader cleared the command at every tick, before it could pass it on.

**Fix.** It keeps a command for unverified disks, as other leaders do, for 10 s or until it commits. No rule of votes or commits changes.

**Test.** `raft.TestLeaderWithAcceptedOldDiskForwardsLaterCommand`. The seed passes on its commit with the fix.

**Cost.** None.
