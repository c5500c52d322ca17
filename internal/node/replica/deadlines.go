package replica

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/state"
)

// A link or the leader's backlog can hold a request for longer than its caller waits. The invariant is:
//
//	No leader appends a command or a membership change after its deadline.
//
// An entry that was appended earlier can still commit later, but not behind one that was appended later, in any term.
// So a write never follows one that was sent after its deadline.
//
//   - Each transmission of a batch has each command's deadline on the leader's clock (peer_clocks.go).
//   - The leader replaces the expired commands with state.SkippedCommand. So does the member in each
//     transmission, for canceled ones too. Deduplication applies one of these variants of the batch.
//   - A converted deadline can be too early. The member proposes a skipped command again while its caller waits.
//
// Cluster version 3 has no SkippedCommand. There a batch has one deadline, from Config.RequestTimeout, or none
// without a clock sample. The leader drops an expired batch, and the member sends it again.

const (
	noDeadline      = time.Duration(math.MaxInt64)
	expiredDeadline = time.Duration(math.MinInt64)
	// deadlineBytes is the size of the fields that precede the batch in frameDeadlineProposal.
	deadlineBytes = 16
)

// Caller says for how long a write is awaited. With the zero value, that is Config.RequestTimeout.
type Caller struct {
	// Deadline, unless it is 0, is on the clock of Step.
	Deadline time.Duration
	// Canceled, unless it is nil, stops further transmissions of the write once it is closed.
	Canceled <-chan struct{}
}

func (c *Caller) limitDeadline(limit time.Duration) {
	c.Deadline = min(cmp.Or(c.Deadline, limit), limit)
}

// hasAbandoned requires limitDeadline.
func (c Caller) hasAbandoned(now time.Duration) bool {
	select {
	case <-c.Canceled:
		return true
	default:
		return now > c.Deadline
	}
}

// getDeadline returns the local time after which failExpired fails pending.
func (p *proposals) getDeadline(pending *batch) time.Duration {
	return pending.createdAt + p.config.RequestTimeout
}

// removeAbandoned ends the abandoned requests of a batch that was never sent.
func (p *proposals) removeAbandoned(pending *batch) {
	pending.requests = slices.DeleteFunc(pending.requests, func(request proposal) bool {
		if !request.caller.hasAbandoned(p.now) {
			return false
		}
		p.inbox.finishProposal(request, state.Result{}, rpctypes.ErrGRPCTimeout)
		return true
	})
}

// failAbandonedChange lets the next membership change of this process begin.
func (q *queries) failAbandonedChange() {
	current := q.findCurrentChange()
	if current != nil && current.requests[0].caller.hasAbandoned(q.now) {
		q.failIf(func(pending *queryBatch) bool { return pending == current }, rpctypes.ErrGRPCTimeout)
	}
}

// encodeProposal returns the frame of one transmission of pending.
func (p *proposals) encodeProposal(pending *batch) []byte {
	commands, hasCallerDeadlines := p.commands, p.OrdersAbandonedWrites()
	for _, request := range pending.requests {
		if hasCallerDeadlines && request.caller.hasAbandoned(p.now) {
			request.command = state.SkippedCommand
		}
		commands = append(commands, request.command)
	}
	var frame []byte
	if hasCallerDeadlines {
		frame = p.newCommandDeadlinesFrame(pending, state.GetBatchSizeBound(commands))
	} else {
		frame = p.newBatchDeadlineFrame(pending, state.GetBatchSizeBound(commands))
	}
	frame = sealFrame(state.AppendBatch(frame, pending.header, commands))
	clear(commands)
	p.commands = commands[:0]
	return frame
}

// newCommandDeadlinesFrame returns the start of a frame to which the caller appends batchBytes of pending.
func (p *proposals) newCommandDeadlinesFrame(pending *batch, batchBytes int) []byte {
	sample := p.clocks.getSample(p.status.Leader)
	frame := p.outbox.newFrame(frameCommandDeadlines, 8+binary.MaxVarintLen32+8*len(pending.requests)+batchBytes)
	frame = binary.LittleEndian.AppendUint64(frame, sample.incarnation)
	frame = binary.AppendUvarint(frame, uint64(len(pending.requests)))
	for _, request := range pending.requests {
		frame = binary.LittleEndian.AppendUint64(frame, uint64(sample.convertDeadline(request.caller.Deadline).Time))
	}
	return frame
}

// newBatchDeadlineFrame is newCommandDeadlinesFrame for cluster version 3.
func (p *proposals) newBatchDeadlineFrame(pending *batch, batchBytes int) []byte {
	deadline := p.clocks.convertToLeaderClock(p.getDeadline(pending))
	if deadline == (PeerDeadline{}) {
		return p.outbox.newFrame(frameProposal, batchBytes)
	}
	frame := binary.LittleEndian.AppendUint64(p.outbox.newFrame(frameDeadlineProposal, deadlineBytes+batchBytes), deadline.Incarnation)
	return binary.LittleEndian.AppendUint64(frame, uint64(deadline.Time))
}

// batchDeadlines has the deadlines of a received batch on the local clock.
type batchDeadlines struct {
	earliest time.Duration
	// byCommand is nil under cluster version 3.
	byCommand []time.Duration
}

// decodeProposal decodes the payload of a frame for which isProposal holds.
func (s *stepState) decodeProposal(kind frameKind, payload []byte) (data []byte, deadlines batchDeadlines, err error) {
	reader := wire.NewReader(payload)
	deadlines.earliest = noDeadline
	switch kind {
	case frameDeadlineProposal:
		deadlines.earliest = s.ConvertToLocalClock(PeerDeadline{reader.Uint64(), time.Duration(reader.Uint64())})
	case frameCommandDeadlines:
		incarnation := reader.Uint64()
		deadlines.byCommand = make([]time.Duration, reader.Count())
		for index := range deadlines.byCommand {
			deadlines.byCommand[index] = s.ConvertToLocalClock(PeerDeadline{incarnation, time.Duration(reader.Uint64())})
			deadlines.earliest = min(deadlines.earliest, deadlines.byCommand[index])
		}
	}
	return reader.Raw(reader.Remaining()), deadlines, reader.Err()
}

// skipExpired replaces the commands whose deadline precedes now. It returns false if b must be dropped instead.
func (b *backlogBatch) skipExpired(now time.Duration) bool {
	d := &b.deadlines
	if now <= d.earliest {
		return true
	}
	if d.byCommand == nil {
		return false
	}
	data, err := state.AppendBatchWithout(nil, b.buffer.Data, func(index int) bool {
		return index >= len(d.byCommand) || now > d.byCommand[index]
	})
	if err != nil {
		return false
	}
	b.buffer.Release()
	b.buffer, d.earliest = pool.Clone(data), noDeadline
	for _, deadline := range d.byCommand {
		if deadline >= now {
			d.earliest = min(d.earliest, deadline)
		}
	}
	return true
}

// OrdersAbandonedWrites reports whether this member knows that cluster version 4 is committed. It
// need not have applied that entry: any command that it proposes follows it in the log.
func (s *stepState) OrdersAbandonedWrites() bool {
	return s.hasCommittedVersion4.Load() || s.config.Machine.ClusterVersion() >= version.Cluster4
}
