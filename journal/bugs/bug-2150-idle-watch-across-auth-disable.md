# Bug 2150: after `auth disable`, a moved idle watch can end as compacted

- **Found by** a model, by reading, while it fixed bug 2352. Another model showed it on a process.
- **Symptom.** A user's watch has been idle since before a compaction. `auth disable` leaves its stream open, but at its next move the watch ends as compacted, as on etcd.
- **Cause.** Its idle record has the user's name, and a member identifies no user while auth is disabled.
- **Fix.** While auth is disabled, a watch from a compacted revision also looks under the name of each user. Any client could then write a record for all others anyway.
- **Rejected.** Writing the records again under the empty name misses each client that is disconnected at that moment.
- **Cost.** Such a watch computes one digest for each user. Without a local record, it asks the holders under up to 16 names, and starts no further lookup after 1 s.
- **Limit.** A deleted user's record is not found. A replica, or a member that has not fetched the record yet, finds only those of the first 15 users. The watch then ends as compacted, as on etcd.
- **Tests.** `auth.TestIdleWatchResumesAfterAuthDisable` fails without the fix. `watch.TestWatchResumesFromTheIdleRecordOfItsUserAfterAuthDisable` has the lookup.
