package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// A proposer forwards its entry unless its load exceeds the lowest by a loadToleranceDivisor-th, plus loadToleranceEntries.
	loadToleranceDivisor = 4
	loadToleranceEntries = 8
	// From a plannedFollower.queueAge of maxSpareQueueAge on an included link, the leader's interface has no room to spare.
	maxSpareQueueAge = 8 * time.Millisecond
)

// forwardingPlanner is the leader's part of forwarding.go. It selects the member that sends each entry to the voters.
type forwardingPlanner struct {
	*stepState
	outbox   *outbox
	counters *ForwardingCounters

	// The remaining fields are for one term.
	followers followerSet
	egress    egressMonitor
	// hasSpareCapacity is as of the last tick.
	hasSpareCapacity bool
	// leaderLoadBytes is plannedFollower.loadBytes for this member.
	leaderLoadBytes int
	// plans is in order of index, and plannedBytes is the size of its entries.
	plans        pool.Queue[*entryPlan]
	plannedBytes int
}

// entryPlan describes an entry that some followers get by reference.
type entryPlan struct {
	// entry has valid Data while it is above Status.BaseIndex.
	entry     *raft.Entry
	byteCount int
	createdAt time.Duration
	forwarder uint64
	// holders get reference instead of entry. requesters have asked for the copy, and receivers were sent it.
	holders, requesters, receivers []uint64
	reference                      raft.Entry
	referenceData                  [entryReferenceBytes]byte
}

// startTerm discards the state of the previous term. With isInherited, its leader needed forwarding, and so will this one.
func (p *forwardingPlanner) startTerm(isInherited bool) {
	p.followers.members, p.egress, p.plans = nil, egressMonitor{}, pool.Queue[*entryPlan]{}
	p.hasSpareCapacity, p.leaderLoadBytes, p.plannedBytes = false, 0, 0
	if isInherited && p.isLeader() {
		p.egress.inherit(p.now, p.config.Forwarding.MinBytesPerSecond)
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
		return follower.isHeard && follower.queueAge > maxAge
	})
	p.egress.update(p.now, len(followers.members) > 1 && 2*queueCount > len(followers.members), p.config.Forwarding.MinBytesPerSecond)
	if !wasActive && p.egress.isActive(p.now) {
		p.logger.Info("the links to the followers have a queue; followers now forward entries")
	}
	if p.egress.isActive(p.now) {
		followers.excludeFaulty()
		p.hasSpareCapacity = followers.count(func(follower *plannedFollower) bool {
			return followers.mayForward(follower) && follower.queueAge > maxSpareQueueAge
		}) == 0
		followers.adjustWindows(!p.hasSpareCapacity, p.egress.getDemandRate()/max(len(followers.members), 1))
	}
	p.leaderLoadBytes -= p.leaderLoadBytes / egressDecayTicks
	p.trimPlans()
}

// getSendAllowance implements raft.Config.GetSendAllowance.
func (p *forwardingPlanner) getSendAllowance(id uint64) int {
	if p.egress.delegatedShare == 0 {
		return math.MaxInt
	}
	follower := p.followers.find(id)
	if follower == nil || p.followers.isIncluded(follower) || !p.followers.hasIncludedQuorum() {
		return math.MaxInt
	}
	return p.followers.getFreeWindowBytes(follower)
}

func (p *forwardingPlanner) trimPlans() {
	for p.plans.Len() > 0 {
		first := p.plans.Items()[0]
		if p.now-first.createdAt < forwardingWindow && p.plannedBytes <= p.getMaxCopyBytes() {
			return
		}
		p.plannedBytes -= first.byteCount
		p.plans.DropFirst(1)
	}
}

func (p *forwardingPlanner) findPlan(index uint64) *entryPlan {
	position, isFound := slices.BinarySearchFunc(p.plans.Items(), index, func(plan *entryPlan, index uint64) int { return cmp.Compare(plan.entry.Index, index) })
	if !isFound {
		return nil
	}
	return p.plans.Items()[position]
}

// planEntries takes the new entries of an output, before its messages are sent.
func (p *forwardingPlanner) planEntries(entries []*raft.Entry) {
	for _, entry := range entries {
		byteCount := len(entry.Data)
		p.egress.demandBytes += byteCount * len(p.followers.members)
		// A larger entry takes longer over two hops than a follower waits.
		isSuitable := entry.Type == raft.EntryCommand && entry.Term == p.status.Term && byteCount >= p.config.Forwarding.MinEntryBytes && byteCount <= largeEntryBytes
		if isSuitable && p.egress.takeShare(byteCount) {
			p.planEntry(entry)
		}
	}
}

