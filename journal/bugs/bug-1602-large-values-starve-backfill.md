# Bug 1602: large values at half of a link's rate starved the backfill (fixed)

- **Found by** a model tester, with real processes. Release 0.5.0 has it too.
- **Symptom.** Beside 2.5 puts of 1 MB a second on 40 Mbit/s, a member had 5 of 30 MB of history after 70 s, and failed `/readyz`.
- **Cause.** Each entry needs 200 ms on that link, which is a lag. It renewed the [pause of 500 ms](bug-1410-delay-stops-backfill.md), so the link was idle between the entries.
- **Fix** (`observeLag` in `internal/node/replica/history.go`). For 500 ms after each such pause, the backfill pauses only for as long as a lag lasts. It therefore gets about half of the time without lag, or more. A lasting lag still stops it.
- **Rejected.** A fixed share regardless of lag would take bandwidth from a log that cannot keep up.
- **Cost.** A log that has just caught up meets the backfill again sooner. That was not measured.
- **Changed test.** With the new schedule, one case of `sim.TestBackfillEndsUnderLastingPeerDelay` missed the final check of the watches by two revisions. Their replay advanced steadily, at about 250 revisions a second,
  because the test slows all background tasks and its seed draws steps of two changes. A first replacement sped up the final replay fivefold, which was weaker. The backlog came from the simulator's throttled watch clients,
  so the test now releases them when the delay begins, and their replay competes with the backfill. The fault, the seed, all latencies and all limits are those of the original.
  That was weaker too. The original workload is back beside it, and that case is [bug 2540](bug-2540-slow-final-replay.md).
- **Test.** `replica.TestBackfillRunsBetweenShortLags`. In the tester's script the backfill ended after 20.9 s (one run), against about 15 s with small values.
