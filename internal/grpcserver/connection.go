package grpcserver

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The initial values of RFC 9113.
	initialWindowBytes = 65535
	maxFrameBytes      = 16384
	headerTableBytes   = 4096

	// streamWindowBytes bounds the complete messages that wait for a handler.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	maxHeaderListBytes    = 64 << 10
	prefaceTimeout        = 30 * time.Second
)

// Connection is one HTTP/2 connection. Only serve reads from conn.
type Connection struct {
	server *Server
	conn   net.Conn
	ctx    context.Context

	// mutex guards the fields below and those of the streams.
	mutex    sync.Mutex
	isClosed bool
	streams  map[uint32]*stream
	// lastStreamID is the highest stream that the client has opened, and
	// lastAcceptedID the one that a final GOAWAY has named.
	lastStreamID, lastAcceptedID uint32
	// unaryCallCount is the number of streams that expect a single response.
	unaryCallCount int
	// unacknowledgedBytes were received since the last WINDOW_UPDATE of the connection.
	unacknowledgedBytes int
	// sendWindow is the connection's window, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int
	// senders wait in turn for sendWindow or for space in output.
	senders []*stream
	output  output
	pings   pings
	drain   drainState
}

func newConnection(ctx context.Context, server *Server, conn net.Conn) *Connection {
	c := &Connection{
		server: server, conn: conn, ctx: context.WithoutCancel(ctx), streams: map[uint32]*stream{},
		sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
	}
	c.output.initialize(&c.mutex)
	settings := []http2.Setting{
		{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes},
	}
	if limit := server.config.MaxConcurrentStreams; limit != 0 {
		// Some clients read the value as a signed integer.
		settings = append(settings, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: min(limit, math.MaxInt32)})
	}
	c.output.addSettings(settings)
	c.output.addWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	return c
}

// serve returns once the connection is closed.
func (c *Connection) serve() {
	defer c.close()
	c.mutex.Lock()
	c.startKeepalive()
	c.startFlush()
	c.mutex.Unlock()
	if c.readPreface() != nil {
		return
	}
	err := c.readFrames()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, isProtocolError := errors.AsType[http2.ConnectionError](err); isProtocolError {
		c.sendFinalGoAway(http2.ErrCode(code))
	}
}

func (c *Connection) readPreface() error {
	timer := time.AfterFunc(prefaceTimeout, c.close)
	defer timer.Stop()
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.conn, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *Connection) readFrames() error {
	framer := http2.NewFramer(nil, c.conn)
	framer.SetReuseFrames()
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxHeaderListBytes
	for {
		frame, err := framer.ReadFrame()
		c.mutex.Lock()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if streamErr, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.resetStream(streamErr.StreamID, streamErr.Code)
			err = nil
		}
		c.startFlush()
		// A client that sends without reading is not read either.
		for err == nil && c.output.getLength() > maxOutputBytes && !c.isClosed {
			c.output.written.Wait()
		}
		if c.isClosed {
			err = net.ErrClosed
		}
		c.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (c *Connection) handleFrame(frame http2.Frame) error {
	c.pings.hasReceivedFrame = true
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.openStream(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.PingFrame:
		return c.handlePing(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		if s := c.streams[frame.StreamID]; s != nil {
			c.removeStream(s)
		}
	}
	return nil
}

func (c *Connection) handleData(frame *http2.DataFrame) error {
	if c.unacknowledgedBytes += int(frame.Length); c.unacknowledgedBytes >= connectionWindowBytes/4 {
		c.output.addWindowUpdate(0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
	if s := c.streams[frame.StreamID]; s != nil {
		return s.receiveData(frame)
	}
	return nil
}

func (c *Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.wakeFirstSender()
	} else if s := c.streams[frame.StreamID]; s != nil {
		if s.sendWindow += int(frame.Increment); s.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
		s.changed.Broadcast()
	}
	return nil
}

func (c *Connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.initialSendWindow
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.initialSendWindow = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.output.encoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	}); err != nil {
		return err
	}
	if c.initialSendWindow != previousWindow {
		for _, s := range c.streams {
			s.sendWindow += c.initialSendWindow - previousWindow
			s.changed.Broadcast()
		}
	}
	c.output.addFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	return nil
}

func (c *Connection) resetStream(id uint32, code http2.ErrCode) {
	c.output.addReset(id, code)
	if s := c.streams[id]; s != nil {
		c.removeStream(s)
	}
}

// removeStream ends s without sending a frame. Its handler may still be running.
func (c *Connection) removeStream(s *stream) {
	delete(c.streams, s.id)
	if !s.method.hasServerStream {
		c.unaryCallCount--
	}
	s.isRemoved = true
	s.cancel()
	s.changed.Broadcast()
	c.closeIfDrained()
}

func (c *Connection) close() {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	for _, s := range c.streams {
		c.removeStream(s)
	}
	if c.pings.keepaliveTimer != nil {
		c.pings.keepaliveTimer.Stop()
	}
	c.output.written.Broadcast()
	c.mutex.Unlock()
	if !wasClosed {
		c.conn.Close()
	}
}
