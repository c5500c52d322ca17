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

**Partial fix.** While at most 32 connections are held, a starved member no longer postpones their first trial and its follow-up.
In five runs each, the reproduction lost none of 30 leases without auth, and 2 of 30 with a password; before, it lost all. Clients with all endpoints lost none, with pauses of 95, 495 or 900 ms.

**Cost.** With pauses of 495 in 500 ms, 91-125 of about 3,000 puts of clients with all endpoints took over 100 ms, against 16-96. Two of ten runs failed some puts, with and without the fix.

Not tried: an endpoint check of keepalive streams while the member is healthy.

**All agents connecting at once** still fails calls on one machine, whose CPUs the generator saturates. Handshakes are faster, and the streams are even; see [the measurements](../fleet-reconnection.md).

**The rolling restart** is fixed as [bug 1287](bug-1287-rolling-restart.md).

**Test.** `TestDrainHoldsNoClientWithOneEndpoint` is an expected failure. Its two clients show the server the same connections and calls as the single client of
`TestDrainHoldsOnlyTheClientsThatItSentAway`, which must be held. No rule can pass both, so a fix needs an active check, and a test whose clients have a stream.
