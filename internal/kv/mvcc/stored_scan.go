package mvcc

import (
	"hash/crc32"
	"slices"
)

// storedStepBytes of keys and values are copied at a time.
const storedStepBytes = 256 << 10

// ScanStored calls visit, with no lock held, for all versions. Their values are in the stored encoding, for a
// ValueDecoder, so the scan only copies them, into one buffer. The version is valid during the call.
func (o *RevisionOrder) ScanStored(visit func(Version) error) error {
	cursor := orderCursor{change: changeID{revision: o.compactRevision}}
	scratch := make([]byte, 2*storedStepBytes)
	var items []item
	for count := o.versionCount; count > 0; count -= len(items) {
		buffer := byteBuffer{unused: scratch}
		var err error
		if items, err = o.copyStoredStep(&cursor, items[:0], count, &buffer); err == nil {
			err = o.view.store.fetcher.fetchAvailableValues(items, &buffer)
		}
		for i := 0; i < len(items) && err == nil; i++ {
			if it := &items[i]; it.needsFetch() {
				err = o.view.store.fetcher.newValueError(it, ErrCorrupted)
			} else {
				err = visit(it.makeVersion(it.stored))
			}
		}
		if err != nil {
			return o.explainError(err)
		}
	}
	return nil
}

// copyStoredStep appends at most count versions to items. buffer receives their keys and resident values.
func (o *RevisionOrder) copyStoredStep(cursor *orderCursor, items []item, count int, buffer *byteBuffer) ([]item, error) {
	x, err := o.view.beginSession(modeRead)
	defer x.end()
	x.buffer = *buffer
	for byteCount := 0; err == nil && len(items) < min(count, x.config.BatchKeys) && byteCount < storedStepBytes; err = x.yieldIfDue() {
		version, err := o.findNext(&x, cursor)
		if err != nil {
			return nil, err
		}
		items = append(items, x.copyItem(version, true))
		byteCount += len(x.getKey(version.keyID)) + int(version.length)
	}
	*buffer = x.buffer
	return items, err
}

// ValueDecoder decodes the values of ScanStored. The zero value is ready.
type ValueDecoder struct{ decoded []byte }

// Decode verifies stored, and returns its value, which is valid until stored changes or the next call.
func (d *ValueDecoder) Decode(stored []byte) ([]byte, error) {
	it := item{stored: stored}
	if it.isCompressed() {
		d.decoded = slices.Grow(d.decoded[:0], min(getDecodedLength(stored), maxValueBytes))
	}
	value, err := it.decodeValue(&byteBuffer{unused: d.decoded[:cap(d.decoded)]})
	if err == nil && len(stored) > 0 {
		err = verifyStoredValue(stored, crc32.Checksum(value, castagnoli))
	}
	return value, err
}
