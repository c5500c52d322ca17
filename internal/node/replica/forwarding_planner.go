package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// A proposer forwards its entry unless its load exceeds the lowest by a loadToleranceDivisor-th, plus loadToleranceBytes.
	loadToleranceDivisor = 4
	loadToleranceBytes   = 64 << 10
)

// forwardingPlanner is the leader's part of forwarding.go. It selects the member that sends each entry to the voters.
type forwardingPlanner struct {
	*stepState
	core     *raft.Core
	outbox   *outbox
	counters *ForwardingCounters

	// transfers is scratch space for delegateEntries.
	transfers []entryTransfer

	// The remaining fields are for one term.
	followers followerSet
	egress    egressMonitor
	// leaderLoadBytes is plannedFollower.loadBytes for this member.
	leaderLoadBytes int
	// suppliedAt has the copies that were sent within copyTimeout, so that a repeated request sends no second one.
	suppliedAt map[suppliedCopy]time.Duration
}

// entryTransfer is one entry in an append to receiver.
type entryTransfer struct {
	// slot is an element of the append's Entries.
	slot     **raft.Entry
	receiver *plannedFollower
}

type suppliedCopy struct{ receiver, index uint64 }

// startTerm discards the state of the previous term. With isInherited, its leader needed forwarding, and so will this one.
func (p *forwardingPlanner) startTerm(isInherited bool) {
	p.followers.members, p.egress, p.leaderLoadBytes = nil, egressMonitor{minBytesPerSecond: p.config.Forwarding.MinBytesPerSecond}, 0
	clear(p.suppliedAt)
	if isInherited && p.isLeader() {
		p.egress.startHold(p.now)
		p.update(false)
	}
}

// update runs at each tick.
func (p *forwardingPlanner) update(isCPUCongested bool) {
	if !p.isLeader() || !p.hasCommittedVersion4.Load() {
		return
	}
	followers, wasActive := &p.followers, p.egress.isActive(p.now)
	followers.refresh()
	queueCount := followers.count(func(follower *plannedFollower) bool {
		maxAge := p.config.Forwarding.MaxEgressDelay
		if !wasActive && (isCPUCongested || follower.isCPUCongested) {
			maxAge += congestedCPUEgressDelay
		}
		// A full interface keeps delivering. A stalled link or a paused process does not.
		return follower.isReachable && follower.queueAge > maxAge && (follower.isDelivering || wasActive)
	})
	reachableCount := followers.count(func(follower *plannedFollower) bool { return follower.isReachable })
	p.egress.stealDelay = p.steal.getDelay()
	p.egress.update(p.now, reachableCount > 1 && 2*queueCount > reachableCount)
	if !wasActive && p.egress.isActive(p.now) {
		p.logger.Info("the links to the followers have a queue; followers now forward entries")
	}
	if p.egress.isActive(p.now) {
		followers.excludeFaulty()
		followers.adjustWindows(p.egress.getDemandRate() / max(len(followers.members), 1))
	}
	p.leaderLoadBytes -= p.leaderLoadBytes / egressDecayTicks
	maps.DeleteFunc(p.suppliedAt, func(_ suppliedCopy, sentAt time.Duration) bool { return p.now-sentAt > copyTimeout })
}

// getWindowLimit implements raft.Config.GetWindowLimit.
func (p *forwardingPlanner) getWindowLimit(id uint64) int {
	if p.egress.delegatedShare == 0 || p.status.IsHandingOff {
		return math.MaxInt
	}
	return p.followers.getWindowLimit(id)
}

// preferForwarders returns successors with those last that may lag because they do not forward.
func (p *forwardingPlanner) preferForwarders(successors []uint64) []uint64 {
	if p.egress.delegatedShare == 0 {
		return successors
	}
	var preferred, others []uint64
	for _, id := range successors {
		if follower := p.followers.find(id); follower != nil && p.followers.mayForward(follower) {
			preferred = append(preferred, id)
		} else {
			others = append(others, id)
		}
	}
	return append(preferred, others...)
}

