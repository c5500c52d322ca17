// Package tunnel carries connections between members over their sequenced channel,
// which keeps its throughput under packet loss that stalls TCP.
package tunnel

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"steadykv.example/steadykv/internal/base/wire"
)

// A message has this layout:
//
//	marker byte | kind byte | connection ID uint64 | sequence uint64 | payload of kindData
//
// The sequence counts the messages of one direction from 0. The channel can drop
// messages at a reset or a leader change, and a gap ends the connection.
const (
	// marker differs from the frame version with which the channel's other messages start.
	marker = 0xff

	// maxPayloadBytes times windowMessages bounds the data that log entries can queue behind.
	maxPayloadBytes = 32 << 10
	windowMessages  = 16
	// maxPendingConnections bounds the connections that wait for Accept. Further ones are closed.
	maxPendingConnections = 8
)

const (
	kindOpen = iota + 1
	kindData
	// kindAcknowledgement says that the application has read one more kindData message.
	kindAcknowledgement
	kindClose
)

var errSendFailed = errors.New("the sequenced channel is down or full")

type connectionKey struct{ peer, id uint64 }

// Endpoint dials and accepts one member's connections. It implements net.Listener.
type Endpoint struct {
	send    func(peer uint64, parts ...[]byte) bool
	ctx     context.Context
	cancel  context.CancelFunc
	pending chan net.Conn

	mutex       sync.Mutex
	connections map[connectionKey]*connection
}

// connection is the application's end of a pipe. Closing either end discards the undelivered data.
type connection struct {
	net.Conn
	endpoint *Endpoint
	key      connectionKey
	ctx      context.Context
	cancel   context.CancelFunc
	// received has the unread payloads, and unacknowledged one element for each that the peer has not read.
	received       chan []byte
	unacknowledged chan struct{}
	// receivedCount is guarded by Endpoint.mutex.
	receivedCount uint64

	sendMutex sync.Mutex
	sentCount uint64
}

// NewEndpoint returns an Endpoint on send, which must neither block nor retain its arguments.
func NewEndpoint(send func(peer uint64, parts ...[]byte) bool) *Endpoint {
	e := &Endpoint{send: send, pending: make(chan net.Conn, maxPendingConnections), connections: map[connectionKey]*connection{}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e
}

// Dial does not wait for the peer. The caller's read deadline detects one that does not answer.
func (e *Endpoint) Dial(peer uint64) (net.Conn, error) {
	e.mutex.Lock()
	c := e.addConnection(connectionKey{peer, rand.Uint64()})
	e.mutex.Unlock()
	if !c.sendMessage(kindOpen, nil) {
		return nil, fmt.Errorf("open a tunnel to member %x: %w", peer, errSendFailed)
	}
	return c, nil
}

// Accept implements net.Listener.
func (e *Endpoint) Accept() (net.Conn, error) {
	select {
	case c := <-e.pending:
		return c, nil
	case <-e.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (*Endpoint) Addr() net.Addr { return &net.TCPAddr{} }

// Close ends all connections, including later ones.
func (e *Endpoint) Close() error {
	e.cancel()
	return nil
}

// HandleMessage reports whether message belongs to this package. It neither blocks nor retains message.
func (e *Endpoint) HandleMessage(peer uint64, message []byte) (isHandled bool) {
	if len(message) == 0 || message[0] != marker {
		return false
	}
	reader := wire.NewReader(message[1:])
	kind, key, sequence := reader.Byte(), connectionKey{peer, reader.Uint64()}, reader.Uint64()
	payload := reader.Raw(reader.Remaining())
	if reader.Err() != nil {
		return true
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch c := e.connections[key]; {
	case c == nil && kind == kindOpen:
		c = e.addConnection(key)
		c.receivedCount++
		if !trySend(e.pending, net.Conn(c)) {
			c.cancel()
		}
	case c == nil:
	case c.ctx.Err() != nil || sequence != c.receivedCount || !c.acceptMessage(kind, payload):
		c.cancel()
	default:
		c.receivedCount++
	}
	return true
}

// acceptMessage returns false for kindClose and for a message that violates the window.
func (c *connection) acceptMessage(kind byte, payload []byte) bool {
	switch kind {
	case kindData:
		return len(payload) <= maxPayloadBytes && trySend(c.received, bytes.Clone(payload))
	case kindAcknowledgement:
		select {
		case <-c.unacknowledged:
			return true
		default:
		}
	}
	return false
}

func trySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

// addConnection requires e.mutex.
func (e *Endpoint) addConnection(key connectionKey) *connection {
	application, pipe := net.Pipe()
	c := &connection{
		Conn: application, endpoint: e, key: key,
		received: make(chan []byte, windowMessages), unacknowledged: make(chan struct{}, windowMessages),
	}
	c.ctx, c.cancel = context.WithCancel(e.ctx)
	e.connections[key] = c
	context.AfterFunc(c.ctx, func() {
		_ = pipe.Close()
		c.sendMessage(kindClose, nil)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.connections, key)
	})
	go c.sendWrites(pipe)
	go c.deliverPayloads(pipe)
	return c
}

func (c *connection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// sendMessage ends the connection if it fails.
// GetPeerID returns the member at the other end.
func (c *connection) GetPeerID() uint64 { return c.key.peer }

func (c *connection) sendMessage(kind byte, payload []byte) (isSent bool) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{marker, kind}, c.key.id), c.sentCount)
	c.sentCount++
	if !c.endpoint.send(c.key.peer, header, payload) {
		c.cancel()
		return false
	}
	return true
}

func (c *connection) sendWrites(pipe net.Conn) {
	for buffer := make([]byte, maxPayloadBytes); ; {
		select {
		case c.unacknowledged <- struct{}{}:
		case <-c.ctx.Done():
			return
		}
		if count, err := pipe.Read(buffer); err != nil || !c.sendMessage(kindData, buffer[:count]) {
			return
		}
	}
}

func (c *connection) deliverPayloads(pipe net.Conn) {
	for {
		select {
		case payload := <-c.received:
			if _, err := pipe.Write(payload); err != nil || !c.sendMessage(kindAcknowledgement, nil) {
				return
			}
		case <-c.ctx.Done():
			return
		}
	}
}
