package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"steadykv/internal/admission"
	"steadykv/internal/config"
	"steadykv/internal/grpcserver"
)

const (
	// handshakeTimeout bounds the time from accepting a connection to knowing its protocol.
	handshakeTimeout = 30 * time.Second
	// defaultHoldDuration is how long a new connection waits during a drain. It is below
	// gRPC's connect timeout of 20 s, which would start the client's backoff.
	defaultHoldDuration = 10 * time.Second
	tcpKeepalive        = 30 * time.Second
	acceptRetryDelay    = 50 * time.Millisecond
	warningsPerSecond   = 1
)

// The names of the protocols in a TLS handshake.
const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// portKind selects the protocols of a listener.
type portKind uint8

const (
	portShared portKind = iota
	portGRPC
	portHTTP
	portMetrics
)

// generation is one gRPC server and its connections. Each drain retires a generation.
type generation struct {
	server     *grpcserver.Server
	isDraining atomic.Bool
	// stopped is closed when a drain has finished.
	stopped chan struct{}

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

func (g *generation) remove(conn *connection) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.connections, conn)
}

func (g *generation) listConnections() []*connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.connections))
}

// frontend accepts client connections, completes TLS, and passes each one to
// gRPC or to HTTP according to its first bytes and the protocols that it offers.
type frontend struct {
	logger         *slog.Logger
	newGRPCServer  func() *grpcserver.Server
	monitor        *lossMonitor
	overload       *overloadGuard
	descriptors    admission.Descriptors
	httpQueue      *connectionQueue
	metricsQueue   *connectionQueue
	listeners      []net.Listener
	holdDuration   time.Duration
	handshakeSlots *handshakeSlots
	// disconnections paces the cleanup after clients that have closed their connections.
	disconnections *connectionPacer
	warningLimiter *rate.Limiter
	// coarseTime is the time of the supervisor's latest step, or nil before the first.
	coarseTime atomic.Pointer[time.Time]
	// ctx ends when the frontend closes.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// current is nil during a drain. resumed is closed when the drain ends.
	current *generation
	resumed chan struct{}
	// generations holds those that may still have connections.
	generations []*generation
}

func newFrontend(logger *slog.Logger, overload *overloadGuard, descriptors admission.Descriptors, newGRPCServer func() *grpcserver.Server) *frontend {
	f := &frontend{
		logger:         logger,
		newGRPCServer:  newGRPCServer,
		overload:       overload,
		descriptors:    descriptors,
		monitor:        newLossMonitor(),
		holdDuration:   defaultHoldDuration,
		httpQueue:      newConnectionQueue(),
		metricsQueue:   newConnectionQueue(),
		handshakeSlots: newHandshakeSlots(overload),
		warningLimiter: rate.NewLimiter(warningsPerSecond, 10),
		disconnections: newConnectionPacer(overload),
		resumed:        make(chan struct{}),
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// listen binds each of urls and starts to accept connections.
func (f *frontend) listen(urls []url.URL, kind portKind, serverTLS *tls.Config) error {
	for _, u := range urls {
		var portTLS *tls.Config
		if config.UsesTLS(u) {
			portTLS = offerProtocols(serverTLS, map[portKind][]string{
				portShared: {protocolHTTP2, protocolHTTP1}, portGRPC: {protocolHTTP2}, portHTTP: {protocolHTTP1}, portMetrics: {protocolHTTP1},
			}[kind])
		}
		network, address := config.GetAddress(u)
		if network == "unix" {
			removeStaleSocket(address)
		}
		listener, err := (&net.ListenConfig{KeepAlive: tcpKeepalive, Control: configureListener}).Listen(f.ctx, network, address)
		if err != nil {
			return fmt.Errorf("listen on %s: %w", u.String(), err)
		}
		f.listeners = append(f.listeners, listener)
		go f.acceptConnections(listener, kind, portTLS)
	}
	return nil
}

// offerProtocols returns a copy of serverTLS that negotiates protocols, also in the
// configuration that it selects for a handshake, and that sets socket.offersHTTP1.
func offerProtocols(serverTLS *tls.Config, protocols []string) *tls.Config {
	portTLS := serverTLS.Clone()
	portTLS.NextProtos = protocols
	portTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.Conn.(*socket).offersHTTP1 = slices.Contains(hello.SupportedProtos, protocolHTTP1)
		if serverTLS.GetConfigForClient == nil {
			return nil, nil
		}
		selected, err := serverTLS.GetConfigForClient(hello)
		if selected == nil {
			return nil, err
		}
		return offerProtocols(selected, protocols), err
	}
	return portTLS
}

// removeStaleSocket removes the socket file at path unless a process listens on it.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	if conn, err := net.Dial("unix", path); err == nil {
		conn.Close()
		return
	}
	os.Remove(path)
}

