package replica

import (
	"encoding/binary"
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// dispatcher decodes the frames of peer messages, and passes each to the part that handles it. It has no state.
type dispatcher struct {
	*stepState
	core      *raft.Core
	monitor   *health.Monitor
	links     *links
	outbox    *outbox
	clocks    *peerClocks
	leases    *leaseDeadlines
	leader    *leaderRole
	proposals *proposals
	queries   *queries
	relay     *feedRelay
	planner   *forwardingPlanner
	resolver  *entryResolver
	forwarder *entryForwarder
	// receiveConfiguration handles a frameConfiguration.
	receiveConfiguration func(from uint64, payload []byte) error
}

// receive handles each frame of message. It stops at the first one that is
// malformed, or is a relay frame with a kind above maxKind. It does not retain message.
func (d *dispatcher) receive(from uint64, message []byte, maxKind frameKind) error {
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
		if err := d.receiveFrame(from, kind, payload); err != nil {
			return fmt.Errorf("frame of kind %d: %w", kind, err)
		}
	}
	return nil
}

func (d *dispatcher) receiveFrame(from uint64, kind frameKind, payload []byte) error {
	switch kind {
	case frameRaft:
		return d.receiveRaftMessage(from, payload)
	case frameProbe:
		return d.receiveProbe(from, payload)
	case frameProposal, frameDeadlineProposal, frameCommandDeadlines:
		data, deadlines, err := d.decodeProposal(kind, payload)
		if err != nil || d.isBatchCorrupted(from, data) {
			return err
		}
		if d.relay.relaysFor(from) {
			d.relay.relayProposal(kind, payload)
		}
		return d.leader.receiveProposal(data, deadlines)
	case frameQuery:
		return d.receiveQuery(from, payload)
	case frameRelayedResponse:
		return d.receiveRelayedResponse(payload)
	case frameResponse:
		return d.receiveResponse(from, payload)
	case frameConfiguration:
		return d.receiveConfiguration(from, payload)
	case frameRenewals:
		return d.leases.receiveRenewalNotices(payload)
	case frameForwardOrder:
		return d.forwarder.receiveOrder(from, payload)
	case frameEntryCopy:
		return d.resolver.receiveCopy(from, payload)
	case frameCopyRequest:
		return d.planner.receiveCopyRequest(from, payload)
	case frameRelayRequest:
		return d.receiveRelayRequest(from, payload)
	case frameRelayed:
		return d.receiveRelayed(from, payload)
	}
	return wire.ErrMalformed
}

func (d *dispatcher) receiveRaftMessage(from uint64, payload []byte) error {
	message, err := raft.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if message.From != from || message.To != d.id {
		return fmt.Errorf("message from %x to %x arrived on the link from %x to %x", message.From, message.To, from, d.id)
	}
	if message.Type == raft.MessageAppend {
		d.resolver.receiveAppend(message, payload)
	} else {
		d.resolver.deliver(message)
	}
	return nil
}

func (d *dispatcher) receiveProbe(from uint64, payload []byte) error {
	if d.peers.FindMember(from) == nil && !d.core.IsRemovalCommitted(from) {
		d.monitor.AdmitUnlisted(d.now, from)
	}
	err := d.monitor.HandleProbe(d.now, from, payload)
	if err == nil {
		if incarnation, sentAt, hasProbe := d.monitor.GetProbeTime(from); hasProbe {
			d.clocks.recordSample(from, incarnation, sentAt)
		}
		peer, _ := d.monitor.GetPeer(d.now, from)
		d.core.ObserveProbe(d.now, raft.Probe{
			From: from, Incarnation: d.monitor.GetIncarnation(from), IsOneWay: d.monitor.IsUnresponsiveFor(from),
			RoundTrip: d.monitor.GetRoundTrip(from), MinRoundTrip: d.monitor.GetRecentMinRoundTrip(from),
			PendingSyncAge: peer.Disk.PendingAge,
			Term:           peer.Report.Term, AppliedIndex: peer.Report.AppliedIndex, IsServing: peer.Report.IsServing, IsSlow: routing.Mode(peer.Report.Mode) != routing.ModeServe,
		})
	}
	return err
}

func (d *dispatcher) receiveQuery(from uint64, payload []byte) error {
	request, err := decodeQueryRequest(payload)
	switch {
	case err != nil:
	case d.isLeader():
		d.leader.enqueueQuery(from, request)
	case request.kind.isRelayed() && d.relay.relaysFor(from):
		d.relay.addQuery(from, request)
	}
	return err
}

func (d *dispatcher) receiveResponse(from uint64, payload []byte) error {
	response, err := decodeQueryResponse(payload)
	if err == nil && !d.clocks.recordClockResponse(from, response) {
		d.dispatchResponse(response)
	}
	return err
}

func (d *dispatcher) receiveRelayedResponse(payload []byte) error {
	reader := wire.NewReader(payload)
	sourceTerm := reader.Uvarint()
	response, err := decodeQueryResponse(reader.Raw(reader.Remaining()))
	if err == nil && d.core.IsCoveredByReadIndex(sourceTerm) {
		d.dispatchResponse(response)
	}
	return err
}

// dispatchResponse passes response to the part that has asked.
func (d *dispatcher) dispatchResponse(response queryResponse) {
	d.proposals.recordResumeResponse(response)
	d.queries.handleResponse(response)
	d.relay.handleResponse(response)
}

// receiveRelayRequest always uses the direct link, so that no frame can loop.
func (d *dispatcher) receiveRelayRequest(from uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	destination, isDatagram, frame := reader.Uint64(), reader.Bool(), reader.Raw(reader.Remaining())
	if reader.Err() != nil || !d.monitor.HasLink(destination) || d.hasCorruptedBatch(from, frame) {
		return reader.Err()
	}
	relayed := sealFrame(append(binary.LittleEndian.AppendUint64(d.outbox.newFrame(frameRelayed, 8+len(frame)), from), frame...))
	if isDatagram {
		d.config.Network.SendDatagram(destination, relayed)
	} else {
		d.outbox.addDirect(destination, relayed)
	}
	return nil
}

func (d *dispatcher) receiveRelayed(hop uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	source, frame := reader.Uint64(), reader.Raw(reader.Remaining())
	if reader.Err() != nil || len(frame) < frameHeaderBytes || source == d.id {
		return wire.ErrMalformed
	}
	// The leader can be a member that joined while this one was down, or whose removal did not commit.
	if d.core.IsRemovalCommitted(source) {
		return nil
	}
	if d.peers.FindMember(source) == nil || d.peers.IsFedLearner(source) {
		d.links.recordReturnRoute(source, hop)
	}
	return d.receive(source, frame, frameConfiguration)
}
