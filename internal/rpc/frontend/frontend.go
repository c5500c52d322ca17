// Package frontend owns the listeners and sockets of clients: it completes TLS, separates
// gRPC from HTTP, measures the links, and drains single connections.
package frontend

import (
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

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// HandshakeTimeout bounds the time from accepting a connection to knowing its protocol.
	HandshakeTimeout  = 30 * time.Second
	tcpKeepalive      = 30 * time.Second
	acceptRetryDelay  = 50 * time.Millisecond
	warningsPerSecond = 1
)

// The names of the protocols in a TLS handshake.
const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// PortKind selects the protocols of a listener.
type PortKind uint8

// The kinds of listeners. PortShared serves gRPC and HTTP.
const (
	PortShared PortKind = iota
	PortGRPC
	PortHTTP
	PortMetrics
)

// Config holds the parameters of New.
type Config struct {
	// ReusesPorts sets SO_REUSEPORT on the listeners.
	ReusesPorts bool
	Logger      *slog.Logger
	Descriptors admission.Descriptors
	// IsCongested reports whether the CPU has no headroom.
	IsCongested func() bool
	// Batcher, if not nil, lets the poller be paced.
	Batcher Batcher
	// PriorityGate, if not nil, delays reading and accepting while it is closed.
	PriorityGate *processors.Gate
	// GRPCServer serves the gRPC connections. Close stops it.
	GRPCServer *grpcserver.Server
	// OrdersCancellations enables WaitForCancellations. The servers must have the field of that name too.
	OrdersCancellations bool
	// NewContext returns the context whose values the calls of a gRPC connection have.
	NewContext func(*Connection) context.Context
	// ListEndpoints, which only a drain needs, returns the host:port that each server of the cluster advertises.
	ListEndpoints func() []string
	// Started, if not nil, is closed when calls can be answered. gRPC connections are held until then.
	Started <-chan struct{}
	// SocketMode, unless 0, replaces the permissions that the umask gives to Unix sockets.
	SocketMode os.FileMode
}

// Frontend accepts client connections, completes TLS, and passes each one to
// gRPC or to HTTP according to its first bytes and the protocols that it offers.
type Frontend struct {
	config           Config
	monitor          *linkMonitor
	httpQueue        *connectionQueue
	metricsQueue     *connectionQueue
	listeners        []*listener
	connectionCounts *ConnectionCounts
	checkTurn        checkTurn
	checkLimiter     *rate.Limiter
	// reconnections has a *time.Time for the source address of each RequestReconnection within reconnectionHold.
	reconnections sync.Map
	// holdExtensions has a *holdExtension for the source address of each ExtendReconnectionHold within extendedReconnectionHold.
	holdExtensions sync.Map
	// drain is nil except between StartDrain and EndDrain.
	drain        atomic.Pointer[drain]
	drainMutex   sync.Mutex
	timing       drainTiming
	drainedCount atomic.Uint64
	heldCount    atomic.Int64
	// pendingCount is the number of accepted connections that no server has yet.
	pendingCount                  atomic.Int64
	handshakeSlots                *handshakeSlots
	clientEvictor, metricsEvictor *idleEvictor
	// mixedServer and newMixedContext are the arguments of ServeMixedHTTP2, or nil.
	mixedServer     *grpcserver.Server
	newMixedContext func(*Connection) context.Context
	// poller is nil where the system has none.
	poller         *poller
	disconnections disconnectionQueue
	closeDetector  closeDetector
	warningLimiter *rate.Limiter
	// ctx ends when the Frontend closes.
	ctx    context.Context
	cancel context.CancelFunc

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	// addedCount is the number of connections that were ever added.
	addedCount int
	isStopping bool
}

