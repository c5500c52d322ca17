# Bug 931: many replicas collapse at a high write rate (fixed)

- **Found by** a model, [on separate machines](../replica-fleet.md) with up to 60% CPU steal. With 35 or 42 replicas, writes failed at 56,000/s and more, in three runs of three.
- **Causes.** Starved replicas blamed their sources and moved to voters, which then sent up to 16 copies. A replica's applier needed 10 µs for a write with a request ID. Its admission window took the steal of other machines for its own queue.
- **Fix.** [Bounds of the feed](../replica-feed-bounds.md). 36 replicas then carried 75,000 writes/s of 9,000 agents with 17 failures in 30 s. A fleet of 200,000 still [fails](bug-1080-fleet-sustains-overload.md).
- **Test.** `sim.TestStarvedLearnersDelayNoCommit` fails without the fix.
