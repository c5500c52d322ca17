package grpcserver

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// streamWindowBytes bounds what a stream receives without a reservation.
	streamWindowBytes     = 64 << 10
	connectionWindowBytes = 4 << 20
	prefaceTimeout        = 30 * time.Second
)

// Connection is one HTTP/2 connection. It has no goroutine and no buffer while it is idle.
type Connection struct {
	server    *Server
	transport Transport
	ctx       context.Context

	// parserMutex guards parser, and is taken before mutex.
	parserMutex sync.Mutex
	parser      parser

	// openWriteCount changes under mutex.
	openWriteCount atomic.Int32

	hasCCoreCall atomic.Bool

	// mutex guards the fields below and those of the streams.
	mutex                sync.Mutex
	isClosed, isStopping bool
	streams              map[uint32]*stream
	// readTimer ends the last FloodRejection.ReadDelay, or is nil.
	readTimer *time.Timer
	// lastStreamID is the highest stream that the client has opened, and
	// lastAcceptedID the one that a final GOAWAY has named.
	lastStreamID, lastAcceptedID uint32
	// lastLargeStreamID is the latest stream that had maxReplayedBytes of data, or 0.
	lastLargeStreamID uint32
	// unreadInput is that of WithUnreadDuration. It applies until areSettingsAcknowledged.
	unreadInput unreadInput
	// inputStartTime precedes the arrival of all further input: it is the start of the connection, or that of SetInputStartTime.
	inputStartTime          time.Time
	areSettingsAcknowledged bool
	// authority is the :authority of the first call.
	authority string
	// isBalancer is set by a setting for which isBalancerSetting holds.
	isBalancer bool
	// unaryCallCount is the number of streams that expect a single response.
	unaryCallCount int
	// rejectsIncompleteCalls is set by DrainPromptly.
	rejectsIncompleteCalls bool
	// unacknowledgedBytes were received since the last WINDOW_UPDATE of the connection, and are not in httpStream.unread.
	unacknowledgedBytes int
	// sendWindow is the connection's window, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int
	// senders wait in turn for sendWindow or for space in output.
	senders    []*stream
	output     output
	pings      pings
	pausePings pausePings
	deadlines  deadlines
	drain      drainState
}

func newConnection(ctx context.Context, server *Server, transport Transport) *Connection {
	c := &Connection{
		server: server, transport: transport, ctx: ctx, streams: map[uint32]*stream{}, inputStartTime: time.Now(),
		sendWindow: grpcwire.InitialWindowBytes, initialSendWindow: grpcwire.InitialWindowBytes,
	}
	c.unreadInput, _ = ctx.Value(unreadInputKey{}).(unreadInput)
	settings := []http2.Setting{
		{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: grpcwire.MaxHeaderListBytes},
	}
	if limit := server.config.MaxConcurrentStreams; limit != 0 {
		// Some clients read the value as a signed integer.
		settings = append(settings, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: min(limit, math.MaxInt32)})
	}
	if server.config.OrdersCancellations {
		settings = append(settings, http2.Setting{ID: grpcwire.SettingOrdersCancellations, Val: 1})
	}
	c.output.AddSettings(settings)
	c.output.AddWindowUpdate(0, connectionWindowBytes-grpcwire.InitialWindowBytes)
	return c
}

// GetAuthority returns the :authority of the first call, and whether there was a call.
func (c *Connection) GetAuthority() (authority string, hasCall bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.authority, c.lastStreamID != 0
}

func (c *Connection) resetStream(id uint32, code http2.ErrCode) {
	c.output.AddReset(id, code)
	if s := c.streams[id]; s != nil {
		c.removeStream(s)
	}
}

// removeStream ends s without sending a frame. Its handler may still be running.
func (c *Connection) removeStream(s *stream) {
	delete(c.streams, s.id)
	if !s.call.method.hasServerStream {
		c.unaryCallCount--
	}
	s.isRemoved = true
	s.call.Interrupt(context.Canceled)
	s.removeOpenWrite()
	if s.http != nil {
		s.http.closeBody()
	}
	s.changed.Broadcast()
	c.closeIfDrained()
}

// start sends the server's settings and starts the timeout of the client's preface.
func (c *Connection) start() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pings.timer = time.AfterFunc(prefaceTimeout, c.Close)
	c.startFlush()
}

// Close cancels the connection's calls and closes its Transport. It may be called again.
func (c *Connection) Close() {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	for _, s := range c.streams {
		c.removeStream(s)
	}
	if c.pings.timer != nil {
		c.pings.timer.Stop()
	}
	c.deadlines.stop()
	c.mutex.Unlock()
	if !wasClosed {
		c.transport.Close()
		c.server.removeConnection(c)
	}
}