// New returns a Frontend without listeners.
func New(config Config) *Frontend {
	if config.PriorityGate == nil {
		config.PriorityGate = new(processors.Gate)
	}
	f := &Frontend{
		config:           config,
		monitor:          newLinkMonitor(),
		connectionCounts: newConnectionCounts(readNetworkIdentity()),
		checkLimiter:     rate.NewLimiter(checksPerSecond, unpacedCount),
		timing:           defaultDrainTiming,
		clientEvictor:    newClientEvictor(),
		metricsEvictor:   newMetricsEvictor(),
		httpQueue:        newConnectionQueue(),
		metricsQueue:     newConnectionQueue(),
		handshakeSlots:   newHandshakeSlots(config.IsCongested),
		warningLimiter:   rate.NewLimiter(warningsPerSecond, 10),
		disconnections:   disconnectionQueue{pacer: connectionPacer{yield: processors.YieldToNetwork}},
		connections:      make(map[*Connection]struct{}),
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	var err error
	f.poller, err = startPoller(f)
	if err != nil {
		config.Logger.Warn("cannot create a poller for client connections", "error", err)
	}
	events, _ := newEventQueue() // The poller has logged the same failure.
	f.closeDetector = closeDetector{events: events, callbacks: make(map[int32]func())}
	return f
}

// ServeMixedHTTP2 gives server the HTTP/2 connections of PortShared whose clients offer HTTP/1.1 too. It must precede
// Listen. They are neither counted nor drained, and Close stops server. newContext is like Config.NewContext.
func (f *Frontend) ServeMixedHTTP2(server *grpcserver.Server, newContext func(*Connection) context.Context) {
	f.mixedServer, f.newMixedContext = server, newContext
}

// GetHTTPListener returns the listener that yields the HTTP/1 connections of PortShared
// and PortHTTP, each as a *Connection.
func (f *Frontend) GetHTTPListener() net.Listener { return f.httpQueue }

// GetMetricsListener is GetHTTPListener for PortMetrics.
func (f *Frontend) GetMetricsListener() net.Listener { return f.metricsQueue }

// Listen binds each of urls and starts to accept connections.
func (f *Frontend) Listen(urls []url.URL, kind PortKind, serverTLS *tls.Config) error {
	for _, u := range urls {
		var portTLS *tls.Config
		if config.UsesTLS(u) {
			portTLS = offerProtocols(serverTLS, map[PortKind][]string{
				PortShared: {protocolHTTP2, protocolHTTP1}, PortGRPC: {protocolHTTP2}, PortHTTP: {protocolHTTP1}, PortMetrics: {protocolHTTP1},
			}[kind])
		}
		network, address := config.GetAddress(u)
		if network == "unix" {
			removeStaleSocket(address)
		}
		l := &listener{frontend: f, network: network, kind: kind, tls: portTLS}
		if err := l.open(address); err != nil {
			return fmt.Errorf("listen on %s: %w", u.String(), err)
		}
		f.listeners = append(f.listeners, l)
	}
	return nil
}

// offerProtocols returns a copy of serverTLS that negotiates protocols, also in the
// configuration that it selects for a handshake, and that calls socket.handleClientHello.
func offerProtocols(serverTLS *tls.Config, protocols []string) *tls.Config {
	portTLS := serverTLS.Clone()
	portTLS.NextProtos = protocols
	// Each record is a system call, and a gRPC client cannot use a part of a message.
	portTLS.DynamicRecordSizingDisabled = true
	// A connection retains its configuration, so they share the copy of the selected one.
	type selection struct{ original, derived *tls.Config }
	var latest atomic.Pointer[selection]
	portTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*socket).handleClientHello(hello); err != nil {
			return nil, err
		}
		if serverTLS.GetConfigForClient == nil {
			return nil, nil
		}
		selected, err := serverTLS.GetConfigForClient(hello)
		if selected == nil {
			return nil, err
		}
		current := latest.Load()
		if current == nil || current.original != selected {
			current = &selection{selected, offerProtocols(selected, protocols)}
			latest.Store(current)
		}
		return current.derived, err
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

func (f *Frontend) acceptConnections(listener net.Listener, owner *listener) {
	budget, evictor := f.config.Descriptors.Clients, f.clientEvictor
	if owner.kind == PortMetrics {
		budget, evictor = f.config.Descriptors.Monitoring, f.metricsEvictor
	}
	for pacer := (connectionPacer{yield: processors.YieldToNetwork}); ; {
		pacer.waitForTurn()
		if owner.kind != PortMetrics {
			f.waitForPriorityGate()
		}
		owner.waitWhilePaused()
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			f.LogWarning("cannot accept a client connection", listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if budget.IsExhausted() {
			f.LogWarning("new connections wait for a file descriptor", listener.Addr(),
				fmt.Errorf("%d connections are open, which is this listener's share of RLIMIT_NOFILE", budget.Capacity()))
		}
		// Further connections wait in the kernel's backlog, where they hold no descriptor.
		if evictor.acquireDescriptor(f.ctx, budget) != nil {
			conn.Close()
			return
		}
		f.pendingCount.Add(1)
		go func() {
			defer f.pendingCount.Add(-1)
			socket, err := newSocket(conn, budget, evictor)
			if err == nil {
				err = f.routeConnection(socket, owner)
			}
			if err != nil {
				socket.Close()
				f.LogWarning("rejected a client connection", conn.RemoteAddr(), err)
			}
		}()
	}
}

func (f *Frontend) waitForPriorityGate() { f.config.PriorityGate.WaitUntilOpen(f.ctx.Done()) }

// LogWarning logs a problem with the client at address, at a limited rate.
func (f *Frontend) LogWarning(message string, address net.Addr, err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, errHoldExpired) && f.ctx.Err() == nil && f.warningLimiter.Allow() {
		f.config.Logger.Warn(message, "address", address.String(), "error", err)
	}
}

func (f *Frontend) routeConnection(socket *socket, owner *listener) (err error) {
	kind, portTLS := owner.kind, owner.tls
	defer context.AfterFunc(f.ctx, func() { socket.Close() })()
	if err := socket.SetDeadline(time.Now().Add(HandshakeTimeout)); err != nil {
		return err
	}
	conn := &Connection{Conn: socket, socket: socket, listener: owner}
	var admitted *probe
	defer func() {
		if admitted != nil && err != nil {
			admitted.abort()
		}
	}()
	hold := func() (err error) {
		if kind != PortShared && kind != PortGRPC {
			return nil
		}
		// A held client waits for this server.
		if err = socket.evictor.setPhase(socket, phaseExempt); err == nil {
			startTime := time.Now()
			admitted, err = f.holdConnection(conn)
			socket.arrivals.unreadDuration += time.Since(startTime)
		}
		return err
	}
	if portTLS != nil {
		if err := f.startTLS(conn, portTLS, hold); err != nil {
			return fmt.Errorf("TLS handshake: %w", err)
		}
		// No request precedes the handshake.
		socket.arrivals.unreadDuration = 0
	}
	var isGRPC bool
	if conn.prefix, isGRPC, err = readPreface(conn.Conn); err != nil {
		return err
	}
	if isGRPC && portTLS == nil {
		if err := hold(); err != nil {
			return err
		}
	}
	isCommand := kind == PortGRPC && !isGRPC && conn.readCommandPrefix()
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if isGRPC {
		if err := socket.evictor.setPhase(socket, phaseExempt); err != nil {
			return err
		}
	}
	switch {
	case isGRPC && kind == PortShared && socket.offersHTTP1:
		// gRPC libraries offer only HTTP/2. Any other client may send both kinds of request.
		f.serveMixedConnection(conn)
	case isGRPC && (kind == PortShared || kind == PortGRPC):
		if admitted != nil {
			admitted.serve(conn)
		} else {
			f.serveGRPC(conn)
		}
	case isGRPC:
		return errors.New("this port serves only HTTP/1.1")
	case kind == PortGRPC && !isCommand:
		return errors.New("this port serves only gRPC, because --listen-client-http-urls is set")
	case portTLS == nil && conn.prefix[0] == tlsHandshakeRecord:
		return errors.New("the client uses TLS, but this URL has the scheme http")
	case kind == PortMetrics:
		f.metricsQueue.offer(conn)
	default:
		f.httpQueue.offer(conn)
	}
	return nil
}

// tlsHandshakeRecord is the first byte that a TLS client sends.
const tlsHandshakeRecord = 0x16

func (f *Frontend) startTLS(conn *Connection, portTLS *tls.Config, hold func() error) error {
	secured := tls.Server(conn.socket, portTLS)
	conn.socket.handshake = &handshake{slots: f.handshakeSlots, hold: hold}
	err := secured.Handshake()
	conn.socket.handshake.releaseSlot()
	conn.socket.handshake = nil
	if chains := secured.ConnectionState().VerifiedChains; len(chains) > 0 {
		conn.commonName = chains[0][0].Subject.CommonName
	}
	releaseHandshakeMemory(secured)
	conn.Conn = secured
	return err
}

const protocolPrefixBytes = len("PRI ")

// readPreface reads until the protocol is known and returns the bytes that it consumed.
func readPreface(reader io.Reader) (prefix []byte, isHTTP2 bool, err error) {
	prefix = make([]byte, protocolPrefixBytes)
	_, err = io.ReadFull(reader, prefix)
	return prefix, strings.HasPrefix(http2.ClientPreface, string(prefix)), err
}

// serveGRPC gives conn to the gRPC server.
func (f *Frontend) serveGRPC(conn *Connection) {
	isStopping := f.addConnection(conn)
	if conn.polled != nil {
		conn.startPolling()
	}
	if isStopping {
		conn.drainForStop()
	}
}

func (f *Frontend) addConnection(conn *Connection) (isStopping bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	conn.frontend, f.connections[conn] = f, struct{}{}
	conn.startOffset = time.Since(clockOrigin)
	f.addedCount++
	f.connectionCounts.addConnection(conn)
	f.attachConnection(f.config.NewContext(conn), conn, f.config.GRPCServer)
	return f.isStopping
}

// attachConnection requires the mutex.
func (f *Frontend) attachConnection(ctx context.Context, conn *Connection, server *grpcserver.Server) {
	ctx = grpcserver.WithUnreadDuration(ctx, conn.TakeUnreadDuration(), conn.socket.arrivals.connectTime)
	if f.poller != nil && f.poller.addConnection(conn) == nil {
		conn.grpc = server.AddTransport(ctx, conn)
	} else {
		conn.grpc = server.AddConnection(ctx, conn)
	}
}

func (f *Frontend) serveMixedConnection(conn *Connection) {
	f.mutex.Lock()
	f.attachConnection(f.newMixedContext(conn), conn, f.mixedServer)
	f.mutex.Unlock()
	if conn.polled != nil {
		conn.startPolling()
	}
}

func (f *Frontend) removeConnection(conn *Connection) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.connections, conn)
	f.connectionCounts.removeConnection(conn)
}

// GetConnectionCounts returns the counts of clients, which the owner exchanges with other servers.
func (f *Frontend) GetConnectionCounts() *ConnectionCounts { return f.connectionCounts }

// ListConnections returns the open gRPC connections, including those that drain.
func (f *Frontend) ListConnections() []*Connection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Keys(f.connections))
}

// CountConnections returns the length of ListConnections.
func (f *Frontend) CountConnections() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.connections)
}

// CountAddedConnections returns the number of gRPC connections since New.
func (f *Frontend) CountAddedConnections() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return uint64(f.addedCount)
}

// closeListeners rejects new connections. Accepted ones continue.
func (f *Frontend) closeListeners() {
	for _, listener := range f.listeners {
		listener.close()
	}
}

// Close closes the listeners and all gRPC connections, and waits for their handlers.
func (f *Frontend) Close() {
	f.cancel()
	f.closeListeners()
	f.httpQueue.Close()
	f.metricsQueue.Close()
	f.config.GRPCServer.Stop()
	if f.mixedServer != nil {
		f.mixedServer.Stop()
	}
	if f.poller != nil {
		f.poller.close()
	}
	if f.closeDetector.events != nil {
		f.closeDetector.events.close()
	}
}
