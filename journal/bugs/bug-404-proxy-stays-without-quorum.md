# Bug 404: the proxy stays on members that answer pings but have no quorum

**Found by** the model testers `proxy`, `record` and `reports`.

**Symptom.** Calls failed for over a minute and streams stayed silent for good, while other members served. Leases expired.

**Cause.** Only silent members started the short backoff of an outage; otherwise endpoints that had failed earlier were held down for minutes.
A stream that was opened on a suspect member said for its whole life that it accepts no redirect. A stream that waited for data only caused pings.

**Fix.** Once every connected member has failed its trials, the outage backoff applies, with dials spread over 1 s. A stream without redirects
is opened again when its member has passed its trials. A renewal or `RangeStream` that waits for the stall timeout makes its member suspect.
If all connected members are suspect and none has passed a trial, the proxy dials another within 0.5 to 1 s, and the streams without redirects move to it.

**Cost.** An outage of over half a second can cause one dial by each proxy that has calls meanwhile. While the whole cluster has no quorum, a proxy with callers replaces a connection every few seconds. Streams move once more after an outage,
at first except those with a JWT ([bug 727](bug-727-proxy-keeps-jwt-watch.md)).

**Tests.** `TestProxyWithoutAServingMemberIgnoresTheHoldDown`, `TestWatchThatOutlastedAnOutageLeavesAnIsolatedMember` and `TestRangeStreamLeavesAnIsolatedMember`.
The second failed in one of two runs without the fix. `TestProxyDialsOnceBothMembersAreSuspect` covers the early dial. The five reproductions hold.
