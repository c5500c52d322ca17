# Bugs 712 and 713: beside an earlier release, a recovery gave up a running voter's writes

**Found by** a model tester. The fix of bug 695 had widened the first.

**Symptom.** The voter with the longest log was in `--endpoints`, but cut off from its peers. The command elected an old copy.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| 712 | Release 0.2.0 passes the command on without its age or the required log. Each such message counted as a new command that requires no log. | It does not replace a command of the last 100 election timeouts. | `raft.TestCommandFromFirstReleaseKeepsRequiredLog` |
| 713 | The status of an earlier release has no log position, which counted as an empty log. | The command fails if a member that asks for it does not hear such a voter. | `TestLogOfUnheardEarlierReleaseIsUnknown` |

Both fixes were incomplete. A member could get the command only through 0.2.0, and if every recovering member ran an earlier release, the command gave up those writes in four of four runs.

**Second fix.** Earlier releases ignore the required log, so the command now fails while any running voter has one (`cmd/steadykv/member_releases.go`). This replaced the fix of bug 713 and its test.
A member ignores a command from 0.2.0 unless it has a recent one. The tester's script passes with five combinations of releases, three of them with only earlier releases on the recovering members.

**Tests.** `faults.TestRecoveryWaitsForUpgradeOfEarlierRelease`, `TestOnlyRunningVoterOfEarlierReleasePreventsRecovery` and `raft.TestCommandOnlyFromFirstReleaseKeepsWritesOfRunningVoter`.

**Cost.** During an upgrade, the operator must start this release on the running voters before a recovery. On processes, with both releases, the absent member then rejoined on its earlier release, and the others could go back.
A hung voter of an earlier release blocks the command despite `--ignore-members` while its peers hear it. With its peer traffic blocked, the recovery succeeded beside both releases.

**What cannot be fixed.** The command of an earlier release, or a direct POST, makes members of that release accept their disks without any code of this one.
`raft.TestCommandOfEarlierReleaseKeepsWritesOfRunningVoter` is the expected failure.

`model/` cannot express the rule for messages of 0.2.0: it has no releases, and its command reaches all disks in one step. The simulator's random runs have no earlier release either,
so `sim.TestCommandOnlyFromFirstReleaseElectsNoOldCopy` injects that message. Without the rule, it loses a committed entry.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
