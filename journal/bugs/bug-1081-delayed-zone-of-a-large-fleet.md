# Bug 1081: a delayed zone fails the writes of 100,000 agents (open)

- **Found by** a model [on separate machines](../replica-fleet.md#second-series), after the fix of [bug 932](bug-932-clients-of-a-slow-zone.md). The leader's zone delayed all that it sent by 200 ms.
- **Effect.** 13% of the writes failed in the first 15 s, 2,734 watch streams counted as hung for a time, and the shared key took up to 19 s. No lease or event was lost, and no answer was wrong. With 50,000 agents and a followers' zone, 32 writes failed.
- **Evidence.** Another member led within a second. All 12 replicas of the zone became unavailable, and seven stayed so: they received 7-20 MB/s of the 21 that committed. The clients dialed 161,000 times, as in [bug 1080](bug-1080-fleet-sustains-overload.md).
- **Cause.** Not found. The round trip within the zone is 400 ms. The feed's window allows over 30 MB/s there, so the limit is probably that of one TCP connection.
- **Test.** None reproduces it on one machine.
