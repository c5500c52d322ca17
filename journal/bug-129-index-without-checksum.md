# Bug 129: keys and the index had no checksum in memory (partly open)

Found by a model reviewer (`safety-review.md`).

**Symptom and cause.** Only values were verified, so an inverted bit in a key or a version was served and saved in the checkpoint.

**Fix.** A version has a 16-bit parity in its record's padding, and a key is checked against its hash in the index. Both are verified before they enter a key-value response, a checkpoint, a backup or a catch-up. A mismatch panics, and the next start reads the intact disk.

**Cost.** One hash of the key for each returned or saved version; not measured.

**Open.** Lookups, the tree, the links between records and the lease lists are not verified, so a damaged key can read as absent until a scan or a checkpoint meets it.

**Tests.** `TestInvertedBitInIndexIsNeitherServedNorSaved` and, expected to fail, `TestLookupOfKeyWithInvertedBit` in `internal/mvcc`.
