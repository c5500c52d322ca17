# Bugs 712 and 713: beside an earlier release, a recovery gave up a running voter's writes

**Found by** a model tester. The fix of bug 695 had widened the first.

**Symptom.** The voter with the longest log was in `--endpoints`, but cut off from its peers. The command elected an old copy.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| 712 | Release 0.2.0 passes the command on without its age or the required log. Each such message counted as a new command that requires no log. | It does not replace a command of the last 100 election timeouts. | `raft.TestCommandFromFirstReleaseKeepsRequiredLog` |
| 713 | The status of an earlier release has no log position, which counted as an empty log. | The command fails if a member that asks for it does not hear such a voter. | `TestLogOfUnheardEarlierReleaseIsUnknown` |

**Cost.** There is no leader until that voter is reconnected or stopped.

**Limit.** A member that is not in `--endpoints` and gets the command only through 0.2.0 learns no required log.
`raft.TestCommandOnlyFromFirstReleaseKeepsWritesOfRunningVoter` is an expected failure.
If every recovering member runs an earlier release, the command also gives up those writes, as it did in four of four runs.
