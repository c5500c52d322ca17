# Bug 840: bursts of packet loss can stall a simulated peer channel (open)

**Found by** a model reviewer, who ran `TestChannelLatency` with 100 seeds instead of one. Release 0.4.0 has it too. It was not tried on real processes.

**Symptom.** TCP is stalled, and UDP loses 30% of the packets in bursts of 10 on average. The median seed has a p99 of 8.6 ms, but 15 of 100 exceed the test's former
limit of 50 ms or its overhead of 2, and the worst delivers nothing for the measured 500 ms.

**Cause.** Not examined. The model counts a burst in packets, not in time, so a sender that backs off probably prolongs its own burst, as a real link would not.

**Test.** `transport.TestBurstLossStallsNoChannel` is the expected failure.
