# Bug 756: after one pause, a late retry made a drain hold a client with one endpoint again

- **Found by** a model developer, from a model tester's lead: after the fix of [bug 719](bug-719-drain-holds-clients-after-one-pause.md), one of 60 runs still stalled for 15 s and lost two leases.
- **Symptom.** A busy client with one endpoint lost its renewed lease, although its member had been healthy for seconds.
- **Cause.** A drain releases its clients once. A redirected call that returns more than 50 ms late then passes for proof of another endpoint. The client is held again, and misses its 5 ms trials.
- **Fix.** While the pauses have ended and at most 1,024 connections are held, a trial's 5 ms count from the client's answer to a ping, and a second ping ends it. Trials during a fault are unchanged.
- **Test.** `TestLateRetryAfterOnePauseExpiresNoLeaseOfClientsWithOneEndpoint` failed 6 of 6 runs without the fix, and none of 20 with it.
- **Cost.** Such a trial lasts two round trips longer, in which a client with several endpoints has calls redirected.
- **Not shown.** That this caused the tester's stall, of which no member's log remains. That script did not stall in 80 further runs without the fix.
