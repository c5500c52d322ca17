# Bug 2611: a stale host record raised the version past a late voter of 0.4.0

- **Found by** a model tester of the second fix of [bug 2120](bug-2120-rollback-to-version-3.md), which caused it. No release has it.
- **Symptom.** An upgrade was undone with volume snapshots. At a later power loss, four voters started the new release, and the fifth 0.4.0. With all five running, nothing was served (2 of 2).
- **Cause.** The records showed a lost jump, so a leader of four appended the rise. That entry needed the fifth voter, which could not accept it.
- **Fix** (`raiseCopyLimitAfterLostJump`). A voter with such a record applies the quorum rule of the higher version to the election already. It appends nothing until every voter has answered, or the operator has accepted the disks.
- **Cost.** The outage until then is the same.
- **Test.** `raft.TestLostJumpAppendsNothingUntilTheLastVoterReturns`. The tester's script holds. The rule only removes quorums, which the model covers as a higher copy limit; the simulator has no host records.
