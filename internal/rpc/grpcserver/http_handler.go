package grpcserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// bodyReadBytes bounds the part of a request body that is read ahead of its handler.
const bodyReadBytes = 4 << 10

// HTTPCallBytes is the memory that net/http needs for a call: goroutines, headers and a stream window of 64 KiB.
const HTTPCallBytes = 32<<10 + streamWindowBytes

// IsCall reports whether request is a gRPC call.
func IsCall(request *http.Request) bool {
	return request.ProtoMajor == 2 && isGRPCContentType(request.Header.Get("Content-Type"))
}

// ServeHTTP serves a call on a connection of net/http, which may also carry other
// requests. That server owns flow control, pings and GOAWAY, and must be closed before Stop.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	stream := &httpStream{writer: writer, controller: http.NewResponseController(writer), body: request.Body, finished: make(chan struct{})}
	// net/http would add both to a response that consists of trailers.
	writer.Header()["Date"], writer.Header()["Content-Length"] = nil, nil
	if !s.addTask() {
		stream.sendStatus(status.Error(codes.Unavailable, "the server is stopping"))
		return
	}
	if err := s.admitHTTPCall(stream, request); err != nil {
		stream.sendStatus(err)
		s.tasks.Done()
		return
	}
	call := &stream.call
	defer context.AfterFunc(request.Context(), func() { call.Interrupt(context.Canceled) })()
	if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
		_ = stream.controller.SetReadDeadline(deadline) // HTTP/2 supports it
		defer time.AfterFunc(time.Until(deadline), func() { call.Interrupt(context.DeadlineExceeded) }).Stop()
	}
	call.run()
	<-stream.finished
}

func (s *Server) admitHTTPCall(stream *httpStream, request *http.Request) error {
	headers := newRequestHeaders(s)
	defer headers.release()
	headers.addField([]byte(":method"), []byte(request.Method))
	headers.addField([]byte(":path"), []byte(request.URL.Path))
	for name, values := range request.Header {
		for _, value := range values {
			headers.addField([]byte(strings.ToLower(name)), []byte(value))
		}
	}
	err := headers.admitCall(request.Context(), Metadata{}, &stream.call.memory, HTTPCallBytes)
	stream.call.initialize(context.WithoutCancel(request.Context()), headers, stream)
	return err
}

// addTask counts a handler in s.tasks, unless the Server is stopping.
func (s *Server) addTask() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.tasks.Add(1)
	}
	return !s.isStopping
}

// httpStream is the callTransport of ServeHTTP.
type httpStream struct {
	call Call
	// finished is closed by sendStatus.
	finished   chan struct{}
	controller *http.ResponseController

	body              io.Reader
	readBuffer        [bodyReadBytes]byte
	input             input
	isRequestComplete bool

	// sendMutex guards the fields below, because a SendMsg may outlast the handler.
	sendMutex                  sync.Mutex
	writer                     http.ResponseWriter
	hasSentHeaders, isFinished bool
}

func (s *httpStream) waitForMessage() (receivedMessage, error) {
	for {
		if received, isReady, err := s.input.takeMessage(s.isRequestComplete, &s.call); isReady || err != nil {
			return received, err
		}
		if s.input.needsReservation() {
			// Waiting streams would fill net/http's connection window, and block those that have their memory.
			if err := s.call.memory.ReserveBody(&s.call.ctx, s.input.getReservationBytes(&s.call.server.config), false); err != nil {
				return receivedMessage{}, err
			}
			s.input.isUnreserved = false
		}
		s.call.memory.ExpectRequest()
		length, err := s.body.Read(s.readBuffer[:])
		s.input.addData(s.readBuffer[:length], &s.call)
		s.isRequestComplete = errors.Is(err, io.EOF)
		if err != nil && !s.isRequestComplete {
			return receivedMessage{}, s.handleTransportError(err)
		}
	}
}

// pollMessage waits, because net/http cannot report that a body is readable.
func (s *httpStream) pollMessage() (receivedMessage, bool, error) {
	received, err := s.waitForMessage()
	return received, err == nil, err
}

// flush does nothing, because sendMessage flushes.
func (*httpStream) flush() {}

// handleTransportError ends the call's context after a failed read or write, and returns the status error.
func (s *httpStream) handleTransportError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.call.Interrupt(context.DeadlineExceeded)
		return errDeadlineExceeded
	}
	s.call.Interrupt(context.Canceled)
	return status.Error(codes.Canceled, err.Error())
}

func (s *httpStream) sendMessage(message outgoingMessage) error {
	body := message.tail
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.isFinished {
		body.Free()
		return s.call.getEndError()
	}
	if !s.hasSentHeaders {
		s.hasSentHeaders = true
		s.setFields("", appendResponseHeaders(nil, "200", s.call.compressor))
	}
	_, err := s.writer.Write(message.prefix[message.prefixOffset:])
	for i := 0; i < len(body) && err == nil; i++ {
		_, err = s.writer.Write(body[i].ReadOnlyData())
	}
	if err == nil {
		err = s.controller.Flush()
	}
	if err != nil {
		// net/http may still be reading body, so it does not return to its pool.
		return s.handleTransportError(err)
	}
	body.Free()
	return nil
}

// setFields sets response headers, or trailers with http.TrailerPrefix. The status is always 200.
func (s *httpStream) setFields(namePrefix string, fields []hpack.HeaderField) {
	for _, field := range fields {
		if !field.IsPseudo() {
			s.writer.Header().Set(namePrefix+field.Name, field.Value)
		}
	}
}

// sendStatus resets the stream if a SendMsg is blocked.
func (s *httpStream) sendStatus(result error) {
	defer close(s.finished)
	s.call.Interrupt(context.Canceled)
	if !s.sendMutex.TryLock() {
		_ = s.controller.SetWriteDeadline(time.Now()) // HTTP/2 supports it
		s.sendMutex.Lock()
	}
	defer s.sendMutex.Unlock()
	s.isFinished = true
	if s.hasSentHeaders {
		s.setFields(http.TrailerPrefix, appendStatus(nil, result))
	} else {
		s.setFields("", appendStatus(appendResponseHeaders(nil, "200", nil), result))
	}
}
