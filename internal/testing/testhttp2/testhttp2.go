// Package testhttp2 is an HTTP/2 client for tests that write and read single frames.
package testhttp2

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	connectionTimeout = time.Minute
	headerTableBytes  = 4096
)

// Client writes frames that a gRPC library would not. Reads report the failures of its writes.
type Client struct {
	*http2.Framer
	Conn net.Conn
}

// Dial connects to address and sends the client preface. The connection is closed when t ends.
func Dial(t *testing.T, address string) Client {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return NewClient(t, conn)
}

// NewClient is Dial for an open connection.
func NewClient(t *testing.T, conn net.Conn) Client {
	t.Helper()
	t.Cleanup(func() { conn.Close() })
	c := Client{http2.NewFramer(conn, conn), conn}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	_, err := io.WriteString(conn, http2.ClientPreface)
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(connectionTimeout)), c.WriteSettings()); err != nil {
		t.Fatal(err)
	}
	return c
}

// ReadFrame skips frames until it finds one of type T.
func ReadFrame[T http2.Frame](t *testing.T, c Client) T {
	t.Helper()
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if found, ok := frame.(T); ok {
			return found
		}
	}
}

// WriteRequest opens a gRPC call. overrides holds further header names and values.
func WriteRequest(framer *http2.Framer, streamID uint32, path string, overrides ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := append([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", "application/grpc"}, overrides...)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]})
	}
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// AddMessagePrefix returns message with the prefix of an uncompressed gRPC message.
func AddMessagePrefix(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}
