# Bug 2291: loss with jitter delays peer messages by many round trips (open)

- **Found by** a model that restored the first limits of `transport.TestChannelLatency`. It is shown in simulation only.
- **Symptom.** On a link with a round trip of 4 ms, 30% loss and 4 ms of jitter without reordering, the original seed has a p99 of 114 ms. Its limit was 45 ms.
  21 seeds have 33-114 ms, with a median of 70 ms, and 17 of them exceed the limit. With 3 ms of jitter that reorders packets, they have 19-25 ms.
- **Cause.** Not investigated. It is no recent regression: [87 of 100 seeds](../safety-test-review.md#testchannellatency) exceeded the limit before 0.5.0.
- **Tried.** Nothing.
- **Test.** `transport.TestChannelLatencyUnderLossAndOrderedJitter` is an expected failure.
