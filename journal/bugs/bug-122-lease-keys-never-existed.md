# Bug 122: LeaseTimeToLive returned key sets that never existed

- **Found by** the model testers `streams` and `record`.
- **Symptom.** Half of the keys of one range delete, or a live lease without its key.
- **Cause.** The scan followed a list that the applier changed meanwhile. The keys were also read after the leader's answer, and so possibly after a revocation.
- **Fix.** The scan copies the list, adds the keys of an unpublished revision, and evaluates all at one revision. The call reads the keys first, then asks the leader, and starts again if the lease is another one by then.
- **Test.** `mvcc.TestLeaseKeysIgnoreAnUnpublishedRevision` covers the scan, and `server.TestLiveLeaseIsReportedWithItsKey` the order.
- **Cost.** A call with `keys` takes two quorum rounds, and copies 4 bytes a key under the read lock.
