package transport

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	// receiveWindowBytes bounds how far a UDP sender may run ahead of the
	// acknowledged offset, and so the receiver's reordering buffer.
	receiveWindowBytes = 64 << 20
	// maxPendingRanges exceeds the number of packets that a sender tracks.
	maxPendingRanges = 2 * maxTrackedPackets
	minRingBytes     = 256 << 10
)

type byteRange struct{ start, end uint64 }

// reassembler turns ranges of the stream, in any order and with any overlap,
// into messages. Bytes that arrive in order are copied once.
type reassembler struct {
	deliver func(message *pool.Buffer)
	offset  uint64 // every byte below it has been consumed

	prefix       []byte       // the incomplete length prefix
	message      *pool.Buffer // the incomplete message, or nil
	missingBytes int          // of message

	ring    []byte      // early bytes by offset; the length is a power of two
	pending []byteRange // the valid parts of ring: sorted, disjoint, above offset
}

// add accepts data at offset. An error is a protocol violation.
func (r *reassembler) add(offset uint64, data []byte) error {
	end := offset + uint64(len(data))
	if end <= r.offset || len(data) == 0 {
		return nil
	}
	if offset > r.offset {
		return r.store(offset, data)
	}
	err := r.consume(data[r.offset-offset:])
	for err == nil && len(r.pending) > 0 && r.pending[0].start <= r.offset {
		if r.pending[0].end <= r.offset {
			r.pending = r.pending[1:]
			continue
		}
		err = r.consume(sliceRing(r.ring, r.offset, r.pending[0].end))
	}
	return err
}

// sliceRing returns the part of [start, end) that precedes the ring's wraparound.
func sliceRing(ring []byte, start, end uint64) []byte {
	tail := ring[start&uint64(len(ring)-1):]
	return tail[:min(uint64(len(tail)), end-start)]
}

func writeRing(ring []byte, offset uint64, data []byte) {
	copied := copy(ring[offset&uint64(len(ring)-1):], data)
	copy(ring, data[copied:])
}

func (r *reassembler) store(offset uint64, data []byte) error {
	added := byteRange{offset, offset + uint64(len(data))}
	span := added.end - r.offset
	if span > receiveWindowBytes || len(r.pending) >= maxPendingRanges {
		return fmt.Errorf("data at offset %d exceeds the receive window at offset %d with %d gaps",
			offset, r.offset, len(r.pending))
	}
	if span > uint64(len(r.ring)) {
		grown := make([]byte, max(minRingBytes, 1<<bits.Len64(span-1)))
		for _, stored := range r.pending {
			for stored.start < stored.end {
				part := sliceRing(r.ring, stored.start, stored.end)
				writeRing(grown, stored.start, part)
				stored.start += uint64(len(part))
			}
		}
		r.ring = grown
	}
	writeRing(r.ring, offset, data)

	first := sort.Search(len(r.pending), func(index int) bool { return r.pending[index].end >= added.start })
	last := first
	for ; last < len(r.pending) && r.pending[last].start <= added.end; last++ {
		added = byteRange{min(added.start, r.pending[last].start), max(added.end, r.pending[last].end)}
	}
	r.pending = slices.Replace(r.pending, first, last, added)
	return nil
}

// consume parses the next bytes of the stream.
func (r *reassembler) consume(data []byte) error {
	r.offset += uint64(len(data))
	for len(data) > 0 {
		if r.message == nil {
			count := min(len(data), lengthPrefixBytes-len(r.prefix))
			r.prefix, data = append(r.prefix, data[:count]...), data[count:]
			if len(r.prefix) < lengthPrefixBytes {
				break
			}
			length := int(binary.LittleEndian.Uint32(r.prefix))
			if length <= 0 || length > MaxMessageBytes {
				return fmt.Errorf("message length %d is outside [1, %d]", length, MaxMessageBytes)
			}
			r.prefix, r.message, r.missingBytes = r.prefix[:0], pool.Get(length), length
		}
		count := min(len(data), r.missingBytes)
		r.message.Data, data = append(r.message.Data, data[:count]...), data[count:]
		r.missingBytes -= count
		if r.missingBytes == 0 {
			r.deliver(r.message)
			r.message = nil
		}
	}
	return nil
}