func (f *frontend) acceptConnections(listener net.Listener, kind portKind, portTLS *tls.Config) {
	budget := f.descriptors.Clients
	if kind == portMetrics {
		budget = f.descriptors.Monitoring
	}
	for pacer := newConnectionPacer(f.overload); ; pacer.waitForTurn(f.ctx) {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			f.logWarning("cannot accept a client connection", listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if budget.IsExhausted() {
			f.logWarning("new connections wait for a file descriptor", listener.Addr(),
				fmt.Errorf("%d connections are open, which is this listener's share of RLIMIT_NOFILE", budget.Capacity()))
		}
		// Further connections wait in the kernel's backlog, where they hold no descriptor.
		if budget.Acquire(f.ctx) != nil {
			conn.Close()
			return
		}
		go func() {
			socket, err := newSocket(conn, budget)
			if err == nil {
				err = f.routeConnection(socket, kind, portTLS)
			}
			if err != nil {
				socket.Close()
				f.logWarning("rejected a client connection", conn.RemoteAddr(), err)
			}
		}()
	}
}

func (f *frontend) logWarning(message string, address net.Addr, err error) {
	if !errors.Is(err, io.EOF) && f.ctx.Err() == nil && f.warningLimiter.Allow() {
		f.logger.Warn(message, "address", address.String(), "error", err)
	}
}

func (f *frontend) routeConnection(socket *socket, kind portKind, portTLS *tls.Config) error {
	defer context.AfterFunc(f.ctx, func() { socket.Close() })()
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	conn := &connection{Conn: socket, socket: socket}
	if portTLS != nil {
		if err := f.startTLS(conn, portTLS); err != nil {
			return fmt.Errorf("TLS handshake: %w", err)
		}
	}
	var isGRPC bool
	var err error
	if conn.prefix, isGRPC, err = readPreface(conn.Conn); err != nil {
		return err
	}
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	switch {
	case kind == portShared && socket.offersHTTP1:
		// gRPC libraries offer only HTTP/2. Any other client may send both kinds of request.
		f.httpQueue.offer(conn)
	case isGRPC && (kind == portShared || kind == portGRPC):
		return f.serveGRPC(conn)
	case isGRPC:
		return errors.New("this port serves only HTTP/1.1")
	case kind == portGRPC:
		return errors.New("this port serves only gRPC, because --listen-client-http-urls is set")
	case portTLS == nil && conn.prefix[0] == tlsHandshakeRecord:
		return errors.New("the client uses TLS, but this URL has the scheme http")
	case kind == portMetrics:
		f.metricsQueue.offer(conn)
	default:
		f.httpQueue.offer(conn)
	}
	return nil
}

// tlsHandshakeRecord is the first byte that a TLS client sends.
const tlsHandshakeRecord = 0x16

func (f *frontend) startTLS(conn *connection, portTLS *tls.Config) error {
	secured := tls.Server(conn.socket, portTLS)
	conn.socket.handshake = &handshake{slots: f.handshakeSlots}
	err := secured.Handshake()
	conn.socket.handshake.releaseSlot()
	conn.socket.handshake = nil
	state := secured.ConnectionState()
	conn.Conn, conn.tlsState = secured, &state
	return err
}

// readPreface reads until the protocol is known and returns the bytes that it consumed.
func readPreface(reader io.Reader) (prefix []byte, isHTTP2 bool, err error) {
	prefix = make([]byte, len("PRI "))
	_, err = io.ReadFull(reader, prefix)
	return prefix, strings.HasPrefix(http2.ClientPreface, string(prefix)), err
}

// serveGRPC gives conn to the current generation. During a drain it holds conn instead.
func (f *frontend) serveGRPC(conn *connection) error {
	var holdTimeout <-chan time.Time
	for {
		f.mutex.Lock()
		current, resumed := f.current, f.resumed
		f.mutex.Unlock()
		if current != nil {
			conn.generation, conn.monitor, conn.frontend = current, f.monitor, f
			current.mutex.Lock()
			current.connections[conn] = struct{}{}
			current.mutex.Unlock()
			current.server.AddConnection(context.WithValue(f.ctx, connectionKey{}, conn), conn)
			return nil
		}
		if holdTimeout == nil {
			holdTimeout = time.After(f.holdDuration)
		}
		select {
		case <-resumed:
		case <-f.ctx.Done():
			return f.ctx.Err()
		case <-holdTimeout:
			return refuseWithGoAway(conn)
		}
	}
}

// refuseWithGoAway completes the HTTP/2 handshake and sends a GOAWAY that
// accepts no call. The client counts a success and reconnects without backoff.
func refuseWithGoAway(conn *connection) error {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	err := errors.Join(framer.WriteSettings(), framer.WriteGoAway(0, http2.ErrCodeNo, nil), conn.SetDeadline(time.Now().Add(handshakeTimeout)))
	if err != nil {
		return err
	}
	if _, err := conn.Write(frames.Bytes()); err != nil {
		return err
	}
	// Closing before the client does could reset the connection and discard the GOAWAY.
	_, _ = io.Copy(io.Discard, conn)
	conn.Close()
	return nil
}

// resume starts a generation, which receives the held connections and new ones.
func (f *frontend) resume() {
	next := &generation{server: f.newGRPCServer(), stopped: make(chan struct{}), connections: make(map[*connection]struct{})}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.current = next
	f.generations = append(f.generations, next)
	close(f.resumed)
}

// startDrain sends GOAWAY on every gRPC connection and holds new ones until
// resume. It returns the retired generation, or nil during a drain.
func (f *frontend) startDrain() *generation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	retired := f.current
	if retired == nil {
		return nil
	}
	f.current, f.resumed = nil, make(chan struct{})
	retired.isDraining.Store(true)
	go func() {
		retired.server.GracefulStop()
		close(retired.stopped)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.generations = slices.DeleteFunc(f.generations, func(g *generation) bool { return g == retired })
	}()
	return retired
}

func (f *frontend) listGenerations() []*generation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.generations)
}

func (f *frontend) countConnections() int {
	count := 0
	for _, g := range f.listGenerations() {
		g.mutex.Lock()
		count += len(g.connections)
		g.mutex.Unlock()
	}
	return count
}

// close closes the listeners and all gRPC connections, and waits for their handlers.
func (f *frontend) close() {
	f.cancel()
	for _, listener := range f.listeners {
		listener.Close()
	}
	f.httpQueue.Close()
	f.metricsQueue.Close()
	for _, g := range f.listGenerations() {
		g.server.Stop()
	}
}
