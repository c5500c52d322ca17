# Bug 772: a checkpoint repeated a long key for each version

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** With keys of 40 KB whose history took 40% of the disk, every checkpoint failed with `ENOSPC`. Puts failed without a `NOSPACE` alarm until a compaction.

**Cause.** Each chunk repeats its first key and ends at 32 KiB, so it held one version of such a key. The quota allows for that key only once.

**Fix.** A key does not count toward that size while more of its versions follow. The format is unchanged.

**Test.** `mvcc.TestCheckpointDoesNotRepeatLongKeyForEachVersion`.

**Cost.** A chunk is longer by one key.
