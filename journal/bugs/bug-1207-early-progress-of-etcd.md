# Bug 1207: with an older etcd, the package dropped watch events (fixed)

- **Found by** a model tester. With etcd 3.4.23 and 3.5.7, 3-10% of the watches from a list's revision skipped about ten events, without any fault.
- **Cause.** Those releases answer a progress request with their current revision while a watch is still behind. The relay requests progress every second, advanced its watches by it, and discarded the following events as duplicates.
- **Fix.** Each connection to a server that is not steadykv reads its version. Unless that is at least 3.4.31 or 3.5.13, progress for the whole stream advances no watch. The client still gets the progress that it requests, as it would directly.
- **Rejected.** Never believing etcd: an idle watch would end as compacted at each move, also on current releases. Believing progress after a delay: a watch can be behind for any time.
- **Cost.** On those releases, or if `Status` needs a user, an idle watch that moves after a compaction ends as compacted, as it does when clientv3 reconnects.
- **Tests.** `failover.TestEarlyProgressOfEtcdDropsNoEvent` and `failover.TestIdleWatchOnCurrentEtcdMovesAfterACompaction`.
