# Bug 1552: a restored member forgot that production serves

- **Found by** a model tester, in the fix of [bug 1422](bug-1422-replica-stops-restored-members.md).
- **Symptom.** Members that were restored by mistake knew that production serves. Production was paused 2 s later, and they formed a cluster that then stopped it.
- **Cause.** Every report had to last for 5 s, and one round without a response ended it.
- **Fix** (`formation/serving_reports.go`). A voter's report stops the restored member at once, as in release 0.5.0. Only those of learners are provisional, and any that a forced member gets after
  it has waited for a loading or paused member. Such a report stops the member after 5 s, unless its sender has answered that it no longer serves, while no member was paused.
- **Rejected.** Waiting only for paused members: a crash of production would still have opened the gate.
- **Tests.** `backup.TestMistakenRestoreDoesNotReplaceProductionThatPausesAfterItsReport` and `formation.TestOnlyItsSenderWithdrawsProvisionalReport`.
- **Cost.** As in 0.5.0, a remaining voter that has not yet noticed the loss of its quorum stops a restored member. So does a replica that is stopped before it has withdrawn its report.
- **Incomplete.** This fix and its test covered one restored member. With several, the first exit let the others form during an outage, as in release 0.5.0 ([bug 1671](bug-1671-restored-members-miss-serving-report.md)).
- **Limit.** If only replicas have reported, and the voters then refuse connections, the restore proceeds. That is the history of bug 1422.
