package mvcc

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
)

// An empty value is stored as no bytes. Any other is stored as:
//
//	checksum  4 bytes  CRC32C of codec and payload, seeded with the digest
//	codec     1 byte   codecRaw, codecS2 or codecPlaceholder
//	payload
//
// The digest is the CRC32C of the uncompressed value and is kept in the index.
// The seed makes the checksum reject a different value at a reused address, and
// state hashes use the digest, so they do not depend on the compressor.
const (
	checksumBytes     = 4
	storedHeaderBytes = checksumBytes + 1

	codecRaw = 0
	codecS2  = 1
	// codecPlaceholder marks zeros that stand for a value that catch-up could not transfer.
	codecPlaceholder = 255

	minCompressedValueBytes = 128
	// maxValueBytes is above every request limit. It bounds decompression.
	maxValueBytes = 1 << 30
	// maxSpanGapBytes is the largest gap between two values that one read covers.
	maxSpanGapBytes = 16 << 10
	// maxBatchSpans are passed to a SpanReader at once.
	maxBatchSpans = 64
)

var (
	littleEndian = binary.LittleEndian
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
)

// getMaxStoredBytes returns the capacity that appendStoredValue needs.
func getMaxStoredBytes(valueBytes int) int {
	return storedHeaderBytes + max(s2.MaxEncodedLen(valueBytes), valueBytes)
}

// appendStoredValue compresses value if that saves an eighth of it. s2 skips
// ahead faster the longer it finds no match, so incompressible data is cheap.
func appendStoredValue(destination, value []byte) (result []byte, digest uint32) {
	if len(value) == 0 {
		return destination, 0
	}
	start := len(destination)
	result = append(slices.Grow(destination, getMaxStoredBytes(len(value))), 0, 0, 0, 0, codecRaw)
	var compressed []byte
	if len(value) >= minCompressedValueBytes {
		compressed = s2.Encode(result[len(result):cap(result)], value)
	}
	if compressed != nil && len(compressed) <= len(value)-len(value)/8 {
		result[start+checksumBytes] = codecS2
		result = result[:len(result)+len(compressed)]
	} else {
		result = append(result, value...)
	}
	digest = crc32.Checksum(value, castagnoli)
	littleEndian.PutUint32(result[start:], crc32.Update(digest, castagnoli, result[start+checksumBytes:]))
	return result, digest
}

func isStoredValueValid(stored []byte, digest uint32) bool {
	return len(stored) > storedHeaderBytes &&
		littleEndian.Uint32(stored) == crc32.Update(digest, castagnoli, stored[checksumBytes:])
}

// verifyStoredValue returns an error that matches ErrCorrupted unless stored holds the value with digest.
func verifyStoredValue(stored []byte, digest uint32) error {
	switch {
	case !isStoredValueValid(stored, digest):
		return errChecksumMismatch
	case stored[checksumBytes] == codecPlaceholder:
		return errPlaceholder
	}
	return nil
}

// decodeValue returns the item's value, which may alias it.stored.
func (it *item) decodeValue(buffer *byteBuffer) ([]byte, error) {
	if len(it.stored) <= storedHeaderBytes {
		return nil, nil
	}
	codec, payload := it.stored[checksumBytes], it.stored[storedHeaderBytes:]
	if codec == codecRaw {
		return payload, nil
	}
	length, err := s2.DecodedLen(payload)
	if err == nil && (codec != codecS2 || length > maxValueBytes) {
		err = fmt.Errorf("unsupported codec %d or length %d", codec, length)
	}
	var value []byte
	if err == nil {
		value, err = s2.Decode(buffer.allocate(length), payload)
	}
	if err != nil {
		return nil, &ValueError{Key: slices.Clone(it.key), Revision: it.record.modRevision, Cause: err}
	}
	return value, nil
}

// getDecodedLength returns the length of the value in stored, which is not empty.
func getDecodedLength(stored []byte) int {
	payload := stored[storedHeaderBytes:]
	if stored[checksumBytes] == codecS2 {
		if length, err := s2.DecodedLen(payload); err == nil {
			return length
		}
	}
	return len(payload)
}

// isCompressed is false until the value has been fetched.
func (it *item) isCompressed() bool {
	return len(it.stored) > storedHeaderBytes && it.stored[checksumBytes] == codecS2
}

// estimateValueBytes returns the uncompressed size or, if that is unknown, the stored size.
func (it *item) estimateValueBytes() int {
	if len(it.stored) > storedHeaderBytes {
		return getDecodedLength(it.stored)
	}
	return int(cmp.Or(it.valueBytes, it.record.getValueLength(), it.record.length))
}

func (it *item) needsFetch() bool { return it.stored == nil && it.record.length > 0 && !it.isDecoded }