// delegateEntries sends orders for the entries in the appends of output, and replaces them by references.
// The core's flow control thus covers the forwarders' queues too.
func (p *forwardingPlanner) delegateEntries(output *raft.Output) {
	if len(p.followers.members) == 0 {
		return
	}
	for _, entry := range output.Entries {
		p.egress.addDemand(p.now, len(entry.Data)*len(p.followers.members))
	}
	if p.egress.delegatedShare > 0 {
		p.collectTransfers(output.Messages)
	}
	for remaining := p.transfers; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && *remaining[count].slot == *remaining[0].slot {
			count++
		}
		p.delegateEntry(remaining[:count])
		remaining = remaining[count:]
	}
	clear(p.transfers)
	p.transfers = p.transfers[:0]
	for index := range output.Messages {
		if message := &output.Messages[index]; message.Type == raft.MessageAppend && len(message.Entries) > 0 {
			p.recordAppend(message)
		}
	}
}

// collectTransfers fills transfers in order of index.
func (p *forwardingPlanner) collectTransfers(messages []raft.Message) {
	for index := range messages {
		message := &messages[index]
		receiver := p.followers.find(message.To)
		if message.Type != raft.MessageAppend || receiver == nil {
			continue
		}
		message.Entries = slices.Clone(message.Entries) // The original aliases the log.
		for position, entry := range message.Entries {
			// A larger entry takes longer over two hops than a follower waits, and no member could supply one from the disk.
			hasSuitableSize := len(entry.Data) >= p.config.Forwarding.MinEntryBytes && len(entry.Data) <= largeEntryBytes
			if entry.Type == raft.EntryCommand && hasSuitableSize && entry.Index > p.status.BaseIndex {
				p.transfers = append(p.transfers, entryTransfer{&message.Entries[position], receiver})
			}
		}
	}
	slices.SortStableFunc(p.transfers, func(a, b entryTransfer) int { return cmp.Compare((*a.slot).Index, (*b.slot).Index) })
}

func (p *forwardingPlanner) recordAppend(message *raft.Message) {
	if receiver := p.followers.find(message.To); receiver != nil {
		receiver.sentIndex = message.Index + uint64(len(message.Entries))
	}
	for _, entry := range message.Entries {
		p.leaderLoadBytes += len(entry.Data)
	}
}

// delegateEntry takes all transfers of one entry.
func (p *forwardingPlanner) delegateEntry(transfers []entryTransfer) {
	entry := *transfers[0].slot
	header, err := state.DecodeBatchHeader(entry.Data)
	if err != nil || !p.egress.takeShare(len(entry.Data)) {
		return
	}
	isReceiver := func(follower *plannedFollower) bool {
		return slices.ContainsFunc(transfers, func(transfer entryTransfer) bool { return transfer.receiver == follower })
	}
	order := forwardOrder{key: entryKey{p.config.Raft.Incarnation, entry.Term, entry.Index}}
	proposer := p.followers.find(header.Member)
	if proposer != nil && isReceiver(proposer) && !state.HasSkippedCommand(entry.Data) {
		proposer.loadBytes += len(entry.Data)
		order.incarnation, order.sequence = header.Incarnation, header.Sequence
	} else {
		proposer = nil
	}
	forwarder, isLeaderLeastLoaded := p.selectForwarder(proposer)
	if proposer != nil && proposer != forwarder {
		p.sendOrder(proposer.id, &order)
		replaceByReference(transfers, entry, 0, func(receiver *plannedFollower) bool { return receiver == proposer })
	}
	if forwarder == nil {
		return
	}
	// The leader sends no data to a follower that may not forward. That backlog would delay every order and reference.
	for _, transfer := range transfers {
		if receiver := transfer.receiver; receiver != forwarder && receiver != proposer && (!isLeaderLeastLoaded || !p.followers.mayForward(receiver)) {
			order.targets = append(order.targets, receiver.id)
		}
	}
	if forwarder != proposer {
		if len(order.targets) == 0 {
			return
		}
		if isReceiver(forwarder) || forwarder.sentIndex < entry.Index {
			order.data = entry.Data
		}
	}
	p.sendOrder(forwarder.id, &order)
	replaceByReference(transfers, entry, forwarder.id, func(receiver *plannedFollower) bool {
		return receiver == forwarder || slices.Contains(order.targets, receiver.id)
	})
	forwarder.loadBytes += len(order.targets) * len(entry.Data)
	p.counters.Delegated++
}

