# Bug 126: going back to 0.2.0 with a lost value stopped the cluster

Found by a model tester (leads).

**Symptom and cause.** Release 0.2.0 quarantines its directory at any failed read of a value, whether it is damaged or a placeholder. With a value that no member has, every member did.

**Fix.** While a directory of cluster version 1 holds a value that no peer supplied, its format file has version 2. Release 0.2.0 then refuses to start and changes nothing, so the return stops at its first member. The version falls again after a read of all values has found no damage and a checkpoint has followed. Release 0.3.0 opens both.

**Limit.** No fix lets 0.2.0 run with that value: the binary cannot change, it quarantines for all bytes that fail the checksum, and it serves all that pass as the value. So the tester's script, which requires 0.2.0 to serve, still fails, at the first member's start. Damage that no member has read yet is unknown to both releases.

**Test.** `TestFirstReleaseRefusesDirectoryWithLostValue` in `internal/storage`.
