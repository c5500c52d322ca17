// Package grpcserver is the server side of gRPC over HTTP/2, for handlers that
// are generated for grpc-go.
//
// A connection has one goroutine, which reads. A handler writes its own
// responses to the socket, and blocks while the client does not read them, so no
// response waits in a queue. Frames are parsed by golang.org/x/net/http2. Handlers
// cannot send metadata. ServeHTTP serves the same handlers on a connection of
// net/http. See journal/grpc-server.md for the comparison with grpc-go.
package grpcserver

import (
	"bufio"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

const (
	// maxIdleWorkers goroutines keep their grown stacks between calls.
	maxIdleWorkers  = 1024
	readBufferBytes = 32 << 10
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
	// Admit, if not nil, runs on a connection's reader before each call of a
	// registered method, with the connection's context and the call's metadata.
	// An error refuses the call without starting a goroutine.
	Admit func(ctx context.Context, fullMethodName string, md metadata.MD) error
	// MinPingInterval is the period below which pings on an idle connection end it.
	MinPingInterval time.Duration
	// A client that sent nothing for KeepaliveInterval must answer a ping within
	// KeepaliveTimeout. If either is 0, no ping is sent.
	KeepaliveInterval, KeepaliveTimeout time.Duration
}

type method struct {
	handle                           func(grpc.ServerStream) error
	hasClientStream, hasServerStream bool
}

// Server serves calls on the connections that it is given.
type Server struct {
	config  Config
	methods map[string]*method

	// calls passes a stream to an idle worker.
	calls           chan *stream
	idleWorkerCount atomic.Int32
	stopWorkers     func()
	// tasks counts the connections' readers and the running handlers.
	tasks sync.WaitGroup

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	listeners   []net.Listener
	isStopping  bool
}

// New returns a Server without services.
func New(config Config) *Server {
	s := &Server{config: config, methods: map[string]*method{}, calls: make(chan *stream), connections: map[*Connection]struct{}{}}
	s.stopWorkers = sync.OnceFunc(func() { close(s.calls) })
	return s
}

// RegisterService implements grpc.ServiceRegistrar. It must precede the first connection.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, unary := range description.Methods {
		s.methods[prefix+unary.MethodName] = &method{handle: func(call grpc.ServerStream) error {
			response, err := unary.Handler(service, call.Context(), call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(response)
		}}
	}
	for _, streaming := range description.Streams {
		s.methods[prefix+streaming.StreamName] = &method{
			handle:          func(call grpc.ServerStream) error { return streaming.Handler(service, call) },
			hasClientStream: streaming.ClientStreams, hasServerStream: streaming.ServerStreams,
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
		s.AddConnection(context.Background(), bufferedConn{conn, bufio.NewReaderSize(conn, readBufferBytes)})
	}
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(destination []byte) (int, error) { return c.reader.Read(destination) }

// AddConnection takes over conn, or closes it if the Server is stopping. The
// contexts of its calls have the values of ctx. conn should buffer its reads.
func (s *Server) AddConnection(ctx context.Context, conn net.Conn) *Connection {
	c := newConnection(ctx, s, conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping {
		go c.close()
		return c
	}
	s.connections[c] = struct{}{}
	s.tasks.Go(func() {
		c.serve()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
	return c
}

// GracefulStop sends GOAWAY on every connection, and waits until all calls have
// finished and all connections have ended.
func (s *Server) GracefulStop() { s.stop(func(c *Connection) { c.Drain(nil) }) }

// Stop closes every connection and waits for the handlers.
func (s *Server) Stop() { s.stop((*Connection).close) }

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
	s.stopWorkers()
}

func (s *Server) startHandler(call *stream) {
	s.tasks.Add(1)
	select {
	case s.calls <- call:
	default:
		go s.runWorker(call)
	}
}

func (s *Server) runWorker(call *stream) {
	for call != nil {
		call.finish(call.method.handle(call))
		s.tasks.Done()
		call = nil
		if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
			call = <-s.calls
		}
		s.idleWorkerCount.Add(-1)
	}
}
