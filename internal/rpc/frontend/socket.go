package frontend

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/admission"
)

// descriptorOwner runs a function with a descriptor that stays open meanwhile.
type descriptorOwner interface {
	Control(use func(descriptor uintptr)) error
}

// socket is an accepted connection below TLS.
type socket struct {
	// Conn and raw become a *polledSocket before a poller serves the connection.
	net.Conn
	raw descriptorOwner
	// closeMutex orders that change and Close.
	closeMutex sync.Mutex
	// budget gets the descriptor back from the first Close, which sets it to nil.
	budget       atomic.Pointer[admission.Budget]
	writtenBytes atomic.Int64
	evictor      *idleEvictor
	eviction     evictionState
	arrivals     arrivalBounds

	// readAhead holds the bytes that arrived during a hold.
	readAhead []byte
	// offersHTTP1 is set if the client named HTTP/1.1 in its TLS handshake.
	offersHTTP1 bool
	// handshake is set during a TLS handshake. It holds a slot while it computes,
	// and never while it waits for the client.
	handshake *handshake
}

func newSocket(conn net.Conn, budget *admission.Budget, evictor *idleEvictor) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &socket{Conn: conn, raw: raw, evictor: evictor}
	if err == nil {
		s.arrivals.initialize(raw)
	}
	s.budget.Store(budget)
	_ = evictor.setPhase(s, phaseBeforeRequest) // It fails only after Close.
	return s, err
}

// extensionEncryptThenMAC is offered by OpenSSL, which HAProxy and nginx use, and never by Go.
const extensionEncryptThenMAC = 22

// handleClientHello waits for the handshake's first slot. Before that, it holds a client that offers
// only HTTP/2, as gRPC libraries do and probes do not.
func (s *socket) handleClientHello(hello *tls.ClientHelloInfo) error {
	s.offersHTTP1 = slices.Contains(hello.SupportedProtos, protocolHTTP1)
	if s.offersHTTP1 || !slices.Contains(hello.SupportedProtos, protocolHTTP2) || slices.Contains(hello.Extensions, extensionEncryptThenMAC) {
		return s.handshake.acquireSlot()
	}
	if err := s.handshake.hold(); err != nil {
		return err
	}
	if err := s.handshake.acquireSlot(); err != nil {
		return err
	}
	// A client that has given up while it waited must not cost a key exchange.
	if isClosedByPeer(s.raw) {
		return io.EOF
	}
	return nil
}

func (s *socket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	err := s.Conn.Close()
	if budget := s.budget.Swap(nil); budget != nil {
		s.evictor.removeSocket(s)
		budget.Release()
	}
	return err
}

// maxPrefaceBytes exceeds what a gRPC library sends before the server's preface.
const maxPrefaceBytes = 160

// isProxyInput reports whether input, which follows the bytes of readPreface, is not grpc-go's. Other
// HTTP/2 clients disable server push, or send a call without waiting. A proxy has then assigned a call to the connection.
func isProxyInput(input []byte) bool {
	if len(input) >= maxPrefaceBytes {
		return true
	}
	frames := http2.NewFramer(nil, bytes.NewReader(bytes.TrimPrefix(input, []byte(http2.ClientPreface[protocolPrefixBytes:]))))
	frames.SetMaxReadFrameSize(maxPrefaceBytes)
	frame, _ := frames.ReadFrame() // An incomplete frame shows nothing yet.
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings {
		return false
	}
	_, hasPushSetting := settings.Value(http2.SettingEnablePush)
	return hasPushSetting
}

// watchInput reads ahead until stop is called. ended is closed if the client closes the
// connection, for which stop returns an error, or its input satisfies isProxyInput.
func (s *socket) watchInput() (ended <-chan struct{}, stop func() error) {
	finished := make(chan struct{})
	var readErr error
	go func() {
		defer close(finished)
		buffer, length := make([]byte, maxPrefaceBytes), 0
		for readErr == nil && (s.readAhead == nil || !isProxyInput(s.readAhead)) {
			length, readErr = s.Conn.Read(buffer)
			s.readAhead = append(s.readAhead, buffer[:length]...)
		}
	}()
	return finished, func() error {
		_ = s.SetReadDeadline(time.Now()) // It fails only after Close, which also ends the read.
		<-finished
		if readErr != nil && !errors.Is(readErr, os.ErrDeadlineExceeded) {
			return readErr
		}
		return s.SetDeadline(time.Now().Add(HandshakeTimeout))
	}
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.readAhead != nil {
		return takeBytes(destination, &s.readAhead), nil
	}
	if s.handshake == nil || !s.handshake.hasBegun {
		return s.readFromClient(destination)
	}
	s.handshake.releaseSlot()
	length, err := s.readFromClient(destination)
	if err == nil {
		if err := s.handshake.acquireSlot(); err != nil {
			return 0, err
		}
	}
	return length, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.handshake != nil {
		s.handshake.releaseSlot()
	}
	length, err := s.writeToClient(data)
	s.writtenBytes.Add(int64(length))
	return length, err
}
