# Bug 1642: a write that a draining proxy abandoned overtook one through its successor (fixed)

**Found by** a model tester of the fix of bug 1401, as a lead. A test on real processes showed it in 2 of 2 runs.

**Symptom.** A proxy releases its port when it begins to drain. A change that was canceled in the old process took effect after a put that the new one had acknowledged later.

**Cause.** The successor's first session closes only the sessions that exist then. The old process found its fence closed, and opened another, which nothing ordered with the successor's.

**Fix.** From the start of its drain, a proxy adopts no session that would have a new fence (`Cluster.BeginDrain`). Such a write has had no effect, and gets the error
after which clientv3 repeats it, at the successor.

| Rejected | Reason |
|---|---|
| Every session of the successor closes older ones | Two live proxies with one ID would close each other's for ever, and a successor with one session closes nothing more. |
| Keep the port until the drain ends | New clients would wait for up to 5 s, and two containers have a port each. |

**Cost.** Other clients get `Unavailable` for such a write. That includes a write during the drain of a proxy that has had no session.
A waiting `Lock` that such a drain ends cannot delete its key, which stays until the call is repeated with its lease, or that ends.

**What remains.** Two live proxies with one ID are two proxies, with no order between them. Each start of one closes the other's sessions once, which is an eviction.

**Tests.** `faults.TestCanceledWriteOfADrainingProxyDoesNotOvertakeOneThroughItsSuccessor` fails without the fix.
`sim.TestAbandonedWritesStayInOrderAcrossRestartsOfProxies` restarts proxies with distinct IDs and with one ID, and requires that the check fails without IDs. It has no drain.
