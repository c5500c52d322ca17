# Bug 1263: with auth, puts on a large lease stop all writes

**Found by** the model tester `limits`.

**Symptom.** A user had 90,000 keys of two prefixes on one lease, and sent 500 puts a second. No other write succeeded.

**Cause.** A write on a lease needs permission for all its keys. Unless one permission covered their common prefix, the proposer and every applier checked each key, for each put.
`CheckRevision` also visited each role of the user, for each command.

**Fix.** A lease that needs such a check gets a `coverageCache`. It logs each offset of the lease's list that receives another key, and has, for each hash of a user's roles,
the length of that log at the last successful check and the offset of the last denied key. A later check visits only the logged offsets. The cache is dropped once the log is as long as the list.
The result is the same as before, so no cluster version is needed. A user caches the hash and the highest restriction revision of its roles until any user or role changes.

**Rejected.**

- An ordered index of each lease's keys, searched once for each permitted interval: a user with one permission for each key would pay even more.
- Checking in the applier only what changed since the proposer's check: the proposer would still scan, and the command's format would change.
- Auth revisions as the cache's key: an import can replace the auth state by another with the same revision.

**Cost.** Up to 4 bytes for each key of such a lease. The first check after a change of the user's roles still visits every key, once on each member.

**Tests.** `TestLeaseCoverageVisitsOnlyChangedKeys`, `TestCachedLeaseCoverageMatchesCheckOfEachKey` and `TestLeaseAccessFollowsChangesOfKeysAndPermissions`.
`BenchmarkApplyPutOnLargeLease` fell from 14-18 ms to 6-8 µs. The reproduction holds: the other user's median was 1.9-2.6 ms, and no put failed.
