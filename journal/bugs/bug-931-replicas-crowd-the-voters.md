# Bug 931: many replicas collapse at a high write rate (open)

- **Found by** a model, [on separate machines](../replica-fleet.md) with up to 60% CPU steal. 18 replicas carried 37,500 writes/s. With 35 or 42, writes failed at 56,000/s and more, in three runs of three, one with only 15,000 agents.
- **Evidence.** The replicas changed their sources 30-50 times a second, mostly to voters. Several voters had 2-16 MB queued for the same replica. Some subscriptions ended within 10 ms, as when a source already has 16.
- **Probable cause.** A starved replica blames its source, and a follower of its zone ranks before its group. A follower then sends up to 16 copies instead of 4, and each change of source sends a window again.
  That delays the commits and the relayed writes, so further replicas change. The number of replicas and the write rate were not varied apart.
- **Not measured.** `listSources` could rank the group first for a replica whose planned source is a replica. A source could also refuse unplanned subscribers earlier.
- **Test.** None reproduces it on one machine yet.
