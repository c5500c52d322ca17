# Bug 769: a healthy relay counted as stalled on long links

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** With round trips of 400 ms or more and one cut link, nearly every write on the relayed member timed out.

**Cause.** A relay was dropped once a message had been unacknowledged for 400 ms, whatever the round trip.

**Fix.** Two round trips of each link are deducted, as in the other checks of that age.

**Test.** `sim.TestRelayWorksOnLongLinks`.

**Cost.** A stalled relay is dropped two round trips later.
