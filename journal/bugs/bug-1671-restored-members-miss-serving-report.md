# Bug 1671: restored members missed the report for which one of them exited

- **Found by** a model tester, in the fix of [bug 1552](bug-1552-restore-forgets-serving-report.md). Release 0.5.0 has it too.
- **Symptom.** Three members were restored by mistake, and one exited because production served. Production was paused 2 s later. The other two formed a cluster without an acknowledged key, which then stopped production.
- **Cause.** A member queries the earlier cluster only after its dial wait, and while enough initial members run. The first exit delayed the others' first query by about 4 s.
- **Fix** (`member/restore_gate.go`). The member writes `conflict`, adds the report to its description, and exits once every running initial member has adopted it, or after 6 s.
  It has seen a majority of the initial members, so those that start later are too few to form the cluster.
- **Rejected.** A delay alone: production can fail before the others' dial wait ends. A final report before enough members run: members could not be restored one after the other.
- **Tests.** `backup.TestAllMistakenlyRestoredMembersExitOnFirstServingReport` and `formation.TestFinalReportAppliesOnlyToInitialMembersOfSameRestore`.
- **Cost.** Two fields at the end of the description, which earlier releases ignore. The exit takes up to 6 s longer beside a paused, loading or 0.5.0 initial member.
- **Limit.** An initial member that runs 0.5.0, or is paused or cut off for those 6 s, does not adopt the report. One that starts after the exits waits, without `conflict`.
