package transport

import (
	"encoding/binary"
	"sort"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
)

// The sequenced channel is a byte stream in which each message is preceded by
// its length, as 4 little-endian bytes. TCP frames and UDP packets both carry
// ranges of that stream, so either can repeat what the other has not delivered.
const (
	lengthPrefixBytes = 4
	// maxQueuedMessages bounds the bookkeeping for a queue of very small messages.
	maxQueuedMessages = 1 << 17
	// chunkBytes is constant, so that the pool serves the queue however message sizes vary.
	chunkBytes = 64 << 10
)

type queuedMessage struct {
	start, end uint64
	queuedAt   time.Duration
}

// sendQueue holds a copy of the unacknowledged range [start, end) of the stream.
type sendQueue struct {
	start, end uint64
	maxBytes   int
	messages   pool.Queue[queuedMessage]
	// chunks holds the stream from chunksStart on.
	chunks      pool.Queue[*pool.Buffer]
	chunksStart uint64
	pinCount    int
}

func (q *sendQueue) getSize() int { return int(q.end - q.start) }

// push appends one message. A queue that is at most half full accepts any size,
// so that a stream of small messages cannot exclude a large one.
func (q *sendQueue) push(now time.Duration, parts [][]byte) bool {
	size := wire.CountBytes(parts)
	isFull := q.messages.Len() > 0 && (q.getSize()+min(size, q.maxBytes/2) > q.maxBytes || q.messages.Len() >= maxQueuedMessages)
	if size == 0 || size > MaxMessageBytes || isFull {
		return false
	}
	q.messages.Push(queuedMessage{q.end, q.end + uint64(lengthPrefixBytes+size), now})
	q.appendBytes(binary.LittleEndian.AppendUint32(make([]byte, 0, lengthPrefixBytes), uint32(size)))
	for _, part := range parts {
		q.appendBytes(part)
	}
	return true
}

func (q *sendQueue) appendBytes(data []byte) {
	for len(data) > 0 {
		if q.end == q.chunksStart+uint64(q.chunks.Len())*chunkBytes {
			q.chunks.Push(pool.Get(chunkBytes))
		}
		count := copy(q.sliceChunk(q.end), data)
		q.end, data = q.end+uint64(count), data[count:]
	}
}

// sliceChunk returns the memory from offset to the end of its chunk.
func (q *sendQueue) sliceChunk(offset uint64) []byte {
	return q.chunks.Items()[(offset-q.chunksStart)/chunkBytes].Data[offset%chunkBytes : chunkBytes]
}

// release drops the bytes below offset, which must be in [start, end].
func (q *sendQueue) release(offset uint64) {
	messages := q.messages.Items()
	q.messages.DropFirst(sort.Search(len(messages), func(index int) bool { return messages[index].end > offset }))
	q.start = offset
	q.recycleAcknowledged()
}

// pin keeps the results of appendRange valid until unpin. Bytes can be acknowledged
// during their write, because the other path or an earlier connection carried them too.
func (q *sendQueue) pin() { q.pinCount++ }

func (q *sendQueue) unpin() {
	q.pinCount--
	q.recycleAcknowledged()
}

func (q *sendQueue) recycleAcknowledged() {
	for ; q.pinCount == 0 && q.chunksStart+chunkBytes <= q.start; q.chunksStart += chunkBytes {
		q.chunks.Items()[0].Release()
		q.chunks.DropFirst(1)
	}
}

// truncate drops the messages that start at or after offset.
func (q *sendQueue) truncate(offset uint64) {
	messages := q.messages.Items()
	if index := sort.Search(len(messages), func(index int) bool { return messages[index].start >= offset }); index < len(messages) {
		q.end = messages[index].start
		q.messages.Truncate(index)
	}
}

// appendRange appends slices for length queued bytes from offset. They are valid until release.
func (q *sendQueue) appendRange(buffers [][]byte, offset uint64, length int) [][]byte {
	for length > 0 {
		data := q.sliceChunk(offset)
		data = data[:min(length, len(data))]
		buffers = append(buffers, data)
		offset += uint64(len(data))
		length -= len(data)
	}
	return buffers
}

// getOldestAge returns the time for which the first message has been queued.
func (q *sendQueue) getOldestAge(now time.Duration) time.Duration {
	if q.messages.Len() == 0 {
		return 0
	}
	return now - q.messages.Items()[0].queuedAt
}
