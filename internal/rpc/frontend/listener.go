package frontend

import (
	"crypto/tls"
	"math"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/reuseport"
	"steadykv.example/steadykv/internal/base/wait"
)

// listener is one URL of Frontend.Listen. Its socket can close and open again.
type listener struct {
	frontend *Frontend
	network  string
	kind     PortKind
	// tls is nil for a URL without TLS.
	tls *tls.Config

	// gatewayTime is when a JSON client last called, or nil.
	gatewayTime atomic.Pointer[time.Time]
	// shortLeaseTime is when a client of a name last renewed a lease below minDelayableTTL, or nil.
	shortLeaseTime atomic.Pointer[time.Time]
	// acceptMutex is held during a pause.
	acceptMutex sync.Mutex
	// The schedules of RequestReconnection and JoinNameRound. Frontend.drainMutex guards them.
	nameRounds, joinedNameRounds nameRoundSchedule

	mutex    sync.Mutex
	socket   net.Listener
	isClosed bool
	// ipv6LoopbackSocket is open only while socket is the one of rejectConnections.
	ipv6LoopbackSocket net.Listener
}

// open replaces the socket with one that is bound to address. After close it does nothing.
func (l *listener) open(address string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.closeSockets()
	socket, err := l.bindSocket(address)
	if mode := l.getFileMode(); err == nil && mode != 0 {
		if err = os.Chmod(address, mode); err != nil {
			socket.Close()
		}
	}
	if err == nil {
		l.socket = socket
		go l.frontend.acceptConnections(socket, l)
	}
	return err
}

func (l *listener) bindSocket(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: tcpKeepalive, Control: l.configureSocket}
	// A socket that an MPTCP listener accepts does not inherit the limit on unsent bytes.
	config.SetMultipathTCP(false)
	return config.Listen(l.frontend.ctx, l.network, address)
}

// openIPv6Loopback accepts on ::1 too, until the next open or close. It does nothing on a machine without that address.
func (l *listener) openIPv6Loopback(port int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	if socket, err := l.bindSocket(net.JoinHostPort("::1", strconv.Itoa(port))); err == nil {
		l.ipv6LoopbackSocket = socket
		go l.frontend.acceptConnections(socket, l)
	}
}

// closeSockets requires the mutex.
func (l *listener) closeSockets() {
	for _, socket := range []net.Listener{l.socket, l.ipv6LoopbackSocket} {
		if socket != nil {
			socket.Close()
		}
	}
}

// getFileMode returns 0 unless the socket is a file with a Config.SocketMode.
func (l *listener) getFileMode() os.FileMode {
	if l.network != "unix" {
		return 0
	}
	return l.frontend.config.SocketMode
}

func (l *listener) configureSocket(network, address string, raw syscall.RawConn) error {
	if mode := l.getFileMode(); mode != 0 {
		// Linux creates the file with the socket's mode, so nobody else can connect before Chmod.
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Fchmod(int(descriptor), uint32(mode)) })
	}
	if l.frontend.config.ReusesPorts {
		if err := reuseport.Enable(network, address, raw); err != nil {
			return err
		}
	}
	return configureListener(network, address, raw)
}

func (l *listener) getSocket() net.Listener {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.socket
}

// gatewayClientLifetime is how long after its last call a JSON client may open another connection.
const gatewayClientLifetime = 10 * time.Minute

func (l *listener) hasGatewayClients() bool {
	callTime := l.gatewayTime.Load()
	return callTime != nil && time.Since(*callTime) < gatewayClientLifetime
}

// rejectConnections closes a TCP socket, and returns the function that opens it again. With
// keepsLoopback, the socket of a wildcard address accepts on 127.0.0.1 and ::1 meanwhile.
func (l *listener) rejectConnections(keepsLoopback bool) (reopen func()) {
	f, socket := l.frontend, l.getSocket()
	address := socket.Addr().(*net.TCPAddr)
	socket.Close()
	if keepsLoopback && address.IP.IsUnspecified() {
		if err := l.open(net.JoinHostPort("127.0.0.1", strconv.Itoa(address.Port))); err != nil {
			f.LogWarning("cannot listen on loopback during a drain", address, err)
		}
		l.openIPv6Loopback(address.Port)
	}
	return func() {
		for err := l.open(address.String()); err != nil && wait.Sleep(f.ctx, acceptRetryDelay) == nil; err = l.open(address.String()) {
			f.LogWarning("cannot listen again after a drain", address, err)
		}
	}
}

// pauseAccepting makes the kernel ignore attempts to connect, which clients repeat after a second.
func (l *listener) pauseAccepting() (resume func()) {
	l.acceptMutex.Lock()
	l.setBacklog(1)
	return func() {
		l.setBacklog(math.MaxInt32)
		l.acceptMutex.Unlock()
	}
}

// setBacklog is an optimization, so errors are ignored. The kernel caps connectionCount.
func (l *listener) setBacklog(connectionCount int) {
	if raw, err := l.getSocket().(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), connectionCount) })
	}
}

func (l *listener) waitWhilePaused() {
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
}

func (l *listener) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.closeSockets()
}
