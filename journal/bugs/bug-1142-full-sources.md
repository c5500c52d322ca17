# Bug 1142: with many groups for each follower, a replica found no other source

- **Found by** a model, in the consensus tests only. Both cases follow from the limits of 245f60b9, which protect the voters from bug 931.
- **No source.** A follower fed 16 groups and the leader 2. With one of three voters down, the 19th group got no entries. A follower now has room for one replica of every group.
- **A lagging source.** A follower with 5 subscribers rejected a replica while an earlier member of its group had a subscription there, so the group stayed behind that member.
  A subscriber that lags by 1 s no longer counts as a source, if it is the only one. All replicas of a starved group lag, and so at most two of them are admitted beyond the limit.
- **Cost.** A sole follower sends one copy for each group, and a full one up to two, but at most 16 or the number of groups.
  `sim.TestStarvedLearnersDelayNoCommit` passes with its limits unchanged. No real fleet was measured.
- **Tests.** `raft.TestLearnersInManyZonesAreFedWithOneFollower` and `raft.TestGroupLeavesALaggingLearnerWhileTheVoterIsFull`.