// replaceByReference replaces entry in the transfers whose receiver is selected.
func replaceByReference(transfers []entryTransfer, entry *raft.Entry, forwarder uint64, isSelected func(*plannedFollower) bool) {
	data := encodeReference(entryReference{forwarder, state.GetBatchChecksum(entry.Data)})
	reference := &raft.Entry{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: data}
	for _, transfer := range transfers {
		if isSelected(transfer.receiver) {
			*transfer.slot = reference
		}
	}
}

// selectForwarder returns nil if no follower may forward. proposer is nil unless it is a follower that has the entry's data.
func (p *forwardingPlanner) selectForwarder(proposer *plannedFollower) (forwarder *plannedFollower, isLeaderLeastLoaded bool) {
	leastLoaded := p.followers.findLeastLoaded()
	if leastLoaded == nil {
		return nil, false
	}
	maxLoadBytes := leastLoaded.loadBytes + leastLoaded.loadBytes/loadToleranceDivisor + loadToleranceBytes
	if proposer != nil && p.followers.mayForward(proposer) && proposer.loadBytes <= maxLoadBytes {
		return proposer, false
	}
	return leastLoaded, p.leaderLoadBytes < leastLoaded.loadBytes
}

func (p *forwardingPlanner) sendOrder(to uint64, order *forwardOrder) {
	p.outbox.addWithData(to, appendOrderHeader(p.outbox.newFrame(frameForwardOrder, order.getHeaderSizeBound()), order), order.data)
	p.leaderLoadBytes += len(order.data)
}

// receiveCopyRequest sends the entry that payload names, if its copy is lost or overdue, or the forwarder is to blame.
// Any other copy is in a queue, which a second one would lengthen.
func (p *forwardingPlanner) receiveCopyRequest(from uint64, payload []byte) error {
	request, err := decodeCopyRequest(payload)
	receiver, forwarder := p.followers.find(request.receiver), p.followers.find(request.forwarder)
	if err != nil || receiver == nil || request.key.leaderIncarnation != p.config.Raft.Incarnation {
		return err
	}
	// A copy that its forwarder returns delays nothing.
	delaysCommit := from == receiver.id && p.followers.mayForward(receiver) && request.key.index > p.status.CommitIndex
	if forwarder != nil && delaysCommit {
		p.followers.recordLateCopy(forwarder, request.cause)
	}
	isForwarderLate := forwarder == nil || !p.followers.mayForward(forwarder) && p.followers.mayForward(receiver)
	// While the leader's links have a queue, the order is probably still in it.
	isOverdue := request.cause == copyBlocking && p.egress.queueTickCount == 0 && receiver.queueAge < minStallAge
	supplied := suppliedCopy{receiver.id, request.key.index}
	_, isSupplied := p.suppliedAt[supplied]
	if isSupplied || request.cause < copyLost && !isOverdue && !isForwarderLate {
		return nil
	}
	var data []byte
	if entry := p.core.FindEntry(request.key.index, request.key.term); entry != nil {
		data = entry.Data
	}
	p.outbox.addWithData(receiver.id, appendEntryKey(p.outbox.newFrame(frameEntryCopy, maxEntryKeyBytes), request.key), data)
	p.suppliedAt[supplied] = p.now
	p.leaderLoadBytes += len(data)
	p.counters.Supplied++
	return nil
}
