package grpcclient

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// maxControlBytes bounds the output. Only frames that are exempt from flow control exceed grpcwire.WriteBytes.
const maxControlBytes = 16 * grpcwire.MaxOutputBytes

var (
	errOutputFull  = errors.New("the server sends frames, but does not read their answers")
	scratchBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// receive returns the errors that end the connection.
func (c *Connection) receive(data []byte) error {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for data = c.input.JoinData(data); c.output.GetLength() <= maxControlBytes; {
		f, length, err := grpcwire.CutFrame(data)
		if length == 0 || err != nil {
			c.input.KeepSuffix(data)
			return err
		}
		isComplete, err := c.joiner.JoinFrame(&f)
		data = data[length:]
		if isComplete {
			err = c.handleFrame(f)
		}
		if err != nil {
			return err
		}
	}
	return errOutputFull
}

func (c *Connection) handleFrame(f grpcwire.Frame) error {
	switch s := c.streams[f.StreamID]; {
	case f.Kind == http2.FrameHeaders:
		return c.handleHeaders(f, s)
	case f.Kind == http2.FrameData:
		c.unacknowledgedBytes += f.PaddedBytes
		if c.unacknowledgedBytes >= connectionWindowBytes/4 {
			c.output.AddWindowUpdate(0, c.unacknowledgedBytes)
			c.unacknowledgedBytes = 0
		}
		if s != nil {
			s.receiveData(f)
		}
	case f.Kind == http2.FrameSettings && !f.Flags.Has(http2.FlagSettingsAck):
		c.output.AddFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
		return f.DecodeSettings(c.applySetting)
	case f.Kind == http2.FramePing && !f.Flags.Has(http2.FlagPingAck):
		c.output.AddFrame(http2.FramePing, http2.FlagPingAck, 0, f.Payload)
	case f.Kind == http2.FrameGoAway:
		c.rejectStreams(errGoAway)
		for id, s := range c.streams {
			if int(id) > f.GetInteger() {
				s.finishUnprocessed()
			}
		}
	case f.Kind == http2.FrameWindowUpdate && f.StreamID == 0:
		c.sendWindow = min(c.sendWindow+f.GetInteger(), math.MaxInt32)
	case s == nil:
	case f.Kind == http2.FrameWindowUpdate:
		s.sendWindowOffset = min(s.sendWindowOffset+f.GetInteger(), math.MaxInt32)
		s.enqueue()
	case f.Kind == http2.FrameRSTStream && http2.ErrCode(f.GetInteger()) == http2.ErrCodeRefusedStream:
		s.finishUnprocessed()
	case f.Kind == http2.FrameRSTStream:
		s.finish(fmt.Errorf("%w: the server reset it with %v", ErrLost, http2.ErrCode(f.GetInteger())))
	}
	return nil
}

func (c *Connection) applySetting(setting http2.Setting) {
	c.output.ApplySetting(setting)
	switch setting.ID {
	case grpcwire.SettingOrdersCancellations:
		c.ordersCancellations.Store(setting.Val == 1)
	case http2.SettingMaxConcurrentStreams:
		c.maxStreams = int(min(setting.Val, math.MaxInt32))
	case http2.SettingInitialWindowSize:
		c.initialSendWindow = int(setting.Val)
		for _, s := range c.streams {
			s.enqueue()
		}
	}
}

// handleHeaders decodes the block even if s is nil, because it may change the table.
func (c *Connection) handleHeaders(f grpcwire.Frame, s *Stream) error {
	scratch := scratchBuffers.Get().(*bytes.Buffer)
	defer scratchBuffers.Put(scratch)
	var code uint64
	var message, httpStatus string
	hasCode := false
	err := c.table.DecodeBlock(f.Payload, scratch, func(field grpcwire.HeaderField) {
		switch string(field.Name) {
		case "grpc-status":
			parsed, err := strconv.ParseUint(string(field.Value), 10, 8)
			code, hasCode = parsed, err == nil
		case "grpc-message":
			message = string(field.Value)
		case ":status":
			if string(field.Value) != "200" {
				httpStatus = string(field.Value)
			}
		}
	})
	switch {
	case err != nil || s == nil:
	case hasCode && f.EndsStream():
		s.finishWithTrailers(newStatusError(codes.Code(code), message))
	case httpStatus != "":
		s.reset(fmt.Errorf("%w: the HTTP status is %q", ErrLost, httpStatus))
	case f.EndsStream():
		s.finishWithTrailers(fmt.Errorf("%w: the trailers have no valid grpc-status", ErrLost))
	default:
		s.hasResponse = true
	}
	return err
}

// newStatusError returns io.EOF for codes.OK.
func newStatusError(code codes.Code, encodedMessage string) error {
	if code == codes.OK {
		return io.EOF
	}
	if message, err := url.PathUnescape(encodedMessage); err == nil {
		return status.Error(code, message)
	}
	return status.Error(code, encodedMessage)
}
