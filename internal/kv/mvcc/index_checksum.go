package mvcc

import (
	"fmt"
	"hash/maphash"
	"math/bits"
)

// A key and its version are verified before they enter a response, a checkpoint, a backup or a catch-up,
// and where they make a lookup or a scan omit something. A mismatch ends the process, whose next start rebuilds the index from the disk.

// computeChecksum covers the fields that never change. It is a parity, so it detects every single inverted bit.
func (v *versionRecord) computeChecksum() uint16 {
	return foldParity(uint64(v.modRevision^v.lease) ^ bits.RotateLeft64(uint64(v.createRevision), 5) ^ bits.RotateLeft64(uint64(v.version), 10) ^
		uint64(v.length^v.digest^v.sequence^v.keyID^uint32(v.repeatCount)))
}

func (c *existenceChange) computeChecksum() uint16 {
	return foldParity(uint64(c.revision) ^ uint64(c.keyID) ^ uint64(uint16(c.delta)))
}

func foldParity(parity uint64) uint16 {
	parity ^= parity >> 32
	return uint16(parity ^ parity>>16)
}

func (v *versionRecord) verifyChecksum() {
	if v.checksum != v.computeChecksum() {
		panic(fmt.Sprintf("mvcc: the version of revision %d is damaged in memory", v.modRevision))
	}
}

// verifyVersion panics unless version and its key are intact.
func (x *index) verifyVersion(version *versionRecord) {
	version.verifyChecksum()
	x.verifyKey(version.keyID)
}

func (x *index) verifyKey(keyID uint32) {
	verifyKeyHash(x.keySeed, keyID, x.getKey(keyID), x.keys.get(keyID).hash)
}

func verifyKeyHash(seed maphash.Seed, keyID uint32, key []byte, hash uint32) {
	if hash != uint32(maphash.Bytes(seed, key)) {
		panic(fmt.Sprintf("mvcc: the key with ID %d is damaged in memory", keyID))
	}
}

// maxUncomparedKeyBytes bounds what the verification of a key adds to the cost of a comparison with it.
const maxUncomparedKeyBytes = 4 << 10

// verifyComparedKey is verifyKey for a key that is only compared with one of otherLength. It skips a far
// longer key, which would otherwise let each operation of a few bytes cost the applier a hash of megabytes.
func (x *index) verifyComparedKey(keyID uint32, otherLength int) {
	if int(x.keys.get(keyID).length) <= otherLength+maxUncomparedKeyBytes {
		x.verifyKey(keyID)
	}
}

// getVerifiedKey is getKey after verifyKey.
func (x *index) getVerifiedKey(keyID uint32) []byte {
	x.verifyKey(keyID)
	return x.getKey(keyID)
}

// verifyMismatch panics if keyID, which a lookup of hash passes in its bucket, may be the requested key
// with an inverted bit, or belongs to another bucket, to which only a corrupted link leads.
func (x *index) verifyMismatch(keyID, hash uint32) {
	if otherHash := x.keys.get(keyID).hash; bits.OnesCount32(otherHash^hash) <= 1 {
		x.verifyKey(keyID)
	} else if x.keyIndex.getBucket(otherHash) != x.keyIndex.getBucket(hash) {
		panic(fmt.Sprintf("mvcc: the link to the key with ID %d is damaged in memory", keyID))
	}
}
