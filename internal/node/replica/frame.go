package replica

import (
	"encoding/binary"
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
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
	frameAnswer                             // appendQueryResponse
	frameConfiguration                      // raft.AppendConfiguration
	frameRelayRequest                       // destination uint64 | is datagram byte | one frame
	frameRelayed                            // source uint64 | one frame
	// frameDeadlineProposal requires cluster version 3. It is valid wherever frameProposal is.
	frameDeadlineProposal // leader's incarnation uint64 | deadline in nanoseconds uint64 | state.AppendBatch
	// frameCommandDeadlines requires cluster version 4. It is valid wherever frameProposal is.
	frameCommandDeadlines // leader's incarnation uint64 | count uvarint | count * deadline in nanoseconds uint64 | state.AppendBatch
	// frameRenewals requires cluster version 4.
	frameRenewals // see lease_carriers.go
	// frameRelayedAnswer requires cluster version 4. It is valid wherever frameAnswer is.
	frameRelayedAnswer // source's term uvarint | appendQueryResponse
	// The frames of forwarding.go require cluster version 4.
	frameForwardOrder // forwardOrder
	frameEntryCopy    // entryKey | state.AppendBatch
	frameCopyRequest  // entryKey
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
		case frameRaft, frameProbe, frameAnswer, frameRelayedAnswer, frameRelayRequest, frameRelayed, frameForwardOrder, frameEntryCopy, frameCopyRequest:
			return true
		default:
			reader.Raw(int(reader.Uint32()))
		}
	}
	return false
}

// receive handles each frame of message. It stops at the first one that is
// malformed, or is a relay frame with a kind above maxKind. It does not retain message.
func (r *Replica) receive(from uint64, message []byte, maxKind frameKind) error {
	for reader := wire.NewReader(message); reader.Remaining() > 0; {
		version, kind := reader.Byte(), frameKind(reader.Byte())
		if version != frameVersion {
			return fmt.Errorf("frame version %d, expected %d", version, frameVersion)
		}
		if kind > maxKind && kind <= frameRelayed {
			return fmt.Errorf("frame kind %d, expected at most %d", kind, maxKind)
		}
		payload := reader.Raw(int(reader.Uint32()))
		if err := reader.Err(); err != nil {
			return err
		}
		if err := r.receiveFrame(from, kind, payload); err != nil {
			return fmt.Errorf("frame of kind %d: %w", kind, err)
		}
	}
	return nil
}

func (r *Replica) receiveFrame(from uint64, kind frameKind, payload []byte) error {
	switch kind {
	case frameRaft:
		return r.receiveRaftMessage(from, payload)
	case frameProbe:
		return r.receiveProbe(from, payload)
	case frameProposal, frameDeadlineProposal, frameCommandDeadlines:
		data, deadlines, err := r.decodeProposal(kind, payload)
		if err != nil || r.isBatchDamaged(from, data) {
			return err
		}
		if r.relay.relaysFor(from) {
			r.relay.relayProposal(kind, payload)
		}
		return r.leader.receiveProposal(data, deadlines)
	case frameQuery:
		return r.receiveQuery(from, payload)
	case frameRelayedAnswer:
		return r.receiveRelayedAnswer(payload)
	case frameAnswer:
		return r.receiveAnswer(from, payload)
	case frameConfiguration:
		return r.receiveConfiguration(from, payload)
	case frameRenewals:
		return r.leases.receiveRenewalNotices(payload)
	case frameForwardOrder:
		return r.forwarder.receiveOrder(from, payload)
	case frameEntryCopy:
		return r.resolver.receiveCopy(from, payload)
	case frameCopyRequest:
		return r.planner.receiveCopyRequest(from, payload)
	case frameRelayRequest:
		return r.receiveRelayRequest(from, payload)
	case frameRelayed:
		return r.receiveRelayed(from, payload)
	}
	return wire.ErrMalformed
}

func (r *Replica) receiveRaftMessage(from uint64, payload []byte) error {
	message, err := raft.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if message.From != from || message.To != r.id {
		return fmt.Errorf("message from %x to %x arrived on the link from %x to %x", message.From, message.To, from, r.id)
	}
	if message.Type == raft.MessageAppend {
		r.resolver.receiveAppend(message, payload)
	} else {
		r.deliverRaftMessage(message)
	}
	return nil
}

// deliverRaftMessage is the only way into the core for entries. A reference counts as a damaged entry here.
func (r *Replica) deliverRaftMessage(message raft.Message) {
	if len(message.Entries) > 0 && r.applier.IsFull() || r.hasDamagedEntry(message.From, message.Entries) {
		return // The leader sends the entries again.
	}
	r.core.Step(r.now, message)
	r.refreshStatus()
}

func countBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

func (r *Replica) receiveProbe(from uint64, payload []byte) error {
	if r.peers.FindMember(from) == nil && !r.core.IsRemovalCommitted(from) {
		r.monitor.AdmitUnlisted(r.now, from)
	}
	err := r.monitor.HandleProbe(r.now, from, payload)
	if err == nil {
		if incarnation, sentAt, hasProbe := r.monitor.GetProbeTime(from); hasProbe {
			r.clocks.recordSample(from, incarnation, sentAt)
		}
		peer, _ := r.monitor.GetPeer(r.now, from)
		r.core.ObserveProbe(r.now, raft.Probe{
			From: from, Incarnation: r.monitor.GetIncarnation(from), RoundTrip: r.monitor.GetRoundTrip(from), IsOneWay: r.monitor.IsSilentFor(from),
			Term: peer.Report.Term, AppliedIndex: peer.Report.AppliedIndex, IsServing: peer.Report.IsServing, IsSlow: routing.Mode(peer.Report.Mode) != routing.ModeServe,
		})
	}
	return err
}
