package mvcc

import (
	"bytes"
	"math"
	"sync"
)

// A put with ignore_value stores no value, so a member that lacks that put can have the last intact copy in an
// earlier version. An import would discard it. Equal digests do not prove equal values, so each version counts the
// versions directly before it that have its value. The count may be too low, as after a restore, but never too high.

const (
	// maxRepeatCount is the highest count that a versionRecord holds.
	maxRepeatCount = math.MaxUint8 - 1
	// repeatsFirstVersion is in the record of a version that has had its value since the key was created.
	repeatsFirstVersion = math.MaxUint8
	// unboundedRepeatCount is the count of such a version.
	unboundedRepeatCount = math.MaxUint32
	// maxLongRepeatCount is the highest other count that encodeRepeatCount holds.
	maxLongRepeatCount = repeatsFirstVersion<<24 - 1
)

// encodeRepeatCount puts the remainder by 255 in the low byte. Release 0.5.0 reads only that byte, which is never too high.
func encodeRepeatCount(count uint32) uint32 {
	if count == unboundedRepeatCount {
		return repeatsFirstVersion
	}
	return count/repeatsFirstVersion<<8 | count%repeatsFirstVersion
}

func decodeRepeatCount(encoded uint32) uint32 {
	if uint8(encoded) == repeatsFirstVersion {
		return unboundedRepeatCount
	}
	return encoded>>8*repeatsFirstVersion + uint32(uint8(encoded))
}

// packRepeatCount returns versionRecord.repeatCount for count.
func packRepeatCount(count uint32) uint8 {
	if count == unboundedRepeatCount {
		return repeatsFirstVersion
	}
	return uint8(min(count, maxRepeatCount))
}

// repeatCountTable has the counts that do not fit in their versions' records, by changeID.
// Checkpoints and catch-up chunks read it without the store's lock.
type repeatCountTable struct{ longCounts sync.Map }

// getCount returns the count of version, which is in the index or a copy of one that is.
func (t *repeatCountTable) getCount(version *versionRecord) uint32 {
	switch version.repeatCount {
	case repeatsFirstVersion:
		return unboundedRepeatCount
	case maxRepeatCount:
		if count, isLong := t.longCounts.Load(version.getChangeID()); isLong {
			return count.(uint32)
		}
	}
	return uint32(version.repeatCount)
}

// addCount records the count of a version that enters the index with the result of packRepeatCount.
func (t *repeatCountTable) addCount(version *versionRecord, count uint32) {
	if version.repeatCount == maxRepeatCount {
		t.longCounts.Store(version.getChangeID(), count)
	}
}

func (t *repeatCountTable) removeCount(version *versionRecord) {
	if version.repeatCount == maxRepeatCount {
		t.longCounts.Delete(version.getChangeID())
	}
}

// countRepetition sets the count of record, which repeats the value of previous and is about to enter the index.
func (t *repeatCountTable) countRepetition(record, previous *versionRecord) {
	count := t.getCount(previous)
	if previous.version == 1 {
		count = unboundedRepeatCount
	} else if count < maxLongRepeatCount {
		count++
	}
	record.repeatCount = packRepeatCount(count)
	t.addCount(record, count)
}

// repeatsValue reports whether v, whose count is repeatCount, has the value of earlier, an earlier version of its key or nil.
func (v *versionRecord) repeatsValue(repeatCount uint32, earlier *versionRecord) bool {
	return earlier != nil && v.createRevision == earlier.createRevision && v.length == earlier.length && v.digest == earlier.digest &&
		(repeatCount == unboundedRepeatCount || v.version-earlier.version <= int64(repeatCount))
}

// shareValue points record, which is not in the index yet, to the value of version. It returns a copy of that if it is resident.
func (x *index) shareValue(record, version *versionRecord) (stored []byte) {
	record.address, record.length, record.digest = version.address, version.length, version.digest
	record.condition, record.valueLength = version.condition, version.valueLength
	// The insertion of record may evict the value.
	return bytes.Clone(x.getResidentValue(version))
}

// replacePlaceholder gives entry the value of one of its neighbors in the chain, which may be nil, if the source lacked it.
func (x *index) replacePlaceholder(entry *chunkEntry, older, newer *versionRecord) {
	switch record := &entry.record; {
	case record.condition == conditionIntact:
	case newer != nil && !newer.isMissing() && newer.repeatsValue(x.repeatCounts.getCount(newer), record):
		entry.stored = x.shareValue(record, newer)
	case record.repeatsValue(entry.repeatCount, older):
		entry.stored = x.shareValue(record, older)
	}
}