func (p *forwardingPlanner) planEntry(entry *raft.Entry) {
	header, err := state.DecodeBatchHeader(entry.Data)
	if err != nil {
		return
	}
	proposer := p.followers.find(header.Member)
	if proposer != nil {
		proposer.loadBytes += len(entry.Data)
		if state.HasSkippedCommand(entry.Data) || proposer.sentIndex < p.status.CommitIndex {
			proposer = nil
		}
	}
	forwarder := p.selectForwarder(proposer, len(entry.Data))
	if forwarder == nil && proposer == nil {
		return
	}
	plan := &entryPlan{entry: entry, byteCount: len(entry.Data), createdAt: p.now}
	order := forwardOrder{key: entryKey{p.config.Raft.Incarnation, entry.Term, entry.Index}, incarnation: header.Incarnation, sequence: header.Sequence}
	if proposer != nil && proposer != forwarder {
		p.sendOrder(plan, proposer.id, &order)
	}
	if forwarder != nil {
		for index := range p.followers.members {
			if follower := &p.followers.members[index]; follower != forwarder && follower != proposer && p.followers.isIncluded(follower) {
				order.targets = append(order.targets, follower.id)
			}
		}
		if forwarder != proposer {
			order.data = entry.Data
		}
		p.sendOrder(plan, forwarder.id, &order)
		plan.forwarder = forwarder.id
		forwarder.loadBytes += len(order.targets) * len(entry.Data)
		p.counters.Delegated++
	}
	plan.referenceData = encodeReference(entryReference{plan.forwarder, state.GetBatchChecksum(entry.Data)})
	plan.reference = raft.Entry{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: plan.referenceData[:]}
	p.plans.Push(plan)
	p.plannedBytes += plan.byteCount
	p.trimPlans()
}

// selectForwarder returns nil for the leader. proposer is nil unless it is a follower that has the entry's data.
func (p *forwardingPlanner) selectForwarder(proposer *plannedFollower, entryBytes int) *plannedFollower {
	var leastLoaded *plannedFollower
	for index := range p.followers.members {
		if follower := &p.followers.members[index]; p.followers.mayForward(follower) && (leastLoaded == nil || follower.loadBytes < leastLoaded.loadBytes) {
			leastLoaded = follower
		}
	}
	if leastLoaded == nil {
		return nil
	}
	maxLoadBytes := leastLoaded.loadBytes + leastLoaded.loadBytes/loadToleranceDivisor + loadToleranceEntries*entryBytes
	switch {
	case proposer != nil && p.followers.mayForward(proposer) && proposer.loadBytes <= maxLoadBytes:
		return proposer
	case p.leaderLoadBytes < leastLoaded.loadBytes && p.hasSpareCapacity && !p.followers.hasRunningExcluded():
		return nil
	}
	return leastLoaded
}

func (p *forwardingPlanner) sendOrder(plan *entryPlan, to uint64, order *forwardOrder) {
	p.outbox.addWithData(to, appendOrderHeader(p.outbox.newFrame(frameForwardOrder, order.getHeaderSizeBound()), order), order.data)
	plan.holders = append(append(plan.holders, to), order.targets...)
	p.leaderLoadBytes += len(order.data)
}

// replaceEntries puts references into message, if it is an append whose receiver gets copies of its entries.
func (p *forwardingPlanner) replaceEntries(message *raft.Message) {
	follower := p.followers.find(message.To)
	if follower == nil || message.Type != raft.MessageAppend || len(message.Entries) == 0 {
		return
	}
	follower.sentIndex = message.Index + uint64(len(message.Entries))
	if p.plans.Len() > 0 {
		message.Entries = slices.Clone(message.Entries) // The original aliases the log.
	}
	for index, entry := range message.Entries {
		if plan := p.findPlan(entry.Index); plan != nil && plan.entry == entry && slices.Contains(plan.holders, follower.id) {
			message.Entries[index] = &plan.reference
		}
		p.leaderLoadBytes += len(message.Entries[index].Data)
	}
}

// receiveCopyRequest sends the entry that payload names, unless the leader no longer sends it by reference.
func (p *forwardingPlanner) receiveCopyRequest(from uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	key := readEntryKey(reader)
	err, plan, receiver := reader.Finish(), p.findPlan(key.index), p.followers.find(from)
	if err != nil || plan == nil || receiver == nil || key.index <= p.status.BaseIndex {
		return err
	}
	if key != (entryKey{p.config.Raft.Incarnation, plan.entry.Term, key.index}) || slices.Contains(plan.receivers, from) {
		return nil
	}
	forwarder := p.followers.find(plan.forwarder)
	if forwarder != nil && !slices.Contains(plan.requesters, from) {
		plan.requesters = append(plan.requesters, from)
		p.followers.recordLateCopy(forwarder, receiver)
	}
	// Otherwise the copy is probably in a queue, and a second one would lengthen the queues. The follower asks again.
	isLost := forwarder == nil || !p.followers.mayForward(forwarder) || !p.followers.isIncluded(receiver)
	if isLost || p.hasSpareCapacity && p.followers.getFreeWindowBytes(receiver) > 0 {
		p.outbox.addWithData(from, appendEntryKey(p.outbox.newFrame(frameEntryCopy, maxEntryKeyBytes), key), plan.entry.Data)
		plan.receivers = append(plan.receivers, from)
		p.leaderLoadBytes += plan.byteCount
		p.counters.Supplied++
	}
	return nil
}
