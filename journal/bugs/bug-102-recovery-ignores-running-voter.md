# Bug 102: a recovery gave up the writes of a running voter

- **Found by:** the model tester `consensus`.
- **Symptom:** The command exited with 0 beside a voter that was loading or paused, or whose disk was hung, full or slow, and its writes were lost.
- **Cause:** That voter answered no poll, a shorter log could win after 2 s, and the command ignored failed endpoints and unlisted members.
- **Fix:** A stalled voter reports its log. The command first reads every status, fails if a log is unknown, and passes the longest log on. No timeout lets a shorter log win.
  It asks the voters outside `--endpoints` at their advertised client URLs. The kernel of a paused process accepts the connection, and the request times out. A timeout on a reused connection counts alike.
- **Test:** `raft.TestRecoveryWaitsForLongestLogOnHungDisk`, `sim.TestOperatorLosesNoWriteOfMemberWithHungDisk`, `faults.TestRecoveryFailsWhileLogOfRunningMemberIsUnknown`,
  `faults.TestRecoveryProceedsWithoutIgnoredMember`, `TestOnlyAnUnlistedVoterOfTheClusterCounts`, `TestTimeoutOnReusedConnectionIsNoStoppedMember`.
- **Cost:** There is no leader until that voter is repaired, stopped or named in `--ignore-members`.
- **Limit:** A voter that neither its peers nor the command can connect to counts as stopped. A suspended or isolated machine and a destroyed one send the same packets, none,
  and the command exists to recover from the second.
  Any rule that lets the command succeed beside a destroyed voter therefore succeeds beside an isolated one. The command prints the members that count as stopped.
  A failed TLS handshake shows a running process, so the command refuses beside an unlisted voter whose certificate it rejects.
- **Scripts:** Three scripts of bugs 101 and 103 leave a cut-off, running voter out of `--endpoints`. The command now refuses that, so they end in their set-up. With `--ignore-members` added, all three hold.
