# Bug 2540: in simulation, throttled watches need just over 10 s to catch up (open)

- **Found by** a model that restored the original workload of `sim.TestBackfillEndsUnderLastingPeerDelay`, which the fix of [bug 1602](bug-1602-large-values-starve-backfill.md) had changed.
- **Symptom.** In one of four cases, a watch lacks its last revisions 10 s after the workload has ended. The backfill has finished, and no event is lost or repeated.
- **Cause.** Four watches of one member are 730-840 revisions behind. The seed draws replay steps of two changes instead of 2,048, and the test makes each take about 7 ms.
  In a trace, about 1,450 steps delivered 2,380 events in those 10 s. The limit therefore measures the drawn latencies, and the original passed by a small margin.
- **Tried.** No change of the product. The scans of the two streams would have to merge sooner; why they did not was not traced.
- **Test.** Two cases of "all links" may fail: 30 ms without compare hints, and 125 ms with them, which changes the schedule. The other six must pass. `TestDelayedBackfillEndsBesideReplayingWatches` has all eight cases with watches that are released earlier.
