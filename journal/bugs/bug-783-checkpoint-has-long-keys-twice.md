# Bug 783: a checkpoint still had each long key twice

**Found by** a model tester who checked the fix of bug 772.

**Symptom.** With 600 keys of 40 KB and two versions of each, checkpoints still failed with `ENOSPC`.

**Cause.** That fix exempted only a chunk's first key. A chunk then ended after the first version of its second key, which the next one repeated.

**Fix.** Such a chunk ends with the last version of its key.

**Test.** `mvcc.TestCheckpointDoesNotRepeatLongKeyForEachVersion` now allows each key once.

**Cost.** None.
