# Bug 2441: a second outage lets the cluster version rise past a starting replica of 0.4.0 (fixed)

- **Found by** the model that fixed [bug 2422](bug-2422-version-wait-ends-before-quorum.md), as its limit. A model tester showed it on processes, in 2 of 2 runs. 0.5.0 keeps version 3.
- **Symptom.** Most voters lose power again during the 5 s wait for the replica. After their return the version rises at once, and the replica exits until it is upgraded.
- **Cause.** `quorumPollTime` is not reset when the quorum is lost before an election.
- **Fix** (`awaitsVersionReports`). The wait ends only once the processes that have been known for 5 s are a quorum. The tester's script then kept version 3.
- **Rejected.** Resetting the timeout after each poll without a quorum would never end it beside a needed voter whose disk stalls.
- **Cost.** While a member is absent in version 3, a needed voter that restarts within every 5 s prevents the election.
- **Test.** `raft.TestWaitForStartingMembersBeginsAgainAfterASecondOutage`, which was the expected failure.
