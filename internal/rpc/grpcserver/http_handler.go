package grpcserver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// A request that is no gRPC call is a stream like any other, whose handler is an http.Handler. So
// no second HTTP/2 server exists, and the checks in pause.go and open_writes.go apply to every client.

// HTTPCallBytes is the memory of an HTTP request: goroutines, headers and a stream window of 64 KiB.
const HTTPCallBytes = 32<<10 + streamWindowBytes

// HandleGet lets handler serve the GET requests on gRPC connections, such as a load balancer's health
// checks. They are admitted like calls, and have no header fields. It must precede the first connection.
func (s *Server) HandleGet(handler http.Handler) {
	s.httpMethod = &method{fullName: http.MethodGet, handle: newHTTPHandle(handler)}
}

// HandleHTTP lets handler serve all requests that are not gRPC calls. That must count their memory
// itself. HandleHTTP requires Config.IsRepeatable, and must precede the first connection.
func (s *Server) HandleHTTP(handler http.Handler) {
	s.HandleGet(handler)
	// Go's HTTP client sends a PING with a cancellation.
	s.servesAllHTTP, s.config.MinPingInterval = true, 0
}

// httpStream is the request body and the http.ResponseWriter of a stream.
type httpStream struct {
	stream  *stream
	request *http.Request
	arrival Arrival

	// The connection's mutex guards the next four fields.

	// unread is withheld from the connection's window too, which therefore bounds the bodies of all streams.
	unread []byte
	// isBodyClosed discards further data.
	isBodyClosed bool
	// expectsContinue is set until the first Read of a request with `Expect: 100-continue`.
	expectsContinue bool
	readDeadline    httpDeadline

	httpResponse
}

// httpDeadline runs a function at a time that can change. The connection's mutex guards it.
type httpDeadline struct {
	// time is zero without a deadline.
	time  time.Time
	timer *time.Timer
}

func (d *httpDeadline) set(deadline time.Time, onExpiry func()) {
	if d.timer != nil {
		d.timer.Stop()
	}
	if d.time, d.timer = deadline, nil; !deadline.IsZero() {
		d.timer = time.AfterFunc(time.Until(deadline), onExpiry)
	}
}

func (d *httpDeadline) hasExpired() bool { return !d.time.IsZero() && time.Until(d.time) <= 0 }

// newHTTPRequest returns the request of h, without a body and a context. It fails for a malformed one.
func (h *requestHeaders) newHTTPRequest(isComplete bool) (*http.Request, error) {
	request := &http.Request{
		Method: http.MethodGet, RequestURI: h.unknownPath, Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, Host: string(h.authority), ContentLength: -1,
	}
	for rest := string(h.encodedFields); rest != ""; {
		var name, value string
		name, rest = cutMetadataString(rest)
		switch value, rest = cutMetadataString(rest); {
		case name == ":method":
			request.Method = value
		case name == ":path":
			request.RequestURI = value
		case name == "host" && request.Host == "":
			request.Host = value
		case name[0] != ':':
			request.Header.Add(name, value)
		}
	}
	if text := request.Header.Get("Content-Length"); isComplete {
		request.ContentLength = 0
	} else if text != "" {
		byteCount, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return nil, err
		}
		request.ContentLength = int64(byteCount)
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return request, err
}

// httpStreamKey is the context key of a request's *stream.
type httpStreamKey struct{}

func newHTTPHandle(handler http.Handler) func(grpc.ServerStream) error {
	return func(serverStream grpc.ServerStream) (err error) {
		call := serverStream.(*Call)
		s := call.stream
		ctx, end := WithCallOnEnd(context.WithValue(s.connection.ctx, httpStreamKey{}, s))
		defer end()
		if CallOnEnd(&call.ctx, end); call.GetCause() != nil {
			end()
		}
		request := s.http.request.WithContext(ctx)
		request.Body = s.http
		// As in net/http, a panic ends only its request.
		defer func() {
			if value := recover(); value != nil {
				if err = fmt.Errorf("the handler has panicked: %v", value); value != http.ErrAbortHandler { //nolint:errorlint // value may be no error.
					slog.Error("cannot serve an HTTP request", "path", request.URL.Path, "error", err, "stack", string(debug.Stack()))
				}
			}
		}()
		handler.ServeHTTP(s.http, request)
		return s.http.finishBody()
	}
}

// receiveBody takes a DATA frame whose window stream.receiveData has checked. It requires the connection's mutex.
func (h *httpStream) receiveBody(f grpcwire.Frame) {
	s, declaredBytes := h.stream, h.request.ContentLength
	if declaredBytes >= 0 && (s.receivedBytes > declaredBytes || f.EndsStream() && s.receivedBytes < declaredBytes) {
		s.connection.resetStream(s.id, http2.ErrCodeProtocol)
		return
	}
	if !h.isBodyClosed {
		h.unread = append(h.unread, f.Payload...)
		s.connection.unacknowledgedBytes -= len(f.Payload)
	}
	s.isRequestComplete = f.EndsStream()
	h.releaseBody(0)
	s.changed.Broadcast()
}

// releaseBody removes the first byteCount unread bytes, and reopens the windows. It requires the connection's mutex.
func (h *httpStream) releaseBody(byteCount int) {
	s := h.stream
	if h.unread = h.unread[byteCount:]; len(h.unread) == 0 {
		h.unread = nil
	}
	s.connection.unacknowledgedBytes += byteCount
	s.connection.acknowledgeData()
	if readBytes := s.input.unacknowledgedBytes - len(h.unread); readBytes >= streamWindowBytes/4 && !h.isBodyClosed {
		s.extendWindow(readBytes)
	}
	s.connection.startFlush()
}

// closeBody requires the connection's mutex.
func (h *httpStream) closeBody() {
	h.isBodyClosed = true
	h.releaseBody(len(h.unread))
	h.stream.changed.Broadcast()
}

// Read reads the request's body.
func (h *httpStream) Read(destination []byte) (int, error) {
	s := h.stream
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if h.expectsContinue && !s.hasSentHeaders && !s.isRemoved {
		c.output.AddHeaders(s.id, 0, []hpack.HeaderField{{Name: ":status", Value: "100"}})
		c.startFlush()
	}
	for h.expectsContinue = false; ; s.changed.Wait() {
		switch {
		case h.isBodyClosed:
			return 0, http.ErrBodyReadAfterClose
		case len(h.unread) > 0:
			length := copy(destination, h.unread)
			h.releaseBody(length)
			return length, nil
		case s.isRequestComplete:
			return 0, io.EOF
		case h.readDeadline.hasExpired():
			return 0, os.ErrDeadlineExceeded
		}
	}
}

// Close discards the rest of the request's body.
func (h *httpStream) Close() error {
	h.stream.connection.mutex.Lock()
	defer h.stream.connection.mutex.Unlock()
	h.closeBody()
	return nil
}

// SetReadDeadline is used by http.ResponseController.
func (h *httpStream) SetReadDeadline(deadline time.Time) error {
	h.stream.connection.mutex.Lock()
	defer h.stream.connection.mutex.Unlock()
	h.readDeadline.set(deadline, h.stream.wakeWaiters)
	return nil
}
