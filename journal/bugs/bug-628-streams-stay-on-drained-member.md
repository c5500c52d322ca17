# Bug 628: streams of clients with two endpoints stayed on a drained member

- **Found by** a model tester of the clients, in the fix of bug 401.
- **Symptom.** A member was paused for 300 ms of every 500 ms, and drained. Watches of clients with two endpoints stayed there, and got their events late. If the member was then cut off, 5 of 6 renewed leases of clients with a password expired.
- **Cause.** A drain defers the GOAWAY of a few connections whose address some peer does not know, until the redirect of their next call. A client with only streams makes none. And during a drain, a blocked member sent no GOAWAY for a keepalive stream.
- **Fix.** The watch streams of such a connection end once. A new one is refused with `REFUSED_STREAM`, and served if it returns (`api/mover.go`). A blocked member sends its GOAWAY in a drain too, and delays the next connection by 0.8 s instead of holding it (`frontend/reconnect.go`).
- **Tests.** `TestDrainMovesWatchesOfClientsWithTwoEndpoints`, `TestReconnectionDuringADrainIsNotHeld`.
- **Cost.** Up to 32 connections for each drain resume their watches once, even if their clients have one endpoint.
- **Left.** A keepalive stream on such a connection stays while the member can renew, so its answers are slow.
