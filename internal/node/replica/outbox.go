package replica

import (
	"encoding/binary"
	"slices"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// outbox joins the frames of one Step into one sequenced message for each peer. It sends datagrams at once.
type outbox struct {
	*stepState
	core  *raft.Core
	links *links

	messages []outgoingMessage
	// parts is scratch space for one frame.
	parts [][]byte
	// buffers holds the results of newFrame.
	buffers []*pool.Buffer
	// hasLargeCopy is set from a leader's large copy to the start of the next Step, which measures its duration as a pause.
	hasLargeCopy bool
}

type outgoingMessage struct {
	to        uint64
	frames    [][]byte
	byteCount int
}

// add queues the frame that is the concatenation of parts.
func (o *outbox) add(to uint64, parts ...[]byte) {
	if hop := o.links.getNextHop(to); hop == to {
		o.addDirect(to, parts...)
	} else {
		o.addDirect(hop, o.newRelayRequest(to, false, parts...))
	}
}

// addWithData queues a frame whose payload ends with data, which must stay valid until flush. start is an unsealed result of newFrame.
func (o *outbox) addWithData(to uint64, start, data []byte) {
	setFrameLength(start, len(start)+len(data))
	o.add(to, start, data)
}

func (o *outbox) addDirect(to uint64, parts ...[]byte) {
	index := slices.IndexFunc(o.messages, func(message outgoingMessage) bool { return message.to == to })
	if index < 0 {
		index, o.messages = len(o.messages), append(o.messages, outgoingMessage{to: to})
	}
	message := &o.messages[index]
	message.frames, message.byteCount = append(message.frames, parts...), message.byteCount+wire.CountBytes(parts)
	if message.byteCount >= maxCoalescedBytes {
		o.send(message)
	}
}

func (o *outbox) flush() {
	for i := range o.messages {
		if len(o.messages[i].frames) > 0 {
			o.send(&o.messages[i])
		}
	}
	o.buffers = pool.ReleaseAll(o.buffers)
}

func (o *outbox) send(m *outgoingMessage) {
	if !o.config.Network.Send(m.to, m.frames...) {
		// Proposals and queries are sent again after the reset that follows a
		// new session, or after resendInterval.
		o.core.ReportLinkReset(m.to)
	}
	o.sendHeartbeatsAfterCopy(m.byteCount)
	clear(m.frames)
	m.frames, m.byteCount = m.frames[:0], 0
}

// newFrame returns a frame header with capacity for payloadBytes. The caller
// appends the payload and calls sealFrame. The frame is valid until flush.
func (o *outbox) newFrame(kind frameKind, payloadBytes int) []byte {
	buffer := pool.Get(frameHeaderBytes + payloadBytes)
	o.buffers = append(o.buffers, buffer)
	return append(buffer.Data, frameVersion, byte(kind), 0, 0, 0, 0)
}

func (o *outbox) sendDatagram(to uint64, frame []byte) {
	hop := o.links.getNextHop(to)
	if hop != to {
		frame = o.newRelayRequest(to, true, frame)
	}
	o.config.Network.SendDatagram(hop, frame)
}

func (o *outbox) sendRaftMessage(message *raft.Message) {
	if message.IsDatagram() {
		o.sendDatagram(message.To, sealFrame(raft.AppendMessage(o.newFrame(frameRaft, message.GetSizeBound()), message)))
		return
	}
	parts := raft.AppendMessageParts(o.parts, o.newFrame(frameRaft, message.GetHeaderSizeBound()), message)
	setFrameLength(parts[0], wire.CountBytes(parts))
	o.add(message.To, parts...)
	clear(parts)
	o.parts = parts[:0]
}

func (o *outbox) sendProbe(to uint64, probe []byte) {
	o.config.Network.SendDatagram(to, sealFrame(append(o.newFrame(frameProbe, len(probe)), probe...)))
}

// newRelayRequest wraps the frame that is the concatenation of parts.
func (o *outbox) newRelayRequest(destination uint64, isDatagram bool, parts ...[]byte) []byte {
	request := binary.LittleEndian.AppendUint64(o.newFrame(frameRelayRequest, 9+wire.CountBytes(parts)), destination)
	request = wire.AppendBool(request, isDatagram)
	for _, part := range parts {
		request = append(request, part...)
	}
	return sealFrame(request)
}

func (o *outbox) newQueryFrame(request queryRequest) []byte {
	return sealFrame(appendQueryRequest(o.newFrame(frameQuery, 16+8*len(request.leaseIDs)), request))
}

func (o *outbox) newCopyRequestFrame(request copyRequest) []byte {
	return sealFrame(appendCopyRequest(o.newFrame(frameCopyRequest, maxCopyRequestBytes), request))
}

func (o *outbox) newResponseFrame(response queryResponse) []byte {
	return sealFrame(appendQueryResponse(o.newFrame(frameResponse, 24+4*len(response.responses)), response))
}
