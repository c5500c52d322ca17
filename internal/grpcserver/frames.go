package grpcserver

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"golang.org/x/net/http2"
)

// The sizes in RFC 9113, section 6.
const (
	frameHeaderBytes = 9
	priorityBytes    = 5
	settingBytes     = 6
	pingBytes        = 8
	minGoAwayBytes   = 8
	// integerBytes is the payload of RST_STREAM and of WINDOW_UPDATE.
	integerBytes = 4
)

const (
	// maxHeaderBlockBytes lets a call with too many headers get a status.
	maxHeaderBlockBytes = 2 * maxHeaderListBytes

	errProtocol  = http2.ConnectionError(http2.ErrCodeProtocol)
	errFrameSize = http2.ConnectionError(http2.ErrCodeFrameSize)
)

// frame is a received frame. Its payload points into the input.
type frame struct {
	kind     http2.FrameType
	flags    http2.Flags
	streamID uint32
	payload  []byte
	// paddedBytes is the length of the payload as it was sent.
	paddedBytes int
}

// endsStream applies to DATA and HEADERS.
func (f frame) endsStream() bool { return f.flags.Has(http2.FlagDataEndStream) }

// parser is the state between two calls of Receive.
type parser struct {
	hasPreface, hasFailed bool
	// hasLargerWindows is set by a SETTINGS frame until the streams are signaled.
	hasLargerWindows bool
	// unparsed is nil, or holds an incomplete frame or the input that arrived during a pause.
	unparsed *[]byte
	// headers is nil, or a HEADERS frame with a copy of its fragments so far.
	headers *frame
	table   headerTable
	// metadata is that of the last call.
	metadata Metadata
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
	if p.unparsed != nil {
		*p.unparsed = append(*p.unparsed, data...)
		data = *p.unparsed
	}
	rest, isPaused, err := c.parseFrames(data)
	if p.hasFailed = err != nil; p.hasFailed {
		c.handleViolation(err)
	}
	switch {
	case len(rest) > 0 && p.unparsed == nil:
		p.unparsed = getFrameBuffer()
		*p.unparsed = append(*p.unparsed, rest...)
	case len(rest) > 0 && len(rest) < len(data):
		*p.unparsed = append(data[:0], rest...)
	case len(rest) == 0 && p.unparsed != nil:
		releaseFrameBuffer(p.unparsed)
		p.unparsed = nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.hasLargerWindows {
		p.hasLargerWindows = false
		for _, s := range c.streams {
			s.changed.Broadcast()
		}
	}
	c.pings.hasReceivedData = true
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
	for len(data) >= frameHeaderBytes {
		end := frameHeaderBytes + int(binary.BigEndian.Uint32(data)>>8)
		switch {
		case end > frameHeaderBytes+maxFrameBytes:
			return nil, false, errFrameSize
		case end > len(data):
			return data, false, nil
		case c.pauseIfOutputIsFull():
			return data, true, nil
		}
		err := c.handleFrame(frame{
			kind: http2.FrameType(data[3]), flags: http2.Flags(data[4]), streamID: binary.BigEndian.Uint32(data[5:]) & math.MaxInt32,
			payload: data[frameHeaderBytes:end], paddedBytes: end - frameHeaderBytes,
		})
		if err != nil {
			return nil, false, err
		}
		data = data[end:]
	}
	return data, false, nil
}

// pauseIfOutputIsFull keeps a client that sends without reading from being read.
func (c *Connection) pauseIfOutputIsFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFull := c.output.getLength() > maxOutputBytes
	c.output.hasPausedInput = c.output.hasPausedInput || isFull
	return isFull
}

// validate checks the stream and the length of f, and removes padding and priority from its payload.
func (f *frame) validate() error {
	length, hasStream := len(f.payload), f.streamID != 0
	isStreamValid, isLengthValid := true, true
	switch f.kind {
	case http2.FrameData, http2.FrameHeaders:
		isStreamValid = hasStream && f.trimPayload()
	case http2.FramePriority:
		isStreamValid, isLengthValid = hasStream, length == priorityBytes
	case http2.FrameRSTStream:
		isStreamValid, isLengthValid = hasStream, length == integerBytes
	case http2.FrameSettings:
		isStreamValid, isLengthValid = !hasStream, length%settingBytes == 0 && (length == 0 || !f.flags.Has(http2.FlagSettingsAck))
	case http2.FramePing:
		isStreamValid, isLengthValid = !hasStream, length == pingBytes
	case http2.FrameGoAway:
		isStreamValid, isLengthValid = !hasStream, length >= minGoAwayBytes
	case http2.FrameWindowUpdate:
		isLengthValid = length == integerBytes
	}
	switch {
	case !isLengthValid:
		return errFrameSize
	case !isStreamValid || f.kind == http2.FramePushPromise:
		return errProtocol
	}
	return nil
}

