package grpcserver

import (
	"encoding/binary"
	"runtime"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// writeBytes is the length of the output from which no DATA frame is added.
	writeBytes = 64 << 10
	// maxOutputBytes is the length at which the connection's input pauses, which
	// bounds the frames that are exempt from flow control.
	maxOutputBytes = 4 * writeBytes
	// minCallsToYield is the number of other calls on a connection from which a
	// shared write is likely enough to pay for a pass through the scheduler.
	minCallsToYield = 4
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// getFrameBuffer returns an empty buffer.
func getFrameBuffer() *[]byte { return frameBuffers.Get().(*[]byte) }

func releaseFrameBuffer(buffer *[]byte) {
	if *buffer = (*buffer)[:0]; cap(*buffer) <= maxOutputBytes {
		frameBuffers.Put(buffer)
	}
}

// output collects frames for the next write. An idle connection holds no buffer.
type output struct {
	buffer *[]byte
	// isFlushing is set while one goroutine has the right to write to the socket.
	isFlushing bool
	// isWriting is set during a write.
	isWriting bool
	// hasPausedInput is set while the input waits for the write of buffer.
	hasPausedInput bool
	// needsTableSize is set if the client has reduced the header table, which the next block must confirm.
	needsTableSize bool
}

func (o *output) getLength() int {
	if o.buffer == nil {
		return 0
	}
	return len(*o.buffer)
}

// startFrame adds a frame header. The caller adds payloadBytes with addPayload.
func (o *output) startFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) {
	if o.buffer == nil {
		o.buffer = getFrameBuffer()
	}
	header := append(binary.BigEndian.AppendUint32(*o.buffer, uint32(payloadBytes)<<8|uint32(kind)), byte(flags))
	*o.buffer = binary.BigEndian.AppendUint32(header, streamID)
}

func (o *output) addPayload(data []byte) { *o.buffer = append(*o.buffer, data...) }

func (o *output) addFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	o.startFrame(kind, flags, streamID, len(payload))
	o.addPayload(payload)
}

func (o *output) addSettings(settings []http2.Setting) {
	var payload []byte
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	o.addFrame(http2.FrameSettings, 0, 0, payload)
}

func (o *output) addWindowUpdate(streamID uint32, byteCount int) {
	o.addFrame(http2.FrameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(byteCount)))
}

func (o *output) addReset(streamID uint32, code http2.ErrCode) {
	o.addFrame(http2.FrameRSTStream, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(code)))
}

func (o *output) addGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStreamID), uint32(code))
	o.addFrame(http2.FrameGoAway, 0, 0, append(payload, reason...))
}

// addHeaders adds fields, which must fit one frame.
func (o *output) addHeaders(streamID uint32, flags http2.Flags, fields []hpack.HeaderField) {
	block := make([]byte, 0, 128)
	if o.needsTableSize {
		block, o.needsTableSize = append(block, patternTableSize), false
	}
	for _, field := range fields {
		block = appendField(block, field)
	}
	o.addFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, streamID, block)
}

// startFlush writes the output on another goroutine. Receive uses it, because
// a client may read nothing until its own write has completed.
func (c *Connection) startFlush() {
	if c.output.isFlushing || c.output.buffer == nil {
		return
	}
	c.output.isFlushing = true
	c.server.workers.start((*flushJob)(c))
}

type flushJob Connection

func (j *flushJob) run() {
	c := (*Connection)(j)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.output.buffer != nil {
		c.writeOutput()
	}
	c.output.isFlushing = false
}

// flush writes the output on the calling goroutine, unless another one is about
// to. It releases the mutex meanwhile, and makes one write at most.
func (c *Connection) flush() {
	if c.output.isFlushing || c.output.buffer == nil {
		return
	}
	c.output.isFlushing = true
	// Calls that committed together are runnable now, and can share this write.
	if c.unaryCallCount >= minCallsToYield && c.output.getLength() < maxFrameBytes {
		c.mutex.Unlock()
		runtime.Gosched()
		c.mutex.Lock()
	}
	c.writeOutput()
	c.output.isFlushing = false
	c.startFlush()
}

func (c *Connection) writeOutput() {
	buffer := c.output.buffer
	c.output.buffer, c.output.isWriting = nil, true
	c.wakeFirstSender()
	if c.output.hasPausedInput {
		c.output.hasPausedInput = false
		go c.resumeReading()
	}
	c.mutex.Unlock()
	if _, err := c.transport.Write(*buffer); err != nil {
		c.Close()
	}
	releaseFrameBuffer(buffer)
	c.mutex.Lock()
	c.output.isWriting = false
	c.closeIfDrained()
}

func (c *Connection) canSendData() bool {
	return c.sendWindow > 0 && c.output.getLength() < writeBytes
}

func (c *Connection) wakeFirstSender() {
	if len(c.senders) > 0 && c.canSendData() {
		c.senders[0].changed.Broadcast()
	}
}
