package grpcserver

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/mem"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// maxBufferedResponseBytes is the length up to which a response has a Content-Length, as in net/http.
const maxBufferedResponseBytes = 4 << 10

// connectionFieldNames are the fields of HTTP/1 that HTTP/2 forbids.
var connectionFieldNames = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// httpResponse is the part of an httpStream that its handler owns.
type httpResponse struct {
	header http.Header
	// fields is nil until WriteHeader.
	fields   []hpack.HeaderField
	buffered []byte
	// The connection's mutex guards writeDeadline.
	writeDeadline httpDeadline
}

func (h *httpStream) Header() http.Header {
	if h.header == nil {
		h.header = http.Header{}
	}
	return h.header
}

func (h *httpStream) WriteHeader(statusCode int) {
	if h.fields != nil {
		return
	}
	h.fields = []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(statusCode)}}
	for name, values := range h.header {
		name = strings.ToLower(name)
		for _, value := range values {
			if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) && !slices.Contains(connectionFieldNames, name) {
				h.fields = append(h.fields, hpack.HeaderField{Name: name, Value: value})
			}
		}
	}
	h.addMissingField("date", time.Now().UTC().Format(http.TimeFormat))
}

func (h *httpStream) addMissingField(name, value string) {
	if !slices.ContainsFunc(h.fields, func(field hpack.HeaderField) bool { return field.Name == name }) {
		h.fields = append(h.fields, hpack.HeaderField{Name: name, Value: value})
	}
}

func (h *httpStream) Write(data []byte) (int, error) {
	h.WriteHeader(http.StatusOK)
	if len(h.buffered)+len(data) <= maxBufferedResponseBytes {
		h.buffered = append(h.buffered, data...)
		return len(data), nil
	}
	if err := h.sendBody(data); err != nil {
		return 0, err
	}
	h.stream.flush()
	return len(data), nil
}

// FlushError is used by http.ResponseController.
func (h *httpStream) FlushError() error {
	h.WriteHeader(http.StatusOK)
	defer h.stream.flush()
	return h.sendBody(nil)
}

// Flush implements http.Flusher.
func (h *httpStream) Flush() { _ = h.FlushError() }

// finishBody follows the handler. endResponse writes its output.
func (h *httpStream) finishBody() error {
	h.WriteHeader(http.StatusOK)
	if len(h.buffered) > 0 || h.request.Method != http.MethodHead {
		h.addMissingField("content-length", strconv.Itoa(len(h.buffered)))
	}
	return h.sendBody(nil)
}

// sendBody sends the headers unless it has, the buffered data, and data. Their end stays in the connection's output.
func (h *httpStream) sendBody(data []byte) error {
	s := h.stream
	body := mem.BufferSlice{mem.SliceBuffer(h.buffered), mem.SliceBuffer(data)}
	h.buffered = nil
	s.connection.mutex.Lock()
	isRemoved := s.isRemoved
	if !s.hasSentHeaders && !isRemoved {
		if index := slices.IndexFunc(body, func(part mem.Buffer) bool { return part.Len() > 0 }); index >= 0 {
			h.addMissingField("content-type", http.DetectContentType(body[index].ReadOnlyData()))
		}
		s.hasSentHeaders = true
		s.connection.output.AddHeaders(s.id, 0, h.fields)
	}
	s.connection.mutex.Unlock()
	switch {
	case isRemoved:
		return s.call.getEndError()
	case h.request.Method == http.MethodHead:
		return nil
	}
	return s.sendMessage(outgoingMessage{prefixOffset: grpcwire.MessagePrefixBytes, tail: body})
}

// SetWriteDeadline is used by http.ResponseController. The stream is reset at deadline.
func (h *httpStream) SetWriteDeadline(deadline time.Time) error {
	s := h.stream
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h.writeDeadline.set(deadline, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !s.isRemoved && h.writeDeadline.hasExpired() {
			c.resetStream(s.id, http2.ErrCodeInternal)
			c.startFlush()
		}
	})
	return nil
}

// endResponse takes the result of the handler, unless the stream is removed. It requires the connection's mutex.
func (h *httpStream) endResponse(result error) {
	s := h.stream
	c := s.connection
	h.writeDeadline.set(time.Time{}, nil)
	if result != nil {
		c.resetStream(s.id, http2.ErrCodeInternal)
		return
	}
	c.output.AddFrame(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
	if !s.isRequestComplete {
		c.output.AddReset(s.id, http2.ErrCodeNo)
	}
	c.removeStream(s)
}
