# Bug 129: keys and the index had no checksum in memory

Found by a model reviewer (`safety-review.md`).

**Symptom and cause.** Only values were verified, so an inverted bit in a key or a version was served and saved in the checkpoint, or made the key read as absent.

**Fix.** A version has a 16-bit parity in its record's padding, and a key is checked against its hash in the index. Both are verified before they enter a key-value response, a checkpoint, a backup or a catch-up. A mismatch panics, and the next start reads the intact disk. So are the records that make a read omit something:

- A lookup verifies each passed key whose hash is within one bit of the requested one, and that the others belong to the bucket.
- A search of the tree verifies the two keys around its result, and a scan the key at which it ends.
- A read verifies each version that it skips or finds deleted, and that the version belongs to the key.

**Cost.** Creating a key in the store took 9.7 instead of 9.3 µs, as the best of five runs of 300,000 on a busy machine.

**Tests.** `TestInvertedBitInIndexIsNeitherServedNorSaved` and `TestLookupOfKeyWithInvertedBit` in `internal/kv/mvcc`.

## Nodes, links and lease lists

**Symptom.** An inverted bit in these still changed a count, hid a key or an event, or made a revocation delete the wrong keys.

**Fix.**

- A tree node and a lease's list have a sum of their entries. A change adds only its difference, so it cannot make damage valid.
- The lists' sums are in a second map, so a damaged lease ID does not read as a lease without keys. A revocation checks the keys that it has marked against the sum.
- A child must link back to its parent and start with the key of its entry. The test found that the link alone is not enough, because a split rewrites it.
- Links between records and the log of creates and deletes have a parity, in bits that were unused. A record is verified before it moves to another hash bucket.
- A scan verifies every key, and a watch also the changes that it skips.

The earlier check also took a key that an import freed during a read of a lease's keys for damage (`TestFreedKeyIsNotReportedAsCorruption`).

**Cost.** Best of three alternating runs on a busy machine: deleting a million leased keys took 1.03 instead of 0.85 s, revoking them 0.86 instead of 0.82 s,
and trimming them 1.91 instead of 1.54 s. A read of one key took 5.1 instead of 4.5 µs, and one of 500 keys 0.98 instead of 0.96 ms. A store holds at most 2^31 versions instead of 2^32.

**Test.** `TestInvertedBitInIndexChangesNoResponse` damages each of 28 fields in turn, and compares the answers of reads, writes, a revocation and a checkpoint with an intact store's.

## The revision

The store keeps the complement of its applied revision, and compares the two when a read or a transaction begins and when it publishes a revision (`TestInvertedBitInRevisionCounterIsNotServed`).

The published revision and the compact revision are read without a lock, so each has a parity in its own word (`TestInvertedBitInPublishedRevisionIsNotServed`).

## Lease deadlines

The leader's timer of a lease has a checksum of its ID, TTL, grant, checkpoint and renewal time, which is verified before the lease expires (`lease.TestInvertedBitInDeadlineExpiresNoLease`).
It takes 8 bytes for each lease. The time that this and the parity cost was not measured.

## Left to try

The auth state (`auth.TestInvertedBitInPermissionGrantsNothing` is expected to fail), the table of leases, the lease clock and the watch index. Each would shrink the unchecked memory, and none can close the bug.

**Why no fix is complete.** A process checks a response, and then hands its bytes to the kernel, which computes TCP's checksum from them; with TLS, the process hands them to the cipher. A bit that flips after the last check and before that
reaches the client as valid data. A further check only moves that interval, and the checker's code, stack and result are memory too. Only the client could compare a checksum or the answers of two members, and etcd's clients do neither. That leaves ECC.

**Review.** Another model found that this proves only that no complete fix exists. It excludes none of the checks that are left to try.
