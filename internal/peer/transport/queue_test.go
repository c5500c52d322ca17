package transport

import (
	"bytes"
	"testing"
)

func TestBytesAcknowledgedDuringTheirWriteStayValid(t *testing.T) {
	queue, message := sendQueue{maxBytes: DefaultMaxQueuedBytes}, bytes.Repeat([]byte{1}, maxFrameBytes)
	queue.push(0, [][]byte{message})
	expected := bytes.Clone(message)
	clear(message)
	written := queue.appendRange(nil, lengthPrefixBytes, len(expected))
	queue.pin()
	queue.release(queue.end)
	if !bytes.Equal(bytes.Join(written, nil), expected) {
		t.Fatal("the bytes changed before unpin")
	}
	queue.unpin()
	if bytes.Equal(bytes.Join(written, nil), expected) {
		t.Fatal("unpin released nothing")
	}
}
