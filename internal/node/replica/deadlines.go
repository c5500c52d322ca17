package replica

import (
	"encoding/binary"
	"math"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
)

// A link or the leader's backlog can hold a batch for longer than Config.RequestTimeout. So a batch has a
// deadline on the leader's monotonic clock, after which the leader does not append it. A deadline that is
// too early equals a lost frame: the member sends the batch again, with a deadline from a newer probe.
// The same holds for a membership change.

const (
	noDeadline      = time.Duration(math.MaxInt64)
	expiredDeadline = time.Duration(math.MinInt64)
	// deadlineBytes is the size of the fields that precede the batch in frameDeadlineProposal.
	deadlineBytes = 16
)

// getDeadline returns the local time after which expireRequests fails pending.
func (r *Replica) getDeadline(pending *batch) time.Duration {
	return pending.createdAt + r.config.RequestTimeout
}

// leaderDeadline is a time on the monotonic clock of one incarnation of the leader. The zero value means no deadline.
type leaderDeadline struct {
	incarnation uint64
	time        time.Duration
}

// convertToLeaderClock returns the zero value without a recent sample of the leader's clock, and so on the leader.
func (r *Replica) convertToLeaderClock(deadline time.Duration) leaderDeadline {
	sample, hasSample := r.monitor.GetClockSample(r.status.Leader)
	// The clocks may have diverged since the sample. The limit on its age leaves time for a copy without a deadline.
	if !hasSample || !sample.AcceptsDeadlines || r.now-sample.ReceivedAt > r.config.RequestTimeout/2 || r.peers.GetVersion() < version.Cluster3 {
		return leaderDeadline{}
	}
	// The result is early by the delay of the sample, which the leader's append also has on its way back.
	return leaderDeadline{sample.Incarnation, deadline - sample.ReceivedAt + sample.SentAt}
}

// convertToLocalClock returns expiredDeadline for another incarnation's deadline, because a relay can hold a frame across a restart.
func (r *Replica) convertToLocalClock(deadline leaderDeadline) time.Duration {
	if deadline == (leaderDeadline{}) {
		return noDeadline
	}
	if deadline.incarnation != r.config.Raft.Incarnation {
		return expiredDeadline
	}
	return deadline.time
}

// getChangeDeadline returns the time after which expireRequests fails the membership change in pending.
func (r *Replica) getChangeDeadline(pending *queryBatch) leaderDeadline {
	deadline := pending.createdAt + r.config.RequestTimeout
	if r.isLeader() {
		return leaderDeadline{r.config.Raft.Incarnation, deadline}
	}
	return r.convertToLeaderClock(deadline)
}

// newProposalFrame returns the start of a frame to which the caller appends batchBytes of pending.
func (r *Replica) newProposalFrame(pending *batch, batchBytes int) []byte {
	deadline := r.convertToLeaderClock(r.getDeadline(pending))
	if deadline == (leaderDeadline{}) {
		return r.outbox.newFrame(frameProposal, batchBytes)
	}
	frame := binary.LittleEndian.AppendUint64(r.outbox.newFrame(frameDeadlineProposal, deadlineBytes+batchBytes), deadline.incarnation)
	return binary.LittleEndian.AppendUint64(frame, uint64(deadline.time))
}

// decodeProposal returns the batch and the local deadline in the payload of either kind of proposal frame.
func (r *Replica) decodeProposal(kind frameKind, payload []byte) (data []byte, deadline time.Duration, err error) {
	if kind == frameProposal {
		return payload, noDeadline, nil
	}
	reader := wire.NewReader(payload)
	deadline = r.convertToLocalClock(leaderDeadline{reader.Uint64(), time.Duration(reader.Uint64())})
	return reader.Raw(reader.Remaining()), deadline, reader.Err()
}
