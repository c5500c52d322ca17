# Bug 1170: packet loss that had ended paused a backfill for 10 s

**Found by** the long check at 7a9ee611, with simulator seed 1799566180344.

**Symptom.** A learner imported state during about 1 s of packet loss. It was current from then on, but still lacked history 10 s after the loss had ended.

**Cause.** A member that lags under loss redirects calls for 10 s, as long as its probes show loss. A learner's sparse probes show it ten times as long as a voter's.
`Replica.IsLogBehind` took that hold-down for lag, and paused the backfill. Under lasting loss, one lag every 10 s would have paused it for good.

**Fix.** The hold-down pauses no backfill, like a drain. Actual lag still does.

**Test.** `replica.TestBackfillPausesOnlyWhileTheLogIsBehind`. The seed passes.

**Cost.** A backfill can share a lossy link with the log until the member lags. That was not measured.
