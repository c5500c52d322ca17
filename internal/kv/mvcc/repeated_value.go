package mvcc

import (
	"bytes"
	"math"
)

// A put with ignore_value stores no value, so a member that lacks that put can have the last intact copy in an
// earlier version. An import would discard it. Equal digests do not prove equal values, so each version counts the
// versions directly before it that have its value. The count may be too low, as after a restore, but never too high.

const (
	maxRepeatCount = math.MaxUint8 - 1
	// repeatsFirstVersion is the count of a version that has had its value since the key was created.
	repeatsFirstVersion = math.MaxUint8
)

// getNextRepeatCount returns the count of the version that repeats the value of v.
func (v *versionRecord) getNextRepeatCount() uint8 {
	if v.version == 1 || v.repeatCount == repeatsFirstVersion {
		return repeatsFirstVersion
	}
	return min(v.repeatCount+1, maxRepeatCount)
}

// repeatsValue reports whether v has the value of earlier, an earlier version of its key or nil.
func (v *versionRecord) repeatsValue(earlier *versionRecord) bool {
	return earlier != nil && v.createRevision == earlier.createRevision && v.length == earlier.length && v.digest == earlier.digest &&
		(v.repeatCount == repeatsFirstVersion || v.version-earlier.version <= int64(v.repeatCount))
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
	case newer != nil && !newer.isMissing() && newer.repeatsValue(record):
		entry.stored = x.shareValue(record, newer)
	case record.repeatsValue(older):
		entry.stored = x.shareValue(record, older)
	}
}
