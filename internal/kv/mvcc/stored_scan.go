package mvcc

import (
	"hash/crc32"
	"slices"
)

// ScanStored calls visit, with no lock held, for all versions. Their values are in the stored encoding, for a
// ValueDecoder, so the scan only copies them, into one buffer. The version is valid during the call.
func (o *RevisionOrder) ScanStored(visit func(Version) error) error {
	return o.scanItems(changeID{}, o.versionCount, true, func(items []item, buffer *byteBuffer) error {
		return o.view.store.fetcher.visitStoredItems(items, buffer, func(it *item) error { return visit(it.makeVersion(it.stored)) })
	})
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
