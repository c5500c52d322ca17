# Bug 1410: added peer delay stopped a backfill

**Found by** a model tester of the core, at 51832636. Release 0.4.0 has it too.

**Symptom.** The round trip of a member's peer links rose by 30 ms after its start. It imported the state and followed the log without lag, but received no history, and so failed `/readyz`, for as long as the delay lasted.

**Cause.** `Replica.IsLogBehind` took every mode but `serve` for lag, with a list of exceptions to which [bug 1170](bug-1170-loss-pauses-backfill.md) had added. The modes for slow links last as long as the delay.

**Fix.** The backfill no longer reads the causes of the modes. It pauses for 500 ms after a lag of 40 ms beyond the round trip to the source of the entries, and while the member forwards or is unavailable.
The round trip counts because a delay on the leader's link alone is a constant lag, which no pause can lower.

**Rejected.** One more exception for `slow peer links` would have left that second trigger. A bound on each pause would take bandwidth from a log that really lags.

**Cost.** A queue on the member's link no longer pauses the backfill until the log lags. The transfer's pacer still bounds the queue that it causes itself. That was not measured.

**Tests.** `sim.TestBackfillEndsUnderLastingPeerDelay` fails in three of its four cases without the fix. `replica.TestBackfillPausesOnlyWhileTheLogIsBehind` has the rule.
The tester's script was ready after 3.5 s at 30 ms, and 11.7 s at 250 ms, in one run each.
