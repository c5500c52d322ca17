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

// IsCall reports whether request is a gRPC call.
func IsCall(request *http.Request) bool {
	return request.ProtoMajor == 2 && isGRPCContentType(request.Header.Get("Content-Type"))
}

// ServeHTTP serves a call on a connection of net/http, which may also carry other
// requests. That server owns flow control, pings and GOAWAY, and must be closed before Stop.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	call := &httpStream{writer: writer, controller: http.NewResponseController(writer), body: request.Body}
	// net/http would add both to a response that consists of trailers.
	writer.Header()["Date"], writer.Header()["Content-Length"] = nil, nil
	call.finish(s.runHTTPCall(call, request))
}

func (s *Server) runHTTPCall(call *httpStream, request *http.Request) error {
	if !s.addTask() {
		return status.Error(codes.Unavailable, "the server is stopping")
	}
	defer s.tasks.Done()
	fields := []hpack.HeaderField{{Name: ":method", Value: request.Method}, {Name: ":path", Value: request.URL.Path}}
	for name, values := range request.Header {
		for _, value := range values {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	headers, selected, err := s.admitCall(request.Context(), fields)
	if err != nil {
		return err
	}
	var cancel context.CancelFunc
	call.callState, cancel = s.newCallState(request.Context(), headers, selected)
	defer cancel()
	if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
		_ = call.controller.SetReadDeadline(deadline) // HTTP/2 supports it
	}
	return selected.handle(call)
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

// httpStream is a call of ServeHTTP. It implements grpc.ServerStream.
type httpStream struct {
	callState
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

func (s *httpStream) RecvMsg(message any) error {
	for {
		received, isReady, err := s.input.takeMessage(s.isRequestComplete, s.method)
		if err != nil {
			return err
		}
		if isReady {
			return s.decodeRequest(received, message)
		}
		length, err := s.body.Read(s.readBuffer[:])
		s.input.addData(s.readBuffer[:length], s.config)
		if s.isRequestComplete = errors.Is(err, io.EOF); err != nil && !s.isRequestComplete {
			return convertTransportError(err)
		}
	}
}

// convertTransportError returns the status error for a failed read or write.
func convertTransportError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
	return status.Error(codes.Canceled, err.Error())
}

func (s *httpStream) SendMsg(message any) error {
	prefix, body, err := s.encodeResponse(message)
	if err != nil {
		return err
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.isFinished {
		body.Free()
		return s.getContextError()
	}
	if !s.hasSentHeaders {
		s.hasSentHeaders = true
		s.setFields("", appendResponseHeaders(nil, "200", s.compressor))
	}
	_, err = s.writer.Write(prefix[:])
	for i := 0; i < len(body) && err == nil; i++ {
		_, err = s.writer.Write(body[i].ReadOnlyData())
	}
	if err == nil {
		err = s.controller.Flush()
	}
	if err != nil {
		// net/http may still be reading body, so it does not return to its pool.
		return convertTransportError(err)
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

// finish ends the call with the result of its handler. It resets the stream if a SendMsg is blocked.
func (s *httpStream) finish(result error) {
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
