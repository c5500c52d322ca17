package mvcc

import (
	"bytes"
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/wire"
)

// A committed compare of a value cannot be evaluated once every copy of that value is corrupted. So the proposer
// adds what it finds in the current versions. A hint names its version, so an outdated one has no effect.
//
//	hint  uvarint index among the value compares | change ID | 4-byte digest | varint order | uvarint value length

const (
	// maxHintedKeys and maxHintedBytes bound the keys that AppendCompareHints visits, and the values that it copies.
	maxHintedKeys  = 128
	maxHintedBytes = 4 << 20
)

type compareHintKey struct {
	change  changeID
	digest  uint32
	operand string
}

type compareHint struct {
	// order is the sign of the value minus the operand.
	order, valueBytes int
}

// CompareHints has the hints of one entry. The zero value is empty.
type CompareHints struct {
	hints map[compareHintKey]compareHint
}

// AppendCompareHints appends a hint for each resident value that encoded may compare, and whose digest does not decide that.
func (s *Store) AppendCompareHints(destination, encoded []byte) []byte {
	compares := appendValueCompares(nil, readTxnVersion(wire.NewReader(encoded)), 0)
	if len(compares) == 0 {
		return destination
	}
	items, compareIndexes := s.copyHintedValues(compares)
	for i := range items {
		record, compareIndex := &items[i].record, compareIndexes[i]
		if value, err := items[i].decodeValue(&byteBuffer{}); err == nil && !items[i].needsFetch() {
			destination = appendChangeID(binary.AppendUvarint(destination, uint64(compareIndex)), record.getChangeID())
			destination = binary.AppendVarint(littleEndian.AppendUint32(destination, record.digest), int64(bytes.Compare(value, compares[compareIndex].value)))
			destination = binary.AppendUvarint(destination, uint64(len(value)))
		}
	}
	return destination
}

// copyHintedValues returns the versions that need a hint, and the index in compares for each.
func (s *Store) copyHintedValues(compares []comparison) (items []item, compareIndexes []int) {
	x, err := s.beginSession(modeRead)
	defer x.end()
	keyCount, valueBytes := 0, 0
	for i := 0; i < len(compares) && keyCount < maxHintedKeys && err == nil; i++ {
		digests := newDigestComparison(&compares[i])
		err = x.scanKeys(compares[i].keys, x.baseRevision, func(keyID uint32, _ []byte) bool {
			if version := x.findLiveVersion(keyID, x.baseRevision); version != nil && version.isResident() {
				if _, isDecided := digests.evaluate(version); !isDecided && valueBytes+int(version.estimateValueBytes()) <= maxHintedBytes {
					valueBytes += int(version.estimateValueBytes())
					items, compareIndexes = append(items, x.copyItem(version, true)), append(compareIndexes, i)
				}
			}
			keyCount++
			return keyCount < maxHintedKeys
		})
	}
	return items, compareIndexes
}

// AddHints adds encodedHints, the result of AppendCompareHints for encoded. It ignores malformed ones.
func (h *CompareHints) AddHints(encodedHints, encoded []byte) {
	if len(encodedHints) == 0 {
		return
	}
	if h.hints == nil {
		h.hints = map[compareHintKey]compareHint{}
	}
	compares := appendValueCompares(nil, readTxnVersion(wire.NewReader(encoded)), 0)
	// The hints of one compare share one copy of its operand.
	operands := make([]string, len(compares))
	for i := range compares {
		operands[i] = string(compares[i].value)
	}
	for reader := wire.NewReader(encodedHints); reader.Remaining() > 0; {
		compareIndex, change, digest := reader.Uvarint(), readChangeID(reader), reader.Uint32()
		hint := compareHint{int(reader.Varint()), int(min(reader.Uvarint(), maxValueBytes))}
		if reader.Err() != nil || compareIndex >= uint64(len(compares)) {
			return
		}
		h.hints[compareHintKey{change, digest, operands[compareIndex]}] = hint
	}
}

func (h CompareHints) findHint(record *versionRecord, compare *comparison) (hint compareHint, isFound bool) {
	hint, isFound = h.hints[compareHintKey{record.getChangeID(), record.digest, string(compare.value)}]
	return hint, isFound
}
