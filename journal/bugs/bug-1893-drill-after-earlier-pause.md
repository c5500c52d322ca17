# Bug 1893: a drill stopped production because of a pause long before their first contact (partly fixed)

- **Found by** a model tester, in the second fix of [bug 1204](bug-1204-old-cluster-outlives-restore.md). No release has it.
- **Symptom.** A drill formed behind a packet filter, at the URL of a stopped replica. Production paused for 3 s and served again. Without the filter, all its voters exited.
- **Cause.** Any outage since the restore counted, because a member knew only its current serving period.
- **Fix** (`formation/serving_periods.go`). A member keeps up to 32 earlier periods, reports them in its description, and inherits them after a restart. Only an outage at the formation stops the cluster.
- **Cost.** The description grows by 16 bytes for each period, which 0.5.0 ignores. An old cluster that served at the formation and paused later keeps serving, as in 0.5.0. That is part of bug 1204, and has the same inputs as this bug.
- **Open.** The periods are in memory, so a restart of all members before the first contact counts as an outage at the formation. A periodic record on disk is left to try.
  A drill that forms during an outage has the inputs of a real restore.
- **Why the rule stays.** Without it, an old cluster that was down through a real restore serves beside it for good, and one side's writes are lost. That is worse than a stop, which keeps all data,
  names its remedy, and needs a drill at a URL that production lists.
- **Tests.** `backup.TestDrillDoesNotStopProductionThatPausedAfterItFormed` and `formation.TestServingPeriodsKeepTheLongestOutages`. `backup.TestDrillDoesNotStopProductionThatRestartedAfterItFormed` is the expected failure.
  The model and the simulator have no formation.
- **Second fix.** With [the rule of the first meeting](../restore-succession.md#the-first-meeting-decides), no outage before the first contact counts, and the drill stops. The test is `backup.TestDrillDoesNotStopProductionThatHadAnOutageAfterItFormed`.
- **What remains.** Production stops if the drill already answers when an outage ends. `backup.TestDrillThatAppearsInOutageDoesNotStopProduction` is the expected failure.
  If the two have exchanged no message before, production has the files and messages of the old cluster in [bug 1204](bug-1204-old-cluster-outlives-restore.md), and the drill those of the real restore. Any rule gives those two histories one result: both serve, which loses writes,
  or the returning machines stop the real restore and serve its clients older data, or production stops and keeps its data. Only another input, such as a flag for drills, could separate them.
  The argument does not show that the third result is the best one, and does not cover a drill that had reached production earlier.
