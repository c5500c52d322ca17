package mvcc

import "math/bits"

// maxRecordID leaves the highest bit of a recordLink for its parity.
const maxRecordID = 1<<31 - 1

// recordLink is a record's ID with even parity, so one inverted bit
// makes it neither 0 nor a link to another record. The zero value links to no record.
type recordLink uint32

func makeRecordLink(id uint32) recordLink {
	if id > maxRecordID {
		panic("mvcc: a record ID exceeds maxRecordID")
	}
	return recordLink(id | uint32(bits.OnesCount32(id))<<31)
}

// getID panics if l has odd parity.
func (l recordLink) getID() uint32 {
	if bits.OnesCount32(uint32(l))%2 != 0 {
		panic("mvcc: a link to a key or a version is damaged in memory")
	}
	return uint32(l) & maxRecordID
}
