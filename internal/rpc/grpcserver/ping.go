package grpcserver

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// pingDeferralBytes is the data that a client receives between two answered
	// bandwidth pings. The client sets its window to twice that.
	pingDeferralBytes = 256 << 10
	// maxPingStrikes is the number of early pings that a client may send in a row.
	maxPingStrikes = 2
	// maxOwnerPings bounds the unanswered calls of Ping on one connection.
	maxOwnerPings = 16
)

var (
	// bandwidthPing is the payload with which grpc-go estimates the bandwidth-delay product.
	bandwidthPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
	keepalivePing = [8]byte{}
	drainPing     = [8]byte{'d', 'r', 'a', 'i', 'n'}
	ownerPing     = [8]byte{'o', 'w', 'n', 'e', 'r'}
)

// pings is a connection's state for PING frames in both directions.
type pings struct {
	// deferralBytes is the data to send before the bandwidth ping is answered, or 0.
	// A grpc-go client sends that ping after any DATA frame if none is outstanding,
	// so with prompt answers every response and watch event costs two more packets.
	deferralBytes int

	// callbacks has the argument of each unanswered Ping, oldest first.
	callbacks []func()

	lastPingTime time.Time
	strikeCount  int

	// timer limits the wait for the preface, and then runs checkKeepalive.
	timer *time.Timer
	// hasReceivedData is cleared by each expiry of timer.
	hasReceivedData bool
	// idleCheckCount is the number of consecutive expiries that found it clear.
	idleCheckCount int
}

// Ping sends a PING frame without blocking. onResponse runs on a new goroutine after all frames
// that precede the response. It never runs if the connection closes first or has maxOwnerPings.
func (c *Connection) Ping(onResponse func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && len(c.pings.callbacks) < maxOwnerPings {
		c.pings.callbacks = append(c.pings.callbacks, onResponse)
		c.output.AddFrame(http2.FramePing, 0, 0, ownerPing[:])
		c.startFlush()
	}
}

func (c *Connection) handlePing(f grpcwire.Frame) error {
	p, data := &c.pings, [grpcwire.PingBytes]byte(f.Payload)
	switch {
	case f.Flags.Has(http2.FlagPingAck):
		if data == drainPing {
			c.rejectNewStreams()
		} else if data == ownerPing && len(p.callbacks) > 0 {
			go p.callbacks[0]()
			p.callbacks = append([]func(){}, p.callbacks[1:]...)
		} else if string(data[:len(pausePingPrefix)]) == pausePingPrefix {
			c.handlePauseResponse(binary.BigEndian.Uint32(data[len(pausePingPrefix):]))
		} else {
			c.handleConfirmation(data)
		}
		return nil
	case data == bandwidthPing && p.deferralBytes == 0:
		p.deferralBytes = pingDeferralBytes
		return nil
	}
	c.output.AddFrame(http2.FramePing, http2.FlagPingAck, 0, f.Payload)
	if time.Since(p.lastPingTime) < c.server.config.MinPingInterval {
		p.strikeCount++
	}
	p.lastPingTime = time.Now()
	if p.strikeCount > maxPingStrikes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

// countResponseBytes follows each frame of a response, which permits further pings.
func (c *Connection) countResponseBytes(dataBytes int) {
	p := &c.pings
	p.strikeCount, p.lastPingTime = 0, time.Time{}
	if p.deferralBytes > 0 && p.deferralBytes <= dataBytes {
		c.output.AddFrame(http2.FramePing, http2.FlagPingAck, 0, bandwidthPing[:])
	}
	p.deferralBytes = max(0, p.deferralBytes-dataBytes)
}

// keepaliveCheckCount is the number of checks in a KeepaliveInterval, which spare each frame a clock reading.
const keepaliveCheckCount = 8

func (c *Connection) startKeepalive() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.pings.timer.Stop()
	if config := &c.server.config; config.KeepaliveInterval > 0 && config.KeepaliveTimeout > 0 {
		c.pings.timer = time.AfterFunc(config.KeepaliveInterval/keepaliveCheckCount, c.checkKeepalive)
	}
}

func (c *Connection) checkKeepalive() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, config := &c.pings, &c.server.config
	p.idleCheckCount++
	if p.hasReceivedData {
		p.hasReceivedData, p.idleCheckCount = false, 0
	}
	switch {
	case c.isClosed:
	case p.idleCheckCount < keepaliveCheckCount:
		p.timer.Reset(config.KeepaliveInterval / keepaliveCheckCount)
	case p.idleCheckCount == keepaliveCheckCount:
		c.output.AddFrame(http2.FramePing, 0, 0, keepalivePing[:])
		c.startFlush()
		p.timer.Reset(config.KeepaliveTimeout)
	default:
		go c.Close()
	}
}
