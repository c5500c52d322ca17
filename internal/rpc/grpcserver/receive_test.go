package grpcserver

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
)

// The window counts bytes on the wire, so a waiting message must not hold a larger buffer.
func TestSmallMessagesHoldOnlyTheirOwnBytes(t *testing.T) {
	const messageCount, messageBytes = 100, 3
	var in input
	call := &Call{server: New(Config{Buffers: mem.DefaultBufferPool(), MaxMessageBytes: testMaxMessageBytes})}
	for data := bytes.Repeat(encodeMessage(messageBytes), messageCount); len(data) > 0; {
		data, in.err = in.consume(data, call)
		if in.err != nil {
			t.Fatal(in.err)
		}
	}
	heldBytes := 0
	for _, message := range in.messages {
		heldBytes += cap(message.buffer.ReadOnlyData())
	}
	if heldBytes != messageCount*messageBytes {
		t.Errorf("%d messages hold %d bytes, expected %d", len(in.messages), heldBytes, messageCount*messageBytes)
	}
}
