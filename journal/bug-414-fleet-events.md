# Bug 414: a fleet's routine events fail calls or lose leases

**Found by** the project's own benchmarks.

**Symptom.** 40,000 sidecars, all agents connecting at once and a rolling restart with two endpoints failed calls. A drain can hold a client without another endpoint until its lease expires.

**Cause.** A drain knows a client only by its address and certificate. For the other cases, the generator's saturation has not been separated from the product's.

**Reproduction.** Six clients of each of three members share an address, have one endpoint each, and only renew a 10 s lease. One member is paused for 95 of every 100 ms. Its six leases expire; with an address for each client, none of 12 does.
The counts equal those of six clients with all endpoints, so the drain holds them, and a starved process postpones their trial for 15 s (`waitForTrial`).

**Open.** Two attempts withheld the GOAWAY from up to 32 unchecked connections with a keepalive stream. Both were undone:

| Attempt | Clients with one endpoint | Clients with all endpoints |
|---|---|---|
| End the stream once instead | No lease lost without auth; with a password, 8 of 36 | Under 30% loss, the longest gap between renewals rose from 5.1 to 8.1 s, so it was limited to a starved member |
| Keep the stream on a starved member | None of 72 lost | With pauses of 900 in 910 ms, 20 of 112 lost, against none before |

Not tried: an early first trial on a starved member, or an endpoint check of keepalive streams while the member is healthy. The fleet's cases have had no attempt.

**Test.** `TestDrainHoldsNoClientWithOneEndpoint` is an expected failure.
