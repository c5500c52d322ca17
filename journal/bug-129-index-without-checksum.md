# Bug 129: keys and the index had no checksum in memory

Found by a model reviewer (`safety-review.md`).

**Symptom and cause.** Only values were verified, so an inverted bit in a key or a version was served and saved in the checkpoint, or made the key read as absent.

**Fix.** A version has a 16-bit parity in its record's padding, and a key is checked against its hash in the index. Both are verified before they enter a key-value response, a checkpoint, a backup or a catch-up. A mismatch panics, and the next start reads the intact disk. So are the records that make a read omit something:

- A lookup verifies each passed key whose hash is within one bit of the requested one, and that the others belong to the bucket.
- A search of the tree verifies the two keys around its result, and a scan the key at which it ends.
- A read verifies each version that it skips or finds deleted, and that the version belongs to the key.

**Cost.** Creating a key in the store took 9.7 instead of 9.3 µs, as the best of five runs of 300,000 on a busy machine.

**Limit.** The tree's counts and pointers, the lease lists, and a link that becomes 0 or names another version of its key are not verified. No check in software covers all memory, because the checker's code, stack and buffers are memory too; that needs ECC.

**Tests.** `TestInvertedBitInIndexIsNeitherServedNorSaved` and `TestLookupOfKeyWithInvertedBit` in `internal/mvcc`.

**Expected failure.** `mvcc.TestInvertedBitInTreeCountIsNotServed`, for the tree's counts.
