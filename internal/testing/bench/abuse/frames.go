package abuse

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const (
	maxFrameBytes      = 16 << 10
	messagePrefixBytes = 5
	compressedFlag     = 1
)

func encodeMessage(request proto.Message) []byte {
	return testhttp2.AddMessagePrefix(marshalRequest(request))
}

func compressMessage(request proto.Message) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(marshalRequest(request)) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	return append([]byte{compressedFlag}, testhttp2.AddMessagePrefix(compressed.Bytes())[1:]...)
}

// frameWriter writes what a gRPC library would not. Flush reports its errors.
type frameWriter struct {
	*bufio.Writer
	framer    *http2.Framer
	callCount uint32
}

// writeCall sends message, which may be incomplete, and returns the ID of its stream.
func (w *frameWriter) writeCall(method string, message []byte) (streamID uint32) {
	streamID, w.callCount = 2*w.callCount+1, w.callCount+1
	var fields []string
	if len(message) > 0 && message[0] == compressedFlag {
		fields = []string{"grpc-encoding", "gzip"}
	}
	testhttp2.WriteRequest(w.framer, streamID, method, fields...)
	for data := range slices.Chunk(message, maxFrameBytes) {
		_ = w.framer.WriteData(streamID, false, data)
	}
	if len(message) > 0 && len(message) == messagePrefixBytes+int(binary.BigEndian.Uint32(message[1:])) {
		_ = w.framer.WriteData(streamID, true, nil)
	}
	return streamID
}

// repeatConnections keeps connectionCount connections to each member open. Each calls
// write once, discards all frames and never extends a window.
func (c *clients) repeatConnections(connectionCount int, write func(*frameWriter)) {
	for i := range connectionCount * len(c.addresses) {
		c.repeat(func() error {
			conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", c.addresses[i%len(c.addresses)])
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(c.ctx, func() { conn.Close() })()
			c.goroutines.Go(func() {
				w := &frameWriter{Writer: bufio.NewWriter(conn)}
				w.framer = http2.NewFramer(w, nil)
				_, _ = w.WriteString(http2.ClientPreface)
				_ = w.framer.WriteSettings()
				write(w)
				_ = w.Flush()
			})
			_, err = io.Copy(io.Discard, conn)
			return cmp.Or(err, io.EOF)
		})
	}
}

// openUnreadCalls opens callCount calls on each member, and again on each connection that it closes.
func (c *clients) openUnreadCalls(connectionCount, callCount int, method string, message []byte) {
	c.repeatConnections(connectionCount, func(w *frameWriter) {
		for range min(callCount, c.scaleCount(callCount)) / connectionCount {
			w.writeCall(method, message)
		}
	})
}

// resetCalls opens and resets callRate calls a second on each member.
func (c *clients) resetCalls(callRate int, method string, message []byte) {
	const burstsPerSecond = 10
	c.repeatConnections(1, func(w *frameWriter) {
		for w.Flush() == nil && wait.Sleep(c.ctx, time.Second/burstsPerSecond) == nil {
			for range c.scaleCount(callRate / burstsPerSecond) {
				_ = w.framer.WriteRSTStream(w.writeCall(method, message), http2.ErrCodeCancel)
			}
		}
	})
}
