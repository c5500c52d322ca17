# Bug 780: a slow relay was kept beside healthy ones

**Found by** a model tester. It was a regression of the fix of bug 769.

**Symptom.** With a relay whose traffic was delayed by 1 s, each put on the relayed member took 2 s instead of 7 ms.

**Cause.** The stall check deducted that relay's own round trips, so no delay made it count as stalled.

**Fix.** It deducts those of the fastest peer that could relay.

**Test.** `sim.TestSlowRelayIsReplaced`.

**Cost.** None.
