package grpcwire

import (
	"encoding/binary"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// WriteBytes is the length of an Output from which no DATA frame is added.
	WriteBytes = 64 << 10
	// MaxOutputBytes is the length of an Output at which its connection handles no
	// more input, which bounds the frames that are exempt from flow control.
	MaxOutputBytes = 4 * WriteBytes
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func getBuffer() *[]byte { return buffers.Get().(*[]byte) }

// ReleaseBuffer recycles a result of Output.TakeBuffer.
func ReleaseBuffer(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	if cap(*buffer) <= MaxOutputBytes {
		buffers.Put(buffer)
	}
}

// Input holds the received bytes that are not parsed yet. Without any, it holds no buffer.
type Input struct{ buffer *[]byte }

// IsEmpty reports whether no byte is held.
func (in *Input) IsEmpty() bool { return in.buffer == nil }

// JoinData returns the held bytes followed by data. KeepSuffix must follow.
func (in *Input) JoinData(data []byte) []byte {
	if in.buffer == nil {
		return data
	}
	*in.buffer = append(*in.buffer, data...)
	return *in.buffer
}

// KeepSuffix holds rest, which is a suffix of the result of JoinData.
func (in *Input) KeepSuffix(rest []byte) {
	switch {
	case in.buffer == nil && len(rest) > 0:
		in.buffer = getBuffer()
		*in.buffer = append(*in.buffer, rest...)
	case in.buffer == nil:
	case len(rest) == 0:
		ReleaseBuffer(in.buffer)
		in.buffer = nil
	case len(rest) < len(*in.buffer):
		*in.buffer = append((*in.buffer)[:0], rest...)
	}
}

// Output collects frames for the next write. Without any, it holds no buffer.
type Output struct {
	buffer *[]byte
	// needsTableSize is set if the receiver has reduced the header table, which the next block must confirm.
	needsTableSize bool
}

// TakeBuffer removes and returns the frames, of which there must be some.
func (o *Output) TakeBuffer() (buffer *[]byte) {
	buffer, o.buffer = o.buffer, nil
	return buffer
}

// GetLength returns the bytes of all frames.
func (o *Output) GetLength() int {
	if o.buffer == nil {
		return 0
	}
	return len(*o.buffer)
}

// StartFrame adds a frame header. The caller adds payloadBytes with AddPayload.
func (o *Output) StartFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) {
	if o.buffer == nil {
		o.buffer = getBuffer()
	}
	header := append(binary.BigEndian.AppendUint32(*o.buffer, uint32(payloadBytes)<<8|uint32(kind)), byte(flags))
	*o.buffer = binary.BigEndian.AppendUint32(header, streamID)
}

// AddPayload continues the frame of StartFrame.
func (o *Output) AddPayload(data []byte) { *o.buffer = append(*o.buffer, data...) }

// AddFrame adds a whole frame.
func (o *Output) AddFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	o.StartFrame(kind, flags, streamID, len(payload))
	o.AddPayload(payload)
}

// AddSettings adds a SETTINGS frame.
func (o *Output) AddSettings(settings []http2.Setting) {
	var payload []byte
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	o.AddFrame(http2.FrameSettings, 0, 0, payload)
}

// AddWindowUpdate adds a WINDOW_UPDATE frame.
func (o *Output) AddWindowUpdate(streamID uint32, byteCount int) {
	o.AddFrame(http2.FrameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(byteCount)))
}

// AddReset adds a RST_STREAM frame.
func (o *Output) AddReset(streamID uint32, code http2.ErrCode) {
	o.AddFrame(http2.FrameRSTStream, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(code)))
}

// AddGoAway adds a GOAWAY frame.
func (o *Output) AddGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStreamID), uint32(code))
	o.AddFrame(http2.FrameGoAway, 0, 0, append(payload, reason...))
}

// ApplySetting takes each setting of the receiver.
func (o *Output) ApplySetting(setting http2.Setting) {
	o.needsTableSize = o.needsTableSize || setting.ID == http2.SettingHeaderTableSize && setting.Val < HeaderTableBytes
}

// AddHeaders adds a header block with fields.
func (o *Output) AddHeaders(streamID uint32, flags http2.Flags, fields []hpack.HeaderField) {
	kind, block := http2.FrameHeaders, make([]byte, 0, 256)
	if o.needsTableSize {
		block, o.needsTableSize = append(block, patternTableSize), false
	}
	for _, field := range fields {
		block = appendField(block, field)
	}
	for ; len(block) > MaxFrameBytes; kind, flags, block = http2.FrameContinuation, 0, block[MaxFrameBytes:] {
		o.AddFrame(kind, flags, streamID, block[:MaxFrameBytes])
	}
	o.AddFrame(kind, flags|http2.FlagHeadersEndHeaders, streamID, block)
}
