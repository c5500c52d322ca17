# Bug 101: a recovery repeated a term

- **Found by:** the model tester `consensus`.
- **Symptom:** A member that missed `accept-unverified-disks` returned with other entries of the same term, served them and counted in quorums.
- **Cause:** An accepted unverified disk became verified, so the election skipped no terms. The model listed an accepted copy as an exceeded assumption and compared no terms across the command. The simulated operator refused whenever a disk was old.
- **Fix:** Acceptance is a flag of the process. Every election that needs it skips terms and records a recovery entry.
- **Test:** `raft.TestRecoveryWithUnverifiedCopyRepeatsNoTerm`. The model now accepts an unverified copy, and has counterexamples for both old rules.
- **Cost and limits:** The election waits one poll for absent voters. A member of an earlier release still verifies its own disk at the command. The simulator's oracle cannot forget commits, so it runs only recoveries that must lose nothing.
- **Expected failure:** `TestRecoveryBesideEarlierReleaseRepeatsNoTerm`: the recovery repeats a term if the member with the unverified copy runs 04687cf.
