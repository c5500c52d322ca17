package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

const (
	// transferWindow bounds the responses that a source sends ahead.
	transferWindow = 4
	// sourceTimeout ends a stream that delivers nothing.
	sourceTimeout = 300 * time.Millisecond
)

// catchUp is the state of snapshot.Client and of the loop that calls it.
type catchUp struct {
	receiver *snapshot.Receiver
	// isImporting is set from the first BeginImport to FinishImport.
	isImporting bool
	// transfer is the open stream, or nil.
	transfer *transfer
	failedAt [maxScriptedHosts + 1]time.Duration
	// served has the streams of which this process is the source.
	served []*transfer
}

// transfer is one connection from a receiver to a source.
type transfer struct {
	source, destination *process
	request             []byte
	isHistory           bool
	// stream is nil until the source has read the request.
	stream      *snapshot.Stream
	responses   [][]byte
	hasSentLast bool
	isClosed    bool
	activeAt    time.Duration
}

func (p *process) initializeCatchUp() {
	applyTransfer := func(record []byte) error {
		if bytes.Equal(record, state.NewDiscardRecord()) {
			p.count("import discarded its keys")
		}
		return p.storage.ApplyTransfer(record)
	}
	p.catchUp.receiver = p.steps.NewReceiver(snapshot.ReceiverConfig{ApplyTransfer: applyTransfer, SmallRoundBytes: p.parameters.smallRoundBytes})
}

// stepReceiver imports state whenever the replica needs it, and backfills history in between.
func (p *process) stepReceiver() bool {
	c := &p.catchUp
	minIndex, isNeeded := p.replica.GetImport()
	switch {
	case isNeeded && !c.isImporting:
		p.closeTransfer()
		p.count("import started")
		if !p.machine.Store().HasCompleteHistory() && !p.machine.IsImporting() {
			p.count("import during a backfill")
		}
		c.isImporting, p.synced.lastIndex = true, 0
		c.receiver.BeginImport(minIndex)
	case p.options.defect == defectAbandonImport && slices.Max(c.failedAt[:]) > 0:
		return false
	case c.transfer != nil:
		return p.receiveResponse(c.transfer)
	case c.isImporting && !c.receiver.IsImporting():
		p.finishImport()
	case c.isImporting:
		c.receiver.BeginImport(minIndex)
		p.openTransfer()
	case c.receiver.GetPhase() == snapshot.PhaseHistory:
		p.openTransfer()
	default:
		return false
	}
	return true
}

func (p *process) finishImport() {
	if !p.storage.IsTransferDurable() {
		p.receiver.wakeAfter(p.parameters.syncLatency)
		return
	}
	p.count("import finished")
	p.logger.Info("imported state", "member", p.id, "index", p.machine.Applied().Index)
	p.checkState()
	p.catchUp.isImporting, p.synced.lastIndex = false, p.machine.Applied().Index
	p.replica.FinishImport()
	p.dispatcher.wake()
}

func (p *process) openTransfer() {
	c := &p.catchUp
	request := c.receiver.NextRequest()
	sources := p.replica.ListSources()
	if len(sources) > 0 {
		source := p.getHost(slices.MinFunc(sources, func(a, b uint64) int { return cmp.Compare(c.failedAt[a], c.failedAt[b]) }))
		if p.canCall(source) {
			c.transfer = &transfer{source: source.process, destination: p, request: request, isHistory: !c.isImporting, activeAt: p.now}
			source.process.catchUp.served = append(source.process.catchUp.served, c.transfer)
			source.process.sender.wake()
			return
		}
		c.failedAt[source.id] = p.now
	}
	p.receiver.wakeAfter(retryInterval)
}

func (p *process) receiveResponse(t *transfer) bool {
	if len(t.responses) == 0 {
		if !t.source.isRunning() || p.now-t.activeAt > sourceTimeout {
			p.abortTransfer(errors.New("the source is silent"))
		}
		return true
	}
	if t.isHistory && p.replica.IsLogBehind() {
		p.receiver.wakeAfter(retryInterval)
		return false
	}
	message := t.responses[0]
	t.responses, t.activeAt = t.responses[1:], p.now
	t.source.sender.wake()
	isLast, err := p.catchUp.receiver.HandleResponse(p.now, message)
	phase := p.catchUp.receiver.GetPhase()
	switch {
	case errors.Is(err, mvcc.ErrImportMismatch):
		p.fail("equal state", "member %d imports from member %d: %v", p.id, t.source.id, err)
	case err != nil:
		if !errors.Is(err, snapshot.ErrRejected) && !vfs.IsTransient(err) {
			p.count("catch-up record rejected")
		}
		p.abortTransfer(err)
	case t.isHistory && phase == snapshot.PhaseNone:
		p.count("backfill finished")
		p.closeTransfer()
		// The source may have compacted further than this member has.
		if p.machine.Store().HasCompleteHistory() {
			p.checkHistory()
		}
	case isLast:
		p.closeTransfer()
		p.triggerFault("catch-up", p.host, t.source.host)
	case p.drawBool(1.0 / 16):
		p.triggerFault("catch-up", p.host, t.source.host)
	}
	return true
}

func (p *process) abortTransfer(cause error) {
	source := p.catchUp.transfer.source.id
	p.logger.Info("catch-up was interrupted", "member", p.id, "source", source, "error", cause)
	p.count("transfer interrupted")
	p.catchUp.failedAt[source] = p.now
	p.closeTransfer()
	p.receiver.wakeAfter(retryInterval)
}

func (p *process) closeTransfer() {
	if t := p.catchUp.transfer; t != nil {
		t.isClosed, p.catchUp.transfer = true, nil
		t.source.sender.wake()
	}
}

// stepSender produces at most one response of each stream that this process serves.
func (p *process) stepSender() (hasWork bool) {
	p.catchUp.served = slices.DeleteFunc(p.catchUp.served, func(t *transfer) bool {
		if t.isClosed && t.stream != nil {
			t.stream.Close()
		}
		return t.isClosed
	})
	for _, t := range p.catchUp.served {
		if t.hasSentLast || len(t.responses) >= transferWindow {
			continue
		}
		hasWork = true
		if !p.canExchange(t.destination.host) {
			continue
		}
		if t.stream == nil {
			source := &snapshot.Source{
				Machine: p.machine, ChunkBytes: p.parameters.chunkBytes, ObserveCommitted: p.replica.ObserveCommitted,
			}
			t.stream = source.Open(t.destination.transmitCatchUpMessage(p.id, t.request))
		}
		var response []byte
		response, t.hasSentLast = t.stream.Next()
		t.responses = append(t.responses, p.transmitCatchUpMessage(t.destination.id, response))
	}
	return hasWork
}

// observeLostHistory records the revisions that lie in the gaps of all members.
func (p *process) observeLostHistory() {
	first, last := p.machine.Store().GetHistoryGap()
	if last == 0 {
		return
	}
	for _, other := range p.listMembers() {
		if other == nil {
			return
		}
		otherFirst, otherLast := other.machine.Store().GetHistoryGap()
		first, last = max(first, otherFirst), min(last, otherLast)
	}
	if first > last {
		return
	}
	p.oracle.lastLostRevision = max(p.oracle.lastLostRevision, last)
}
