package mvcc

import (
	"fmt"
	"hash/maphash"
	"math/bits"
)

// A key and its version are verified before they enter a response, a checkpoint, a backup or a
// catch-up. A mismatch ends the process, whose next start rebuilds the index from the disk.

// computeChecksum covers the fields that never change. It is a parity, so it detects every single inverted bit.
func (v *versionRecord) computeChecksum() uint16 {
	parity := uint64(v.modRevision^v.lease) ^ bits.RotateLeft64(uint64(v.createRevision), 5) ^ bits.RotateLeft64(uint64(v.version), 10) ^
		uint64(v.length^v.digest^v.sequence^v.keyID)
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
	if x.keys.get(version.keyID).hash != uint32(maphash.Bytes(x.keySeed, x.getKey(version.keyID))) {
		panic(fmt.Sprintf("mvcc: the key of revision %d is damaged in memory", version.modRevision))
	}
}
