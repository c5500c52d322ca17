package mvcc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/vfs"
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

// verifyStoredValue returns an error that matches ErrDamaged unless stored holds the value with digest.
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

// fetchValues sets the stored value of every item. The caller holds no lock.
// It fails with ErrGRPCCompacted if a value was compacted and its space freed.
func (s *Store) fetchValues(items []item) error {
	err := s.fetchAvailableValues(items, &byteBuffer{})
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i].needsFetch() {
			err = s.newValueError(&items[i], ErrDamaged)
		}
	}
	return err
}

// fetchAvailableValues is fetchValues, but skips the damaged values that no peer supplies.
// buffer receives the values that come from the disk.
func (s *Store) fetchAvailableValues(items []item, buffer *byteBuffer) error {
	return s.fetchValuesWithin(items, buffer, clientReadTimeouts)
}

// fetchValuesWithin is fetchAvailableValues with the given timeouts for the local disk.
func (s *Store) fetchValuesWithin(items []item, buffer *byteBuffer, timeouts []time.Duration) error {
	damaged, err := s.readValuesWithin(items, buffer, timeouts)
	if len(damaged) > 0 {
		s.fetchFromPeers(damaged)
		s.recordConditions(damaged)
	}
	return err
}

// readLocalValues sets the stored value of every item but those that it returns.
// The disk did not supply the delayed ones within timeout.
func (s *Store) readLocalValues(items []item, buffer *byteBuffer, timeout time.Duration) (damaged, delayed []*item, err error) {
	var onDisk []*item
	for i := range items {
		if it := &items[i]; it.needsFetch() {
			if it.record.isResident() {
				s.refreshItem(it)
			}
			if it.needsFetch() {
				onDisk = append(onDisk, it)
			}
		}
	}
	if len(onDisk) == 0 {
		return nil, nil, nil
	}
	values := s.beginReads(timeout)
	slices.SortFunc(onDisk, func(a, b *item) int { return cmp.Compare(a.record.address, b.record.address) })
	for len(onDisk) > 0 {
		count := s.readSpan(values, onDisk, buffer)
		for _, it := range onDisk[:count] {
			switch err := s.readValue(values, it, buffer); {
			case errors.Is(err, ErrReadTimeout):
				delayed = append(delayed, it)
			case err != nil:
				return nil, nil, err
			case it.needsFetch():
				damaged = append(damaged, it)
			}
		}
		onDisk = onDisk[count:]
	}
	return damaged, delayed, nil
}

// refreshItem updates the item's address and condition, copies its value if it is
// resident and intact, and otherwise its key, and reports whether the version still exists.
func (s *Store) refreshItem(it *item) bool {
	s.mutex.RLock()
	version := s.findChange(it.record.getChangeID())
	if version == nil {
		s.mutex.RUnlock()
		return false
	}
	it.record.address, it.record.condition = version.address, version.condition
	it.stored = slices.Clone(s.getResidentValue(version))
	it.dropWrongValue()
	if it.key == nil && it.stored == nil {
		it.key = slices.Clone(s.getKey(version.keyID))
	}
	isWrongInMemory := it.stored == nil && version.isResident()
	s.mutex.RUnlock()
	if isWrongInMemory {
		s.evictWrongValue(it.record.getChangeID())
	}
	return true
}

// readSpan tries to read a prefix of items, which are in address order, with
// one disk read. It returns the length of that prefix.
func (s *Store) readSpan(values ValueReader, items []*item, buffer *byteBuffer) (count int) {
	start := items[0].record.address
	end := start
	for _, it := range items {
		if it.record.address > end+maxSpanGapBytes || end-start >= uint64(s.config.StepBytes) {
			break
		}
		end = max(end, it.record.address+uint64(it.record.length))
		count++
	}
	if count <= 1 || values == nil {
		return 1
	}
	scratch := pool.Get(int(end - start))
	defer scratch.Release()
	span := scratch.Data[:end-start]
	if values.ReadValue(start, span) != nil {
		return count
	}
	for _, it := range items[:count] {
		if stored := span[it.record.address-start:][:it.record.length]; verifyStoredValue(stored, it.record.digest) == nil {
			it.stored = buffer.clone(stored)
		}
	}
	return count
}

// readValue reads one value if it is still missing, following relocations. If
// the value is damaged, it only sets the item's condition.
func (s *Store) readValue(values ValueReader, it *item, buffer *byteBuffer) error {
	for it.needsFetch() {
		address, err := it.record.address, ErrDamaged
		if values != nil {
			buffer.reserve(int(it.record.length))
			unchanged := *buffer
			stored := buffer.allocate(int(it.record.length))
			if err = values.ReadValue(address, stored); err == nil {
				err = verifyStoredValue(stored, it.record.digest)
			}
			if err == nil {
				it.stored = stored
				return nil
			}
			*buffer = unchanged
		}
		if !s.refreshItem(it) {
			return s.explainMissingVersion()
		}
		if it.needsFetch() && it.record.address == address {
			return s.classifyReadError(it, err)
		}
	}
	return nil
}

// classifyReadError handles the failure of a read at the current address of it.
func (s *Store) classifyReadError(it *item, cause error) error {
	switch {
	case s.isDiscarded(it.record.getChangeID()):
		return s.explainMissingVersion()
	case errors.Is(cause, ErrReadTimeout):
		return cause
	case vfs.IsTransient(cause):
		return s.newValueError(it, cause)
	case it.record.condition == conditionIntact:
		it.record.condition = conditionDamaged
		if s.config.OnDamage != nil && !errors.Is(cause, errPlaceholder) {
			s.config.OnDamage(it.record.address, cause)
		}
	}
	return nil
}

// isDiscarded reports whether the value of change may have been freed. A checkpoint
// frees compacted values whether or not TrimStep has removed their versions.
func (s *Store) isDiscarded(change changeID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	version, floor := s.findChange(change), s.retention.getDiscarded()
	return version == nil || version.modRevision < floor && s.seekRevision(s.getLatest(version.keyID), floor-1) != version
}

func (s *Store) explainMissingVersion() error {
	x, err := s.beginSession(modeRead)
	x.end()
	return cmp.Or(err, rpctypes.ErrGRPCCompacted)
}
