# Bug 2150: after `auth disable`, a moved idle watch can end as compacted (open)

- **Found by** a model, by reading, while it fixed bug 2352. It has not been shown on processes.
- **Symptom.** A user's watch has been idle since before a compaction. `auth disable` leaves its stream open, but at its next move the watch ends as compacted, as on etcd.
- **Cause.** Its idle record has the user's name, and a member identifies no user while auth is disabled.
- **Left to try.** Without auth, look under the name of each user, or write each stream's records again under the empty name when auth is disabled. Neither was attempted.
- **Test.** `watch.TestWatchResumesFromTheIdleRecordOfItsUserAfterAuthDisable` is expected to fail.
