# Bug 102: a recovery gave up the writes of a running voter

- **Found by:** the model tester `consensus`.
- **Symptom:** The command exited with 0 beside a voter that was loading or paused, or whose disk was hung, full or slow, and its writes were lost.
- **Cause:** That voter answered no poll, a shorter log could win after 2 s, and the command ignored failed endpoints and unlisted members.
- **Fix:** A stalled voter reports its log. The command first reads every status, fails if a log is unknown, and passes the longest log on. No timeout lets a shorter log win.
  It asks the voters outside `--endpoints` at their advertised client URLs. The kernel of a paused process accepts the connection, and the request times out. A timeout on a reused connection counts alike.
- **Test:** `raft.TestRecoveryWaitsForLongestLogOnHungDisk`, `sim.TestOperatorLosesNoWriteOfMemberWithHungDisk`, `faults.TestRecoveryFailsWhileLogOfRunningMemberIsUnknown`,
  `faults.TestRecoveryProceedsWithoutIgnoredMember`, `TestOnlyAnUnlistedVoterOfTheClusterCounts`, `TestTimeoutOnReusedConnectionIsNoStoppedMember`.
- **Cost:** There is no leader until that voter is repaired, stopped or named in `--ignore-members`.
- **Silent voters:** An isolated machine and a destroyed one send the same packets, none, so no rule can detect which it is. The command used to count both as stopped.
  It now refuses until `--ignore-members` names each voter whose client URL neither accepts nor refuses the connection, or does not resolve. Its error has that flag with all such names.
  A recovery is still one command, but a script of 0.5.0 needs the flag when a machine is off. The test is `TestRecoveryNeedsConsentForASilentVoter`.
- **Silent learners:** They need `--ignore-members` too. A learner can have the longest log, and the running disks can lack its promotion. The case "silent replica" of that test fails without the fix.
- **Open:** A running voter still counts as stopped if its advertised client URL refuses or resets the connection, as behind a rejecting firewall, a TCP proxy or a loopback URL that no other member advertises ([bug 2391](bug-2391-silent-voter-with-shared-url.md)).
  So does a silent one that the running disks do not list. The HTTP request alone checks nothing. The command prints the members that count as stopped.
  `faults.TestRecoveryGivesUpNoWriteOfARunningVoterThatIsUnreachable` is the expected failure.
- **Left to try:** Require the name of every absent voter, also after a refused connection. A model built that, by deleting the condition `isSilent`: the expected failure then passes, as do 15 other recovery tests of `test/faults`.
  It is not adopted, because the command of 0.5.0's manual then fails beside every stopped voter, and an operator who names the unreachable voter loses the same writes.
  Keep the log of a voter that returns with given-up writes, so that they can be exported. A proof that excludes detection excludes neither.
- **TLS:** A failed TLS handshake shows a running process, so the command refuses beside an unlisted voter whose certificate it rejects.
- **Scripts:** Three scripts of bugs 101 and 103 leave a cut-off, running voter out of `--endpoints`. The command now refuses that, so they end in their set-up. With `--ignore-members` added, all three hold.
