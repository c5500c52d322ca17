# Bug 2441: a second outage lets the cluster version rise past a starting replica of 0.4.0 (open)

- **Found by** the model that fixed [bug 2422](bug-2422-version-wait-ends-before-quorum.md), as its limit. A model tester showed it on processes, in 2 of 2 runs. 0.5.0 keeps version 3.
- **Symptom.** Most voters lose power again during the 5 s wait for the replica. After their return the version rises at once, and the replica exits until it is upgraded.
- **Cause.** `quorumPollTime` is not reset when the quorum is lost before an election.
- **Kept,** because without that wait a rollback reuses revisions. The reset is left to try.
- **Test.** `raft.TestWaitForStartingMembersBeginsAgainAfterASecondOutage`, an expected failure.
