# Bug 840: bursts of packet loss can stall a simulated peer channel (fixed)

**Found by** a model reviewer, who ran `TestChannelLatency` with 100 seeds instead of one. Release 0.4.0 has it too. It was not tried on real processes.

**Symptom.** TCP is stalled, and UDP loses 30% of the packets in bursts of 10 on average. The median seed has a p99 of 8.6 ms, but 15 of 100 exceed the test's former
limit of 50 ms or its overhead of 2, and the worst delivers nothing for the measured 500 ms.

**Cause.** The model counts a burst in packets, not in time. Pings backed off after eight, to one in 100 ms, so a long burst lasted for seconds, even before the channel could leave TCP.

**Fix.** They back off after 64. The worst of 300 seeds has a p99 of 15 ms. Doing so only on UDP, or only on a link with known loss, left the stalls at the onset.

**Cost.** A peer that pauses or dies gets up to 56 more pings, at one in a millisecond, from each member that has data for it.

**Test.** `transport.TestBurstLossStallsNoChannel`.
