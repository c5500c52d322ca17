# Bug 1141: replicas that cannot reach their group get no source (fixed)

- **Found by** a model, by reading. Since 245f60b9 a full voter rejects a replica if it hears an earlier member of that replica's group, even if the replica does not.
- **Effect.** With all links between replicas cut, 4 of 16 replicas of three voters got no entries in the consensus tests. On real processes, 3 of 8 replicas of one voter had no source, although their reads succeeded.
- **Fix.** After 1 s with probes of voters but none of its group, a replica sets `FlagIsolatedFromGroup`, and its subscription is essential. A starved replica misses both kinds of probes, so it does not.
  Until then it has no source. The limit of 16 essential subscriptions stays ([bug 1142](bug-1142-full-sources.md)).
- **Test.** `raft.TestLearnersWithoutLinksToTheirGroupAreFed`.
