# Bug 1287: a rolling restart failed thousands of a fleet's calls

- **Found by** the project's own benchmark, with 40,000 agents that have two endpoints each.
- **Symptom.** From the second member on, each stop stalled calls for 2.5-5 s, and 2,000-8,000 timed out.
- **Cause.** A restarted member was ready while its clients were still in gRPC's reconnection backoff. The next stop took their only connection.
- **Fix.** A stop first waits for those clients, and after a long outage readiness does. [rolling-restart.md](../rolling-restart.md) has the design and the figures.
- **Cost.** The restart of five members takes 50 s instead of 32 s. A stop can take 15 s longer.
- **Left.** The one upgrade from 0.5.0 at full size failed 6,540 calls, with 7% CPU steal and before a later correction. Its members do not wait.
- **Tests.** `clients.TestRollingRestartLeavesAClientAConnection`, `clients.TestReadinessAwaitsClientsAfterALongOutage`, `clients.TestStoppingMemberAcceptsTheFleetOfABalancer` and `upgrade.TestUpgradedMemberAwaitsTheReturnOfAFleet`.

The same number covers the failed calls of a short quorum loss, which have another cause.
