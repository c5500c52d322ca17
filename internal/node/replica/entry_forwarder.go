package replica

import (
	"time"

	"steadykv.example/steadykv/internal/kv/state"
)

// maxForwardingBacklog, plus two round trips, is the age of an unacknowledged message from which its link gets no copies.
// The peer would ask the leader before they arrive.
const maxForwardingBacklog = 100 * time.Millisecond

// entryForwarder carries out the orders of forwarding.go. It keeps no state: any member may pass on any entry.
type entryForwarder struct {
	*stepState
	links     *links
	outbox    *outbox
	proposals *proposals
	resolver  *entryResolver
	counters  *ForwardingCounters
}

func (f *entryForwarder) receiveOrder(from uint64, payload []byte) error {
	order, err := decodeForwardOrder(payload)
	if err != nil {
		return err
	}
	frame, data := f.newCopyFrame(&order)
	if frame == nil || f.isBatchDamaged(from, data) {
		return nil
	}
	for _, id := range order.targets {
		if f.mayForwardTo(id) {
			f.outbox.addDirect(id, frame)
		}
	}
	if len(order.targets) > 0 {
		f.counters.Forwarded++
	}
	f.resolver.addCopy(from, order.key, data)
	return nil
}

func (f *entryForwarder) mayForwardTo(id uint64) bool {
	return id != f.id && f.links.getNextHop(id) == id &&
		f.links.getUnacknowledgedAge(id) < maxForwardingBacklog+2*f.links.monitor.GetRecentMinRoundTrip(id)
}

// newCopyFrame returns the frameEntryCopy for order and the batch in it, or nil if order names a batch that is not pending.
func (f *entryForwarder) newCopyFrame(order *forwardOrder) (frame, data []byte) {
	startFrame := func(batchBytes int) []byte {
		return appendEntryKey(f.outbox.newFrame(frameEntryCopy, maxEntryKeyBytes+batchBytes), order.key)
	}
	if len(order.data) > 0 {
		return sealFrame(append(startFrame(len(order.data)), order.data...)), order.data
	}
	if order.incarnation == f.config.Raft.Incarnation {
		f.proposals.visitSent(order.sequence, func(header state.BatchHeader, commands []state.Command) {
			start := startFrame(state.GetBatchSizeBound(commands))
			frame = sealFrame(state.AppendBatch(start, header, commands))
			data = frame[len(start):]
		})
	}
	return frame, data
}

// visitSent calls visit with the batch of sequence, none of whose commands is skipped, if it is pending.
func (p *proposals) visitSent(sequence uint64, visit func(state.BatchHeader, []state.Command)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, isPending := p.findSent(sequence)
	if !isPending {
		return
	}
	commands := p.commands
	for _, request := range p.sent[index].requests {
		commands = append(commands, request.command)
	}
	visit(p.sent[index].header, commands)
	clear(commands)
	p.commands = commands[:0]
}