// trimPayload returns false if the payload is shorter than what it must remove.
func (f *frame) trimPayload() bool {
	start, end := 0, len(f.payload)
	if f.flags.Has(http2.FlagDataPadded) {
		if start = 1; end > 0 {
			end -= int(f.payload[0])
		}
	}
	if f.kind == http2.FrameHeaders && f.flags.Has(http2.FlagHeadersPriority) {
		start += priorityBytes
	}
	if start <= end {
		f.payload = f.payload[start:end]
	}
	return start <= end
}

// handleFrame returns the errors that end the connection.
func (c *Connection) handleFrame(f frame) error {
	if err := f.validate(); err != nil {
		return err
	}
	if f.kind == http2.FrameHeaders || f.kind == http2.FrameContinuation || c.parser.headers != nil {
		return c.handleHeaderFragment(f)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch f.kind {
	case http2.FrameData:
		c.handleData(f)
	case http2.FrameWindowUpdate:
		return c.handleWindowUpdate(f)
	case http2.FramePing:
		return c.handlePing(f)
	case http2.FrameSettings:
		return c.handleSettings(f)
	case http2.FrameRSTStream:
		if s := c.streams[f.streamID]; s != nil {
			c.removeStream(s)
		}
	}
	return nil
}

func (c *Connection) handleHeaderFragment(f frame) error {
	first, isLast := c.parser.headers, f.flags.Has(http2.FlagHeadersEndHeaders)
	switch {
	case first == nil && f.kind == http2.FrameHeaders && isLast:
		return c.handleHeaders(f)
	case first == nil && f.kind == http2.FrameHeaders:
		c.parser.headers = &frame{kind: f.kind, flags: f.flags, streamID: f.streamID, payload: slices.Clone(f.payload)}
		return nil
	case first == nil || f.kind != http2.FrameContinuation || f.streamID != first.streamID || len(first.payload)+len(f.payload) > maxHeaderBlockBytes:
		return errProtocol
	}
	if first.payload = append(first.payload, f.payload...); !isLast {
		return nil
	}
	c.parser.headers = nil
	return c.handleHeaders(*first)
}

func (c *Connection) handleData(f frame) {
	if c.unacknowledgedBytes += f.paddedBytes; c.unacknowledgedBytes >= connectionWindowBytes/4 {
		c.output.addWindowUpdate(0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
	if s := c.streams[f.streamID]; s != nil {
		if s.receivedBytes += int64(len(f.payload)); s.receivedBytes >= maxReplayedBytes && !s.call.method.hasClientStream {
			c.lastLargeStreamID = max(c.lastLargeStreamID, s.id)
		}
		s.receiveData(f)
	}
}

func (c *Connection) handleWindowUpdate(f frame) error {
	increment := int(binary.BigEndian.Uint32(f.payload) & math.MaxInt32)
	switch s := c.streams[f.streamID]; {
	case f.streamID == 0 && increment == 0:
		return errProtocol
	case f.streamID == 0:
		if c.sendWindow += increment; c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.wakeFirstSender()
	case increment == 0:
		c.resetStream(f.streamID, http2.ErrCodeProtocol)
	case s != nil:
		if s.sendWindowOffset += increment; s.getSendWindow() > math.MaxInt32 {
			c.resetStream(s.id, http2.ErrCodeFlowControl)
		}
		s.changed.Broadcast()
	}
	return nil
}

func (c *Connection) handleSettings(f frame) error {
	if f.flags.Has(http2.FlagSettingsAck) {
		return nil
	}
	for data := range slices.Chunk(f.payload, settingBytes) {
		setting := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(data)), Val: binary.BigEndian.Uint32(data[2:])}
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.parser.hasLargerWindows = c.parser.hasLargerWindows || int(setting.Val) > c.initialSendWindow
			c.initialSendWindow = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.output.needsTableSize = c.output.needsTableSize || setting.Val < headerTableBytes
		}
	}
	c.output.addFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	return nil
}
