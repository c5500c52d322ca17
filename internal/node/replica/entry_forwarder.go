package replica

import "steadykv.example/steadykv/internal/kv/state"

// entryForwarder carries out the orders of forwarding.go. It keeps no state: any member may pass on any entry.
type entryForwarder struct {
	*stepState
	links     *links
	outbox    *outbox
	proposals *proposals
	resolver  *entryResolver
	counters  *ForwardingCounters
}

// receiveOrder returns to the leader each copy that this member cannot send over a direct link.
func (f *entryForwarder) receiveOrder(leader uint64, payload []byte) error {
	order, err := decodeForwardOrder(payload)
	if err != nil {
		return err
	}
	frame, data := f.newCopyFrame(&order)
	hasData := frame != nil && !f.isBatchCorrupted(leader, data)
	returnCopy := func(receiver uint64) {
		f.outbox.add(leader, f.outbox.newCopyRequestFrame(copyRequest{key: order.key, receiver: receiver, forwarder: f.id, cause: copyLost}))
	}
	for _, id := range order.targets {
		if hasData && id != f.id && f.links.getNextHop(id) == id {
			f.outbox.addDirect(id, frame)
		} else {
			returnCopy(id)
		}
	}
	if hasData && len(order.targets) > 0 {
		f.counters.Forwarded++
	}
	switch isReceiver := len(order.data) > 0 || order.sequence != 0; {
	case isReceiver && hasData:
		f.resolver.addCopy(leader, order.key, data)
	case isReceiver:
		returnCopy(f.id)
	}
	return nil
}

// newCopyFrame returns the frameEntryCopy for order and the batch in it, or nil if this member lacks the batch.
func (f *entryForwarder) newCopyFrame(order *forwardOrder) (frame, data []byte) {
	startFrame := func(batchBytes int) []byte {
		return appendEntryKey(f.outbox.newFrame(frameEntryCopy, maxEntryKeyBytes+batchBytes), order.key)
	}
	data = order.data
	if len(data) == 0 {
		data = f.resolver.findData(order.key)
	}
	if data != nil {
		frame = sealFrame(append(startFrame(len(data)), data...))
		return frame, frame[len(frame)-len(data):]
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
