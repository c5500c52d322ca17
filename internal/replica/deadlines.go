package replica

import (
	"encoding/binary"
	"math"
	"time"

	"steadykv/internal/version"
	"steadykv/internal/wire"
)

// A link or the leader's backlog can hold a batch for longer than Config.RequestTimeout. So a batch has a
// deadline on the leader's monotonic clock, after which the leader does not append it. A deadline that is
// too early equals a lost frame: the member sends the batch again, with a deadline from a newer probe.

const (
	noDeadline = time.Duration(math.MaxInt64)
	// deadlineBytes is the size of the fields that precede the batch in frameDeadlineProposal.
	deadlineBytes = 16
)

// getDeadline returns the local time after which expireRequests fails pending.
func (r *Replica) getDeadline(pending *batch) time.Duration {
	return pending.createdAt + r.config.RequestTimeout
}

// newProposalFrame returns the start of a frame to which the caller appends batchBytes of pending.
func (r *Replica) newProposalFrame(pending *batch, batchBytes int) []byte {
	sample, hasSample := r.monitor.GetClockSample(r.status.Leader)
	// The clocks may have diverged since the sample. The limit on its age leaves time for a copy without a deadline.
	if !hasSample || !sample.AcceptsDeadlines || r.now-sample.ReceivedAt > r.config.RequestTimeout/2 || r.peers.GetVersion() < version.Cluster3 {
		return r.outbox.newFrame(frameProposal, batchBytes)
	}
	frame := binary.LittleEndian.AppendUint64(r.outbox.newFrame(frameDeadlineProposal, deadlineBytes+batchBytes), sample.Incarnation)
	// The result is early by the delay of the probe, which the leader's append also has on its way back.
	return binary.LittleEndian.AppendUint64(frame, uint64(r.getDeadline(pending)-sample.ReceivedAt+sample.SentAt))
}

// decodeProposal returns the batch and the local deadline in the payload of either kind of proposal frame.
func (r *Replica) decodeProposal(kind frameKind, payload []byte) (data []byte, deadline time.Duration, err error) {
	if kind == frameProposal {
		return payload, noDeadline, nil
	}
	reader := wire.NewReader(payload)
	incarnation, deadline := reader.Uint64(), time.Duration(reader.Uint64())
	if incarnation != r.config.Raft.Incarnation {
		deadline = noDeadline // It refers to the clock of another process.
	}
	return reader.Raw(reader.Remaining()), deadline, reader.Err()
}
