package transport

import (
	"encoding/binary"
	"sort"
	"time"
)

// The sequenced channel is a byte stream in which each message is preceded by
// its length, as 4 little-endian bytes. TCP frames and UDP packets both carry
// ranges of that stream, so either can repeat what the other has not delivered.
const (
	lengthPrefixBytes = 4
	// maxQueuedParts bounds the bookkeeping for a queue of very small messages.
	maxQueuedParts = 1 << 18
)

type queuedPart struct {
	offset   uint64
	data     []byte
	queuedAt time.Duration
	isPrefix bool // the part starts a message
}

// sendQueue holds the unacknowledged range [start, end) of the stream by
// reference, so that peers share the bytes of a message.
type sendQueue struct {
	start, end uint64
	maxBytes   int
	parts      []queuedPart
}

func (q *sendQueue) getSize() int { return int(q.end - q.start) }

// push appends one message. An empty queue accepts a message above maxBytes.
func (q *sendQueue) push(now time.Duration, parts [][]byte) bool {
	size := sumLengths(parts)
	isFull := len(q.parts) > 0 && (q.getSize()+size > q.maxBytes || len(q.parts) >= maxQueuedParts)
	if size == 0 || size > MaxMessageBytes || isFull {
		return false
	}
	q.pushPart(now, binary.LittleEndian.AppendUint32(make([]byte, 0, lengthPrefixBytes), uint32(size)))
	q.parts[len(q.parts)-1].isPrefix = true
	for _, part := range parts {
		if len(part) > 0 {
			q.pushPart(now, part)
		}
	}
	return true
}

func (q *sendQueue) pushPart(now time.Duration, data []byte) {
	q.parts = append(q.parts, queuedPart{offset: q.end, data: data, queuedAt: now})
	q.end += uint64(len(data))
}

// findPart returns the index of the part that contains offset.
func (q *sendQueue) findPart(offset uint64) int {
	return sort.Search(len(q.parts), func(index int) bool {
		return q.parts[index].offset+uint64(len(q.parts[index].data)) > offset
	})
}

// release drops the bytes below offset, which must be in [start, end].
func (q *sendQueue) release(offset uint64) {
	count := q.findPart(offset)
	clear(q.parts[:count])
	if count == len(q.parts) {
		q.parts = q.parts[:0]
	} else {
		q.parts = q.parts[count:]
	}
	q.start = offset
}

// truncate drops the messages that start at or after offset.
func (q *sendQueue) truncate(offset uint64) {
	for index := q.findPart(offset); index < len(q.parts); index++ {
		if part := q.parts[index]; part.isPrefix && part.offset >= offset {
			clear(q.parts[index:])
			q.parts, q.end = q.parts[:index], part.offset
			return
		}
	}
}

// appendRange appends slices for length queued bytes from offset.
func (q *sendQueue) appendRange(buffers [][]byte, offset uint64, length int) [][]byte {
	for index := q.findPart(offset); length > 0; index++ {
		data := q.parts[index].data[offset-q.parts[index].offset:]
		data = data[:min(length, len(data))]
		buffers = append(buffers, data)
		offset += uint64(len(data))
		length -= len(data)
	}
	return buffers
}

// getOldestAge returns the time for which the first message has been queued.
func (q *sendQueue) getOldestAge(now time.Duration) time.Duration {
	if len(q.parts) == 0 {
		return 0
	}
	return now - q.parts[0].queuedAt
}

func sumLengths(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
