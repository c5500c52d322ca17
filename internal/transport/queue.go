package transport

import (
	"encoding/binary"
	"sort"
	"time"

	"steadykv/internal/pool"
)

// The sequenced channel is a byte stream in which each message is preceded by
// its length, as 4 little-endian bytes. TCP frames and UDP packets both carry
// ranges of that stream, so either can repeat what the other has not delivered.
const (
	lengthPrefixBytes = 4
	// maxQueuedMessages bounds the bookkeeping for a queue of very small messages.
	maxQueuedMessages = 1 << 17
)

type queuedMessage struct {
	offset   uint64
	buffer   *pool.Buffer // the length prefix and the message
	queuedAt time.Duration
}

// sendQueue holds a copy of the unacknowledged range [start, end) of the stream.
type sendQueue struct {
	start, end uint64
	maxBytes   int
	messages   pool.Queue[queuedMessage]
	// acknowledged is empty unless pinCount is positive.
	acknowledged []*pool.Buffer
	pinCount     int
}

func (q *sendQueue) getSize() int { return int(q.end - q.start) }

// push appends one message. An empty queue accepts a message above maxBytes.
func (q *sendQueue) push(now time.Duration, parts [][]byte) bool {
	size := sumLengths(parts)
	isFull := q.messages.Len() > 0 && (q.getSize()+size > q.maxBytes || q.messages.Len() >= maxQueuedMessages)
	if size == 0 || size > MaxMessageBytes || isFull {
		return false
	}
	buffer := pool.Get(lengthPrefixBytes + size)
	buffer.Data = binary.LittleEndian.AppendUint32(buffer.Data, uint32(size))
	for _, part := range parts {
		buffer.Data = append(buffer.Data, part...)
	}
	q.messages.Push(queuedMessage{q.end, buffer, now})
	q.end += uint64(len(buffer.Data))
	return true
}

// findMessage returns the index of the message that contains offset.
func (q *sendQueue) findMessage(offset uint64) int {
	messages := q.messages.Items()
	return sort.Search(len(messages), func(index int) bool {
		return messages[index].offset+uint64(len(messages[index].buffer.Data)) > offset
	})
}

// release drops the bytes below offset, which must be in [start, end].
func (q *sendQueue) release(offset uint64) {
	count := q.findMessage(offset)
	for _, message := range q.messages.Items()[:count] {
		q.acknowledged = append(q.acknowledged, message.buffer)
	}
	q.messages.DropFirst(count)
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
	if q.pinCount == 0 {
		q.acknowledged = pool.ReleaseAll(q.acknowledged)
	}
}

// truncate drops the messages that start at or after offset.
func (q *sendQueue) truncate(offset uint64) {
	messages := q.messages.Items()
	if index := sort.Search(len(messages), func(index int) bool { return messages[index].offset >= offset }); index < len(messages) {
		q.end = messages[index].offset
		q.messages.Truncate(index)
	}
}

// appendRange appends slices for length queued bytes from offset. They are valid until release.
func (q *sendQueue) appendRange(buffers [][]byte, offset uint64, length int) [][]byte {
	for index := q.findMessage(offset); length > 0; index++ {
		message := &q.messages.Items()[index]
		data := message.buffer.Data[offset-message.offset:]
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

func sumLengths(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
