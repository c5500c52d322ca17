package grpcserver

import (
	"bytes"
	"cmp"
	"net/http"
	"strconv"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// getPathKey is the metadata key of the path of a GET request. No client can send a second field with that name.
const getPathKey = ":path"

// HandleGet lets handler serve the GET requests on gRPC connections, such as a load
// balancer's health checks. Its responses are buffered. It must precede the first connection.
func (s *Server) HandleGet(handler http.Handler) {
	s.getMethod = &method{fullName: http.MethodGet, handle: func(call grpc.ServerStream) error {
		var response bufferedResponse
		request, err := http.NewRequestWithContext(call.Context(), http.MethodGet, GetMetadata(call.Context()).Get(getPathKey), http.NoBody)
		if err != nil {
			http.Error(&response, err.Error(), http.StatusBadRequest)
		} else {
			handler.ServeHTTP(&response, request)
		}
		return call.(*Call).transport.(*stream).sendHTTPResponse(&response)
	}}
}

func (s *stream) sendHTTPResponse(response *bufferedResponse) error {
	c := s.connection
	c.mutex.Lock()
	s.hasSentHeaders = true
	if !s.isRemoved {
		c.output.AddHeaders(s.id, 0, []hpack.HeaderField{
			{Name: ":status", Value: strconv.Itoa(cmp.Or(response.statusCode, http.StatusOK))},
			{Name: "content-type", Value: response.Header().Get("Content-Type")},
		})
	}
	c.mutex.Unlock()
	return s.sendMessage(outgoingMessage{prefixOffset: grpcwire.MessagePrefixBytes, tail: mem.BufferSlice{mem.SliceBuffer(response.Bytes())}})
}

// bufferedResponse is an http.ResponseWriter in memory.
type bufferedResponse struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (r *bufferedResponse) Header() http.Header {
	if r.header == nil {
		r.header = http.Header{}
	}
	return r.header
}

func (r *bufferedResponse) WriteHeader(statusCode int) { r.statusCode = statusCode }
