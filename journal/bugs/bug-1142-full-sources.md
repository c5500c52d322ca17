# Bug 1142: with many groups for each follower, a replica finds no other source (open)

- **Found by** a model, in the consensus tests only. Both cases pass at abf05e5c. They follow from the limits of 245f60b9, which protect the voters from bug 931.
- **No source.** A follower feeds 16 groups and the leader 2. With one of three voters down, the 19th group gets no entries. Each zone has at least one group.
- **A lagging source.** A follower with 5 subscribers rejects a replica while an earlier member of its group has a subscription there, or reports that it serves.
  So with 5 or more groups for each follower, a group can stay behind its first replica while that one lags or has a slow link. It does leave a frozen one.
- **Not fixed,** because starved replicas all seem to lag, and would return to the voters. A fix needs a measurement with a starved fleet.
- **Tests.** `raft.TestLearnersInManyZonesAreFedWithOneFollower` and `raft.TestGroupLeavesALaggingLearnerWhileTheVoterIsFull`.
