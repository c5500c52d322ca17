# Bug 1850: a replica rejects writes for the delays of its sources (fixed)

- **Found by** a model, [on separate machines](../replica-fleet.md#third-series). 54 replicas rejected 5% of 75,000 writes/s with `too many requests`, without a fault. Calls had waited in the gate's queue for 0.5-5 s.
- **Cause.** The admission window took the lag of the feed for a queue of its own calls, and could shrink to 15 calls where the load needed 70 or more. One replica's calls are too few to affect that lag.
- **Fix.** A replica's window is at least 64 KiB for each member, up to 2 MiB, also while it measures its base latency.
- **Cost.** In a real overload of the voters, each replica keeps up to 470 small writes in flight, so the delay rises further before calls are rejected. That was not measured.
- **Test.** `fairness.TestReplicaQueuesNoCallForTheDelaysOfItsSources` has a p99 of 1.9 s without the fix, where the sources explain 0.2 s.
