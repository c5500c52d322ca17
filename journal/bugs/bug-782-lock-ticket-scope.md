# Bug 782: a lock ticket permitted more than one wait

**Found by** a model tester who checked the tickets of bug 610.

**Symptom.** After a restore with a bump of 0, a kept ticket deleted a new key with the same name and revision. And each repeated wait wrote the key again, unchanged. Both needed the user's current permissions.

**Cause.** The signature had no cluster ID. A wait wrote the key whenever its mod revision was not the ticket's claim, which includes the wait's own write.

**Fix.** The signature covers the cluster ID. A wait writes the key only if an older contender existed at its mod revision, because only that can be the claim of another call (bug 106).
The oldest key gets no further claim, so a ticket causes at most one write. If that revision is compacted, the wait fails with `invalid auth token` and keeps the key.
A replicated record of each grant would avoid that failure, at the price of a table and a command.

**Test.** `auth.TestRestoredClusterRejectsLockToken` and `auth.TestLockTokenRewritesItsKeyAtMostOnce`.

**Cost.** Of two calls with the same name and lease that wait in a proxy beyond their JWT's expiry and beyond a compaction, the earlier one fails. The later one holds the lock.
