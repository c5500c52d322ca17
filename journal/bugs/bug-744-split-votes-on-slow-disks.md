# Bug 744: repeated split votes on slow disks

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** With syncs of 1.2 s and two of three members rebooted, there was no leader for up to 44 s.

**Cause.** The quorum needed every voter. Two members granted each other's polls, and waited for the third disk. Its grant let one campaign, which its peers saw only after a sync.
The other still counted that member's pre-vote, and campaigned in the same term. Their syncs then ended together, so this repeated.

**Fix.** A member that begins a campaign rejects the polls that it had granted (`raft/pre_vote_revocation.go`). Pre-votes do not affect safety, and `model/` has none.

| Measurement | Before | After |
|---|---|---|
| Terms for 100 elections in `raft.TestSlowUnverifiedDisksRarelySplitTheVote` | 1,072 | 100 |
| The tester's script | 5 elections, up to 16 terms and 41.3 s | 20 elections, up to 2 terms and 6.1 s |

**Cost.** At most one more datagram per peer and campaign, of an existing type.

**Limit.** An earlier release revokes nothing. Beside one such voter, a model tester measured up to 22 s without a leader.
`raft.TestSlowDisksBesideEarlierReleaseRarelySplitTheVote` is the expected failure.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
