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
	// maxDeliveryWait exceeds the round trip of a link that is delayed, but neither lossy nor saturated.
	maxDeliveryWait = 500 * time.Millisecond
	// maxReplayedBytes is the size of the buffer from which grpc-go repeats a request.
	maxReplayedBytes = 256 << 10
	// requestCompletionTimeout lets a request that began before the final GOAWAY arrive over a healthy link.
	requestCompletionTimeout = 100 * time.Millisecond
	// recentCallCount is the number of calls for which a large request predicts another.
	recentCallCount = 256
	// drainCloseTimeout is how long a client has to read the last responses and close.
	drainCloseTimeout = 4 * time.Second
	// A stop uses these two instead. Its clients with one endpoint wait for the restart, and idle
	// clients of some libraries neither answer a ping nor close.
	stopPingTimeout  = 750 * time.Millisecond
	stopCloseTimeout = 250 * time.Millisecond
	// errorCloseTimeout is the same for a client that has violated the protocol.
	errorCloseTimeout = time.Second
)

type drainState uint8

const (
	drainNone drainState = iota
	// drainAnnounced still accepts calls, because they may be in transit.
	drainAnnounced
	// drainRejecting has named the last call that it accepts.
	drainRejecting
	// drainComplete has written everything, and waits for the client to close.
	drainComplete
)

// Drain begins the two-step shutdown of RFC 9113, section 6.8, which fails no call.
// It does not block.
func (c *Connection) Drain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.announceDrain(drainPingTimeout)
}

// DrainForStop is Drain with the timeouts of a stop, which also apply to a drain in progress.
func (c *Connection) DrainForStop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopping {
		return
	}
	c.isStopping = true
	c.announceDrain(stopPingTimeout)
	if c.drain == drainComplete {
		c.scheduleClose()
	}
}

// DrainPromptly is Drain for a grpc-go client, which repeats on another connection the
// calls that a slow link still holds at the final GOAWAY, which follows after pingTimeout at most.
// It cannot repeat a large request, so a client that recently sent one gets Drain.
func (c *Connection) DrainPromptly(pingTimeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainPromptly(pingTimeout)
}

// DrainStarved is DrainPromptly for a process that lacks CPU time. It writes on the calling goroutine unless that could block,
// and makes the client repeat its unanswered reads. readInput, unless nil, runs first, and its responses share that write.
func (c *Connection) DrainStarved(pingTimeout time.Duration, readInput func()) {
	hasRoom := !c.transport.HasUndeliveredData()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ownsOutput := hasRoom && !c.output.isFlushing && !c.isClosed
	c.output.isFlushing = c.output.isFlushing || ownsOutput
	if readInput != nil {
		c.mutex.Unlock()
		readInput()
		c.mutex.Lock()
	}
	c.drainPromptly(pingTimeout)
	for id, s := range c.streams {
		if isRepeatable := c.server.config.IsRepeatable; isRepeatable != nil && isRepeatable(s.call.method.fullName) && !s.hasSentHeaders {
			c.resetStream(id, http2.ErrCodeRefusedStream)
		}
	}
	if ownsOutput {
		c.output.isFlushing = false
		c.flush()
	}
	c.startFlush()
}

func (c *Connection) drainPromptly(pingTimeout time.Duration) {
	if c.lastLargeStreamID != 0 && (c.lastStreamID-c.lastLargeStreamID)/2 < recentCallCount {
		c.announceDrain(drainPingTimeout)
	} else {
		c.rejectsIncompleteCalls = c.rejectsIncompleteCalls || c.drain == drainNone
		c.announceDrain(pingTimeout)
	}
}

func (c *Connection) announceDrain(pingTimeout time.Duration) {
	if c.drain != drainNone || c.isClosed {
		return
	}
	c.drain = drainAnnounced
	if pingTimeout == 0 {
		c.rejectNewStreams()
		return
	}
	c.output.AddGoAway(math.MaxInt32, http2.ErrCodeNo, drainReason)
	c.output.AddFrame(http2.FramePing, 0, 0, drainPing[:])
	c.startFlush()
	c.scheduleRejection(pingTimeout, time.Now().Add(maxDeliveryWait))
}

// scheduleRejection waits for pingTimeout, and again until deadline while the first GOAWAY may be in
// transit. Until it arrives the client starts calls, which may be too large to repeat.
func (c *Connection) scheduleRejection(pingTimeout time.Duration, deadline time.Time) {
	time.AfterFunc(pingTimeout, func() {
		if time.Now().Before(deadline) && c.transport.HasUndeliveredData() {
			c.scheduleRejection(pingTimeout, deadline)
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.rejectNewStreams()
	})
}

func (c *Connection) rejectNewStreams() {
	if c.drain == drainAnnounced && !c.isClosed {
		c.drain, c.lastAcceptedID = drainRejecting, c.lastStreamID
		c.output.AddGoAway(c.lastAcceptedID, http2.ErrCodeNo, "")
		c.startFlush()
		if c.rejectsIncompleteCalls && c.unaryCallCount > 0 {
			time.AfterFunc(requestCompletionTimeout, c.rejectIncompleteCalls)
		}
	}
}

// rejectIncompleteCalls makes grpc-go repeat the accepted calls whose request a lossy link still holds.
func (c *Connection) rejectIncompleteCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, s := range c.streams {
		in := &s.input
		hasPartialRequest := in.partial != nil && s.receivedBytes == int64(in.prefixLength+len(*in.partial))
		if !s.call.method.hasClientStream && (s.receivedBytes == 0 || hasPartialRequest && in.prefixLength+in.getMessageBytes() < maxReplayedBytes) {
			c.resetStream(id, http2.ErrCodeRefusedStream)
		}
	}
}

// Reject ends a call of a Connection with REFUSED_STREAM, which tells the client that it had no effect.
// Nothing may have been sent, and the handler's result is discarded.
func (c *Call) Reject() {
	s := c.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !s.isRemoved {
		s.connection.resetStream(s.id, http2.ErrCodeRefusedStream)
	}
}

// closeIfDrained lets the client close first, because a close with unread input
// resets the connection and discards the last responses.
func (c *Connection) closeIfDrained() {
	if c.drain == drainRejecting && len(c.streams) == 0 && c.output.GetLength() == 0 && !c.output.isWriting {
		c.drain = drainComplete
		c.scheduleClose()
	}
}

// scheduleClose keeps the socket open while the kernel retransmits. A closed socket
// answers with one reset, whose loss would leave the client's streams waiting forever.
func (c *Connection) scheduleClose() {
	timeout := drainCloseTimeout
	if c.isStopping {
		timeout = stopCloseTimeout
	}
	time.AfterFunc(timeout, func() {
		if !c.transport.HasUndeliveredData() {
			c.Close()
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.scheduleClose()
	})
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
	if c.drain < drainRejecting {
		c.lastAcceptedID = c.lastStreamID
	}
	c.drain = drainComplete
	c.output.AddGoAway(c.lastAcceptedID, code, reason)
	c.startFlush()
	c.mutex.Unlock()
	time.AfterFunc(errorCloseTimeout, c.Close)
}
