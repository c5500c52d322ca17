# Bug 101: a recovery repeated a term

- **Found by:** the model tester `consensus`.
- **Symptom:** A member that missed `accept-unverified-disks` returned with other entries of the same term, served them and counted in quorums.
- **Cause:** An accepted unverified disk became verified, so the election skipped no terms. The model listed an accepted copy as an exceeded assumption and compared no terms across the command. The simulated operator refused whenever a disk was old.
- **Fix:** Acceptance is a flag of the process. Every election that needs it skips terms and records a recovery entry.
- **Test:** `raft.TestRecoveryWithUnverifiedCopyRepeatsNoTerm`. The model now accepts an unverified copy, and has counterexamples for both old rules.
- **Cost and limits:** The election waits one poll for absent voters. The simulator's oracle cannot forget commits, so it runs only recoveries that must lose nothing.

## Beside an earlier release

Such a member still verifies its own disk at the command, and that repeated a term. Now a peer that sees its disk change from unverified to verified without a leader
skips terms itself, before it answers (`internal/consensus/raft/earlier_release.go`). A higher term is always safe, so `model/` is unchanged.

- **Tests:** `raft.TestAcceptanceByEarlierReleaseRepeatsNoTerm`, and `TestRecoveryBesideEarlierReleaseRepeatsNoTerm` with both releases.
- **Cost:** A token that such a member redeems looks the same, so the term also jumps then.

That was incomplete. Members of earlier releases that are a majority by themselves run none of this code, and the election records no recovery entry.
So the command now [fails while a running voter has an earlier release](bug-712-recovery-beside-cut-off-voter.md), which `faults.TestRecoveryWaitsForUpgradeOfEarlierRelease` shows.

The bug remains with the command of an earlier release, or a direct POST. No fix is possible: either no code of this release runs, or a peer that starts after the command sees a verified disk,
exactly as after a process restart, which must count. `raft.TestUnobservedAcceptanceByEarlierReleaseRepeatsNoTerm` is the expected failure.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
