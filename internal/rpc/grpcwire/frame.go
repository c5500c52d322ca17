// Package grpcwire has the encodings of gRPC over HTTP/2 that grpcserver and grpcclient share.
package grpcwire

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/net/http2"
)

// The sizes and initial values of RFC 9113.
const (
	InitialWindowBytes = 65535
	MaxFrameBytes      = 16384
	HeaderTableBytes   = 4096
	PingBytes          = 8

	frameHeaderBytes = 9
	priorityBytes    = 5
	settingBytes     = 6
	minGoAwayBytes   = 8
	// integerBytes is the payload of RST_STREAM and of WINDOW_UPDATE.
	integerBytes = 4
)

const (
	// MaxHeaderListBytes bounds the decoded fields of a header block.
	MaxHeaderListBytes = 64 << 10
	// MaxHeaderBlockBytes lets a call with too many headers get a status.
	MaxHeaderBlockBytes = 2 * MaxHeaderListBytes
	// MessagePrefixBytes holds the compression flag and the length of a gRPC message.
	MessagePrefixBytes = 5
	// ContentType is that of gRPC.
	ContentType = "application/grpc"

	// ErrProtocol ends a connection.
	ErrProtocol  = http2.ConnectionError(http2.ErrCodeProtocol)
	errFrameSize = http2.ConnectionError(http2.ErrCodeFrameSize)
)

// Frame is a received frame. Its payload points into the input.
type Frame struct {
	Kind     http2.FrameType
	Flags    http2.Flags
	StreamID uint32
	Payload  []byte
	// PaddedBytes is the length of the payload as it was sent.
	PaddedBytes int
}

// CutFrame returns the first frame of data, without padding and priority, and its length on the wire. That is 0 if it is incomplete.
func CutFrame(data []byte) (f Frame, length int, err error) {
	if len(data) < frameHeaderBytes {
		return f, 0, nil
	}
	switch length = frameHeaderBytes + int(binary.BigEndian.Uint32(data)>>8); {
	case length > frameHeaderBytes+MaxFrameBytes:
		return f, 0, errFrameSize
	case length > len(data):
		return f, 0, nil
	}
	f = Frame{
		Kind: http2.FrameType(data[3]), Flags: http2.Flags(data[4]), StreamID: binary.BigEndian.Uint32(data[5:]) & math.MaxInt32,
		Payload: data[frameHeaderBytes:length], PaddedBytes: length - frameHeaderBytes,
	}
	err = f.validate()
	return f, length, err
}

// SettingOrdersCancellations, from HTTP/2's experimental range, announces grpcserver.Config.OrdersCancellations.
// No balancer of calls forwards a setting, so it also shows that one process gets all calls of the connection.
const SettingOrdersCancellations http2.SettingID = 0xf5c0

// EndsStream applies to DATA and HEADERS.
func (f Frame) EndsStream() bool { return f.Flags.Has(http2.FlagDataEndStream) }

// GetInteger returns the increment of WINDOW_UPDATE, the code of RST_STREAM or the last stream of GOAWAY.
func (f Frame) GetInteger() int { return int(binary.BigEndian.Uint32(f.Payload) & math.MaxInt32) }

// DecodeSettings passes each setting of a SETTINGS frame to apply, up to an invalid one.
func (f Frame) DecodeSettings(apply func(http2.Setting)) error {
	for data := range slices.Chunk(f.Payload, settingBytes) {
		setting := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(data)), Val: binary.BigEndian.Uint32(data[2:])}
		if err := setting.Valid(); err != nil {
			return err
		}
		apply(setting)
	}
	return nil
}

// validate checks the stream and the length of f, and removes padding and priority from its payload.
func (f *Frame) validate() error {
	length, hasStream := len(f.Payload), f.StreamID != 0
	isStreamValid, isLengthValid := true, true
	switch f.Kind {
	case http2.FrameData, http2.FrameHeaders:
		isStreamValid = hasStream && f.trimPayload()
	case http2.FramePriority:
		isStreamValid, isLengthValid = hasStream, length == priorityBytes
	case http2.FrameRSTStream:
		isStreamValid, isLengthValid = hasStream, length == integerBytes
	case http2.FrameSettings:
		isStreamValid, isLengthValid = !hasStream, length%settingBytes == 0 && (length == 0 || !f.Flags.Has(http2.FlagSettingsAck))
	case http2.FramePing:
		isStreamValid, isLengthValid = !hasStream, length == PingBytes
	case http2.FrameGoAway:
		isStreamValid, isLengthValid = !hasStream, length >= minGoAwayBytes
	case http2.FrameWindowUpdate:
		isLengthValid = length == integerBytes
	}
	switch {
	case !isLengthValid:
		return errFrameSize
	case !isStreamValid || f.Kind == http2.FramePushPromise:
		return ErrProtocol
	}
	return nil
}

// trimPayload returns false if the payload is shorter than what it must remove.
func (f *Frame) trimPayload() bool {
	start, end := 0, len(f.Payload)
	if f.Flags.Has(http2.FlagDataPadded) {
		start = 1
		if end > 0 {
			end -= int(f.Payload[0])
		}
	}
	if f.Kind == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersPriority) {
		start += priorityBytes
	}
	if start <= end {
		f.Payload = f.Payload[start:end]
	}
	return start <= end
}

// HeaderJoiner joins a HEADERS frame and its CONTINUATION frames. The zero value expects none.
type HeaderJoiner struct {
	// first is nil, or a HEADERS frame with a copy of its fragments so far.
	first *Frame
}

// JoinFrame takes every frame of a connection. It returns false for a part of a header
// block, and replaces the last part with a HEADERS frame that has the whole block.
func (j *HeaderJoiner) JoinFrame(f *Frame) (isComplete bool, err error) {
	first, isLast := j.first, f.Flags.Has(http2.FlagHeadersEndHeaders)
	switch {
	case first == nil && f.Kind == http2.FrameHeaders && !isLast:
		j.first = &Frame{Kind: f.Kind, Flags: f.Flags, StreamID: f.StreamID, Payload: slices.Clone(f.Payload)}
		return false, nil
	case first == nil && f.Kind != http2.FrameContinuation:
		return true, nil
	case first == nil || f.Kind != http2.FrameContinuation || f.StreamID != first.StreamID || len(first.Payload)+len(f.Payload) > MaxHeaderBlockBytes:
		return false, ErrProtocol
	}
	first.Payload = append(first.Payload, f.Payload...)
	if isLast {
		*f, j.first = *first, nil
	}
	return isLast, nil
}
