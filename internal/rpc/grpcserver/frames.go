package grpcserver

import (
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// parser is the state between two calls of Receive.
type parser struct {
	hasPreface, hasFailed bool
	// hasLargerWindows is set by a SETTINGS frame until the streams are signaled.
	hasLargerWindows bool
	// pausesBeforeCall is set by ErrPauseInput, until the next call or the end of the input.
	pausesBeforeCall bool
	// unparsed holds an incomplete frame, or the input that arrived during a pause.
	unparsed grpcwire.Input
	joiner   grpcwire.HeaderJoiner
	table    grpcwire.HeaderTable
	// metadata is that of the last call.
	metadata Metadata
	flood    *floodState
}

// Receive handles the next bytes from the client, and does not retain data. It waits
// neither for the client nor for a handler.
func (c *Connection) Receive(data []byte) {
	c.parserMutex.Lock()
	defer c.parserMutex.Unlock()
	if isPaused := c.parseInput(data); isPaused {
		c.transport.SetReading(false)
	}
}

func (c *Connection) resumeReading() {
	c.parserMutex.Lock()
	defer c.parserMutex.Unlock()
	c.transport.SetReading(!c.parseInput(nil))
}

func (c *Connection) parseInput(data []byte) (isPaused bool) {
	p := &c.parser
	if p.hasFailed {
		return false
	}
	rest, isPaused, err := c.parseFrames(p.unparsed.JoinData(data))
	p.hasFailed = err != nil
	if p.hasFailed {
		c.handleViolation(err)
	}
	p.unparsed.KeepSuffix(rest)
	readDelay := p.finishFloodInput(len(data))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The writes of all connections would wait for the end of that delay on one with an open write.
	if readDelay > 0 && !isPaused && !c.HasOpenWrites() {
		isPaused, c.readTimer = true, time.AfterFunc(readDelay, c.resumeReading)
	}
	if p.hasLargerWindows {
		p.hasLargerWindows = false
		for _, s := range c.streams {
			s.changed.Broadcast()
		}
	}
	c.pings.hasReceivedData, c.pausePings.hasReceivedData = true, true
	c.startFlush()
	return isPaused
}

// parseFrames handles the complete frames of data, until the output is full.
func (c *Connection) parseFrames(data []byte) (rest []byte, isPaused bool, err error) {
	if !c.parser.hasPreface {
		length := min(len(data), len(http2.ClientPreface))
		if !strings.HasPrefix(http2.ClientPreface, string(data[:length])) {
			return nil, false, errors.New("invalid HTTP/2 preface")
		}
		if length < len(http2.ClientPreface) {
			return data, false, nil
		}
		c.parser.hasPreface, data = true, data[length:]
		c.startKeepalive()
	}
	for {
		f, length, err := grpcwire.CutFrame(data)
		switch {
		case err != nil:
			return nil, false, err
		case length == 0:
			c.parser.pausesBeforeCall = false
			return data, false, nil
		case c.parser.pausesBeforeCall && f.Kind == http2.FrameHeaders:
			c.parser.pausesBeforeCall = false
			c.server.RunAfterStartedCalls(c.resumeReading)
			return data, true, nil
		case c.pauseIfOutputIsFull():
			return data, true, nil
		}
		if err := c.handleFrame(f); err != nil {
			return nil, false, err
		}
		data = data[length:]
	}
}

// pauseIfOutputIsFull keeps a client that sends without reading from being read.
func (c *Connection) pauseIfOutputIsFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFull := c.output.GetLength() > grpcwire.MaxOutputBytes
	c.output.hasPausedInput = c.output.hasPausedInput || isFull
	if c.server.pauses != nil {
		c.recordInputBlock(isFull)
	}
	return isFull
}

// handleFrame returns the errors that end the connection.
func (c *Connection) handleFrame(f grpcwire.Frame) error {
	if isComplete, err := c.parser.joiner.JoinFrame(&f); !isComplete {
		return err
	}
	if f.Kind == http2.FrameHeaders {
		return c.handleHeaders(f)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch f.Kind {
	case http2.FrameData:
		c.handleData(f)
	case http2.FrameWindowUpdate:
		return c.handleWindowUpdate(f)
	case http2.FramePing:
		return c.handlePing(f)
	case http2.FrameSettings:
		return c.handleSettings(f)
	case http2.FrameRSTStream:
		if s := c.streams[f.StreamID]; s != nil {
			c.removeStream(s)
		}
	}
	return nil
}

func (c *Connection) acknowledgeData() {
	if c.unacknowledgedBytes >= connectionWindowBytes/4 {
		c.output.AddWindowUpdate(0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
}

func (c *Connection) handleData(f grpcwire.Frame) {
	c.unacknowledgedBytes += f.PaddedBytes
	if s := c.streams[f.StreamID]; s != nil {
		s.receivedBytes += int64(len(f.Payload))
		if s.receivedBytes >= maxReplayedBytes && !s.call.method.hasClientStream {
			c.lastLargeStreamID = max(c.lastLargeStreamID, s.id)
		}
		s.receiveData(f)
	}
	c.acknowledgeData()
}

func (c *Connection) handleWindowUpdate(f grpcwire.Frame) error {
	increment := f.GetInteger()
	switch s := c.streams[f.StreamID]; {
	case f.StreamID == 0 && increment == 0:
		return grpcwire.ErrProtocol
	case f.StreamID == 0:
		c.sendWindow += increment
		if c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.wakeFirstSender()
	case increment == 0:
		c.resetStream(f.StreamID, http2.ErrCodeProtocol)
	case s != nil:
		s.sendWindowOffset += increment
		if s.getSendWindow() > math.MaxInt32 {
			c.resetStream(s.id, http2.ErrCodeFlowControl)
		}
		s.changed.Broadcast()
	}
	return nil
}

func (c *Connection) handleSettings(f grpcwire.Frame) error {
	if f.Flags.Has(http2.FlagSettingsAck) {
		c.unreadInput, c.areSettingsAcknowledged = unreadInput{}, true
		return nil
	}
	err := f.DecodeSettings(func(setting http2.Setting) {
		c.isBalancer = c.isBalancer || isBalancerSetting(setting)
		c.output.ApplySetting(setting)
		if setting.ID == http2.SettingInitialWindowSize {
			c.parser.hasLargerWindows = c.parser.hasLargerWindows || int(setting.Val) > c.initialSendWindow
			c.initialSendWindow = int(setting.Val)
		}
	})
	if err == nil {
		c.output.AddFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	}
	return err
}
