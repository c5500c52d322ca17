// Package grpcserver is the server side of gRPC over HTTP/2, for handlers that
// are generated for grpc-go.
//
// A connection has no goroutine: its owner passes the input to Connection.Receive,
// which never blocks. A handler writes its own responses to the socket, and blocks
// while the client does not read them, so no response waits in a queue. A long-lived
// call can become a Session, which has a goroutine only while it works. Handlers
// cannot send metadata. HandleHTTP adds the requests that are not gRPC calls.
// See journal/grpc-server.md and journal/idle-connections.md.
package grpcserver

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"steadykv.example/steadykv/internal/base/admission"
)

// Config holds the parameters of New.
type Config struct {
	Codec encoding.CodecV2
	// Buffers provides the buffers of received messages.
	Buffers mem.BufferPool
	// MaxMessageBytes bounds a received message, before and after decompression.
	MaxMessageBytes int
	// MaxConcurrentStreams bounds the calls on one connection, unless it is 0.
	MaxConcurrentStreams uint32
	// Admit, if not nil, runs in Connection.Receive before each call of a
	// registered method, with the connection's context and the call's metadata.
	// It must not block. An error rejects the call without starting a goroutine.
	Admit func(ctx context.Context, fullMethodName string, metadata Metadata) error
	// GetAccount, if not nil, runs before Admit, and returns the account that pays for a call and its requests.
	GetAccount func(ctx context.Context, fullMethodName string) (*admission.Account, admission.CallClass)
	// ConvertRejection, if not nil, replaces the error with which that account rejects a call. ctx has the call's metadata.
	ConvertRejection func(ctx context.Context, fullMethodName string, err error) error
	// ResponseUnknownMethod, if not nil, runs like Admit for a method that is not registered. Its error replaces Unimplemented.
	ResponseUnknownMethod func(fullMethodName string) error
	// IsRepeatable, if not nil, is asked about each grpc.StreamDesc with one request and one response. If it
	// returns false, no balancer makes a client repeat such a call, and none starts after it has
	// timed out in a pause of the process. See balancer.go and arrival.go.
	IsRepeatable func(fullMethodName string) bool
	// OrdersCancellations, which requires IsRepeatable, makes a write that was canceled in a pause
	// count like one that timed out in it. It also enables open_writes.go, which a proxy needs.
	OrdersCancellations bool
	// IsInputSuspended, if not nil, reports whether the owner leaves the sockets unread. It must not block.
	IsInputSuspended func() bool
	// MinPingInterval is the period below which pings on an idle connection end it.
	MinPingInterval time.Duration
	// A client that sent nothing for KeepaliveInterval must answer a ping within
	// KeepaliveTimeout. If either is 0, no ping is sent.
	KeepaliveInterval, KeepaliveTimeout time.Duration
}

type method struct {
	fullName                         string
	handle                           func(grpc.ServerStream) error
	hasClientStream, hasServerStream bool
	isUnrepeatable                   bool
}

// Server serves calls on the connections that it is given.
type Server struct {
	config  Config
	methods map[string]*method
	// httpMethod is nil before HandleGet and HandleHTTP, of which the latter sets servesAllHTTP.
	httpMethod    *method
	servesAllHTTP bool

	workers workerPool
	// pauses is nil without Config.IsRepeatable.
	pauses *pauseDetector
	// tasks counts the open connections and the unfinished calls.
	tasks sync.WaitGroup

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	listeners   []net.Listener
	isStopping  bool
}

// New returns a Server without services.
func New(config Config) *Server {
	s := &Server{config: config, methods: map[string]*method{}, connections: map[*Connection]struct{}{}}
	if config.IsRepeatable != nil {
		s.pauses = startPauseDetector(config.IsInputSuspended)
	}
	return s
}

// RegisterService implements grpc.ServiceRegistrar. It must precede the first connection.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, unary := range description.Methods {
		s.methods[prefix+unary.MethodName] = &method{fullName: prefix + unary.MethodName, handle: func(call grpc.ServerStream) error {
			response, err := unary.Handler(service, call.Context(), call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(response)
		}}
	}
	for _, streaming := range description.Streams {
		s.methods[prefix+streaming.StreamName] = &method{
			fullName:        prefix + streaming.StreamName,
			handle:          func(call grpc.ServerStream) error { return streaming.Handler(service, call) },
			hasClientStream: streaming.ClientStreams, hasServerStream: streaming.ServerStreams,
			isUnrepeatable: !streaming.ClientStreams && !streaming.ServerStreams && s.config.IsRepeatable != nil && !s.config.IsRepeatable(prefix+streaming.StreamName),
		}
	}
}

// Serve serves the connections of listener until Accept fails. Stopping the Server closes listener.
func (s *Server) Serve(listener net.Listener) {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	if s.isStopping {
		listener.Close()
	}
	s.mutex.Unlock()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		s.AddConnection(context.Background(), conn)
	}
}

// AddTransport takes over transport, or closes it if the Server is stopping. The
// contexts of its calls have the values of ctx.
func (s *Server) AddTransport(ctx context.Context, transport Transport) *Connection {
	c := newConnection(ctx, s, transport)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping {
		c.isClosed = true
		go transport.Close()
		return c
	}
	s.connections[c] = struct{}{}
	s.tasks.Add(1)
	c.start()
	return c
}

func (s *Server) removeConnection(c *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isCounted := s.connections[c]; isCounted {
		delete(s.connections, c)
		s.tasks.Done()
	}
}

// GracefulStop sends GOAWAY on every connection, and waits until all calls have
// finished and all connections have ended.
func (s *Server) GracefulStop() { s.stop((*Connection).DrainForStop) }

// Stop closes every connection and waits for the handlers.
func (s *Server) Stop() { s.stop((*Connection).Close) }

func (s *Server) stop(end func(*Connection)) {
	s.mutex.Lock()
	s.isStopping = true
	for _, listener := range s.listeners {
		listener.Close()
	}
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		end(c)
	}
	s.tasks.Wait()
	s.workers.stop()
	if s.pauses != nil {
		s.pauses.stop()
	}
}
