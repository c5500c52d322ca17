# Bug 102: a recovery gave up the writes of a running voter

- **Found by:** the model tester `consensus`.
- **Symptom:** The command exited with 0 beside a voter that was loading, or whose disk was hung, full or slow, and its writes were lost.
- **Cause:** That voter answered no poll, a shorter log could win after 2 s, and the command ignored failed endpoints.
- **Fix:** A stalled voter reports its log. The command first reads every status, fails if a log is unknown, and passes the longest log on. No timeout lets a shorter log win.
- **Test:** `raft.TestRecoveryWaitsForLongestLogOnHungDisk`, `sim.TestOperatorLosesNoWriteOfMemberWithHungDisk`, `faults.TestRecoveryFailsWhileLogOfRunningMemberIsUnknown`.
- **Cost and limits:** There is no leader until that voter is repaired or stopped. A paused or cut-off member that is not in `--endpoints` counts as stopped.

`TestRecoveryFailsWhileAnUnlistedMemberIsPaused` is an expected failure.
