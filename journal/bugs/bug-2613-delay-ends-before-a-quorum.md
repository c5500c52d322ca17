# Bug 2613: the delay of an earlier release ended before a quorum was running

- **Found by** a model tester, as a remainder of [bug 2421](bug-2421-rollback-under-a-leader-of-0.5.0.md).
- **Symptom.** One upgraded voter and two of 0.5.0 returned to snapshots in cluster version 3, and the last booted 13 s late. A voter of 0.5.0 won, and revisions repeated in 6 of 8 rollbacks.
- **Cause.** The timeout of `delaysEarlierRelease` began at the first poll, when nobody could win.
- **Fix.** It begins at the first vote request, which shows that a quorum has granted a poll. The upgraded voter withholds that vote, and rejects later polls until the timeout. To the model, a withheld vote is a lost message.
- **Not chosen.** A timeout from each voter's first message depends on whether the late voter reaches the upgraded one before the candidate has its grant.
- **Cost.** The earlier release can run one campaign in vain, which delays the election by about one election timeout.
- **What remains.** The timeout also expires if the quorum fails again within it. That is part of bug 2421.
- **Test.** `raft.TestEarlierReleaseLosesUnverifiedElectionWithALateVoter` failed before the fix. The tester's script then reused no revision in 16 rollbacks, with boot delays of 3, 9 and 13 s.
