package replica

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/wire"
)

// A peer message, datagram or sequenced, is one or more frames:
//
//	version byte | kind byte | payload length uint32 | payload
const (
	frameVersion     = 1
	frameHeaderBytes = 6
	// maxCoalescedBytes is the size from which a sequenced message takes no more frames.
	maxCoalescedBytes = 1 << 20
)

type frameKind byte

const (
	frameRaft          frameKind = iota + 1 // raft.AppendMessage
	frameProbe                              // a health probe
	frameProposal                           // state.AppendBatch
	frameQuery                              // appendQueryRequest
	frameResponse                           // appendQueryResponse
	frameConfiguration                      // raft.AppendConfiguration
	frameRelayRequest                       // destination uint64 | is datagram byte | one frame
	frameRelayed                            // source uint64 | one frame
	// frameDeadlineProposal requires cluster version 3. It is valid wherever frameProposal is.
	frameDeadlineProposal // leader's incarnation uint64 | deadline in nanoseconds uint64 | state.AppendBatch
	// frameCommandDeadlines requires cluster version 4. It is valid wherever frameProposal is.
	frameCommandDeadlines // leader's incarnation uint64 | count uvarint | count * deadline in nanoseconds uint64 | state.AppendBatch
	// frameRenewals requires cluster version 4.
	frameRenewals // see lease_carriers.go
	// frameRelayedResponse requires cluster version 4. It is valid wherever frameResponse is.
	frameRelayedResponse // source's term uvarint | appendQueryResponse
	// The frames of forwarding.go require cluster version 4.
	frameForwardOrder // forwardOrder
	frameEntryCopy    // entryKey | state.AppendBatch, or nothing if the leader has trimmed the entry
	frameCopyRequest  // copyRequest
)

func (k frameKind) isProposal() bool {
	return k == frameProposal || k == frameDeadlineProposal || k == frameCommandDeadlines
}

func sealFrame(frame []byte) []byte {
	setFrameLength(frame, len(frame))
	return frame
}

func setFrameLength(header []byte, frameBytes int) {
	binary.LittleEndian.PutUint32(header[2:], uint32(frameBytes-frameHeaderBytes))
}

// isUrgentMessage reports whether message has more than new requests.
func isUrgentMessage(message []byte) bool {
	for reader := wire.NewReader(message); reader.Remaining() > 0; {
		_, kind := reader.Byte(), frameKind(reader.Byte())
		switch kind {
		case frameRaft, frameProbe, frameResponse, frameRelayedResponse, frameRelayRequest, frameRelayed, frameForwardOrder, frameEntryCopy, frameCopyRequest:
			return true
		default:
			reader.Raw(int(reader.Uint32()))
		}
	}
	return false
}
