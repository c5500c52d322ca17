package grpcserver

import (
	"errors"
	"math"
	"time"

	"golang.org/x/net/http2"
)

// drainReason is the debug data of the first GOAWAY frame of a drain, as in grpc-go.
const drainReason = "graceful_stop"

const (
	// drainPingTimeout bounds the wait for the calls that a client sent before it saw the first GOAWAY.
	drainPingTimeout = 5 * time.Second
	// drainCloseTimeout is how long a client has to read the last responses and close.
	// It allows for several retransmissions, because packet loss is a cause of drains.
	drainCloseTimeout = 4 * time.Second
	// errorCloseTimeout is the same for a client that has violated the protocol.
	errorCloseTimeout = time.Second
)

type drainState uint8

const (
	drainNone drainState = iota
	// drainAnnounced still accepts calls, because they may be in transit.
	drainAnnounced
	// drainRefusing has named the last call that it accepts.
	drainRefusing
	// drainComplete has written everything, and waits for the client to close.
	drainComplete
)

// Drain begins the two-step shutdown of RFC 9113, section 6.8, which fails no call.
// It does not block. onAnnounced, if not nil, follows the write of the first GOAWAY.
func (c *Connection) Drain(onAnnounced func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.drain != drainNone {
		return
	}
	c.drain, c.output.onWritten = drainAnnounced, onAnnounced
	c.output.addGoAway(math.MaxInt32, http2.ErrCodeNo, drainReason)
	c.output.addFrame(http2.FramePing, 0, 0, drainPing[:])
	c.startFlush()
	time.AfterFunc(drainPingTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refuseNewStreams()
	})
}

func (c *Connection) refuseNewStreams() {
	if c.drain == drainAnnounced && !c.isClosed {
		c.drain, c.lastAcceptedID = drainRefusing, c.lastStreamID
		c.output.addGoAway(c.lastAcceptedID, http2.ErrCodeNo, "")
		c.startFlush()
	}
}

// closeIfDrained lets the client close first, because a close with unread input
// resets the connection and discards the last responses.
func (c *Connection) closeIfDrained() {
	if c.drain == drainRefusing && len(c.streams) == 0 && c.output.buffer == nil && !c.output.isWriting {
		c.drain = drainComplete
		time.AfterFunc(drainCloseTimeout, c.Close)
	}
}

// handleViolation reports a client's violation of the protocol, and lets it close first.
func (c *Connection) handleViolation(err error) {
	violation, isHTTP2 := errors.AsType[http2.ConnectionError](err)
	if !isHTTP2 {
		go c.Close()
		return
	}
	code := http2.ErrCode(violation)
	reason := ""
	if code == http2.ErrCodeEnhanceYourCalm {
		reason = "too_many_pings" // gRPC clients then double their ping interval
	}
	c.mutex.Lock()
	if c.drain < drainRefusing {
		c.lastAcceptedID = c.lastStreamID
	}
	c.drain = drainComplete
	c.output.addGoAway(c.lastAcceptedID, code, reason)
	c.startFlush()
	c.mutex.Unlock()
	time.AfterFunc(errorCloseTimeout, c.Close)
}
