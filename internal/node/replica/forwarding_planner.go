package replica

import (
	"cmp"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// A member distributes its own entries unless its load exceeds the lowest by a loadToleranceDivisor-th, plus loadToleranceEntries.
	loadToleranceDivisor = 4
	loadToleranceEntries = 8
	// A forwarder is avoided while its lateCount is above lateCountFactor times the median, plus a half. A delay that
	// most share comes from the load or from the receiver, and would grow if fewer members carried the entries.
	lateCountFactor = 4
	// lateCountDecay applies at each tick. It halves in about 250 ms.
	lateCountDecay = 0.97
)

// forwardingPlanner is the leader's part of forwarding.go. It selects the member that sends each entry to the voters.
type forwardingPlanner struct {
	*stepState
	links    *links
	outbox   *outbox
	counters *ForwardingCounters

	plannerTerm
}

// plannerTerm is the state of a forwardingPlanner for one term.
type plannerTerm struct {
	egress egressMonitor
	// followers has the other voters as of the last tick.
	followers []plannedFollower
	// leaderLoadBytes is plannedFollower.loadBytes for this member.
	leaderLoadBytes int
	// plans is in order of index, and plannedBytes is the size of its entries.
	plans        pool.Queue[*entryPlan]
	plannedBytes int
}

type plannedFollower struct {
	id uint64
	// loadBytes estimates the entries and proposals that the follower has sent. It decays over egressDecayTicks.
	loadBytes int
	// lateCount counts the requests for copies of its entries that a commit waited for. It decays by lateCountDecay.
	lateCount float64
	// targetDeadline is forwardingWindow after it was last sent the end of the log. From then on, copies would not reach it in time.
	targetDeadline time.Duration
	mayForward     bool
}

// entryPlan describes an entry that some followers get by reference.
type entryPlan struct {
	// entry has valid Data while it is above Status.BaseIndex.
	entry     *raft.Entry
	byteCount int
	createdAt time.Duration
	forwarder uint64
	// holders get reference instead of entry.
	holders       []uint64
	reference     raft.Entry
	referenceData [entryReferenceBytes]byte
}

// startTerm discards the state of the previous term. With isInherited, its leader needed forwarding, and so will this one.
func (p *forwardingPlanner) startTerm(isInherited bool) {
	p.plannerTerm = plannerTerm{}
	if isInherited && p.isLeader() {
		p.egress.startHold(p.now)
	}
}

// update runs at each tick.
func (p *forwardingPlanner) update(isCPUCongested bool) {
	if !p.isLeader() || !p.hasCommittedVersion4.Load() {
		return
	}
	p.updateFollowers()
	wasActive, queueCount := p.egress.isActive(p.now), 0
	for _, follower := range p.followers {
		maxAge := p.config.Forwarding.MaxEgressDelay + 2*p.links.monitor.GetRecentMinRoundTrip(follower.id)
		peer, _ := p.links.monitor.GetPeer(p.now, follower.id)
		if !wasActive && (isCPUCongested || peer.Report.IsCPUCongested) {
			maxAge += congestedCPUEgressDelay
		}
		if peer.IsHeard && p.links.getUnacknowledgedAge(follower.id) > maxAge {
			queueCount++
		}
	}
	p.egress.update(p.now, len(p.followers) > 1 && 2*queueCount > len(p.followers), p.config.Forwarding.MinBytesPerSecond)
	if !wasActive && p.egress.isActive(p.now) {
		p.logger.Info("the links to the followers have a queue; followers now forward entries")
	}
	p.leaderLoadBytes -= p.leaderLoadBytes / egressDecayTicks
	p.trimPlans()
}

func (p *forwardingPlanner) updateFollowers() {
	configuration := p.status.Configuration
	p.followers = slices.DeleteFunc(p.followers, func(follower plannedFollower) bool { return !configuration.IsVoter(follower.id) })
	for _, member := range configuration.Members {
		if member.ID != p.id && !member.IsLearner && p.findFollower(member.ID) == nil {
			p.followers = append(p.followers, plannedFollower{id: member.ID})
		}
	}
	if !p.egress.isActive(p.now) && p.egress.queueTickCount == 0 || len(p.followers) == 0 {
		return
	}
	slices.SortStableFunc(p.followers, func(a, b plannedFollower) int { return cmp.Compare(a.lateCount, b.lateCount) })
	maxLateCount := lateCountFactor*p.followers[(len(p.followers)-1)/2].lateCount + 0.5
	for index := range p.followers {
		follower := &p.followers[index]
		peer, _ := p.links.monitor.GetPeer(p.now, follower.id)
		follower.mayForward = peer.IsHeard && p.links.getNextHop(follower.id) == follower.id && follower.lateCount <= maxLateCount
		follower.lateCount *= lateCountDecay
		follower.loadBytes -= follower.loadBytes / egressDecayTicks
	}
}

func (p *forwardingPlanner) findFollower(id uint64) *plannedFollower {
	index := slices.IndexFunc(p.followers, func(follower plannedFollower) bool { return follower.id == id })
	if index < 0 {
		return nil
	}
	return &p.followers[index]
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
		p.egress.demandBytes += byteCount * len(p.followers)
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
	proposer := p.findFollower(header.Member)
	if proposer != nil {
		proposer.loadBytes += len(entry.Data)
		if state.HasSkippedCommand(entry.Data) || p.now >= proposer.targetDeadline {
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
		for index := range p.followers {
			if follower := &p.followers[index]; follower != forwarder && follower != proposer && p.now < follower.targetDeadline {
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
	isCandidate := func(follower *plannedFollower) bool { return follower.mayForward && p.now < follower.targetDeadline }
	var leastLoaded *plannedFollower
	for index := range p.followers {
		if follower := &p.followers[index]; isCandidate(follower) && (leastLoaded == nil || follower.loadBytes < leastLoaded.loadBytes) {
			leastLoaded = follower
		}
	}
	if leastLoaded == nil {
		return nil
	}
	maxLoadBytes := leastLoaded.loadBytes + leastLoaded.loadBytes/loadToleranceDivisor + loadToleranceEntries*entryBytes
	switch {
	case proposer != nil && isCandidate(proposer) && proposer.loadBytes <= maxLoadBytes:
		return proposer
	case p.leaderLoadBytes < leastLoaded.loadBytes && !p.egress.isCongested():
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
	follower := p.findFollower(message.To)
	if follower == nil || message.Type != raft.MessageAppend || len(message.Entries) == 0 {
		return
	}
	if message.Index+uint64(len(message.Entries)) == p.status.LastIndex {
		follower.targetDeadline = p.now + forwardingWindow
	}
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
	err, plan := reader.Finish(), p.findPlan(key.index)
	if err != nil || plan == nil || key != (entryKey{p.config.Raft.Incarnation, plan.entry.Term, key.index}) || key.index <= p.status.BaseIndex {
		return err
	}
	if forwarder := p.findFollower(plan.forwarder); forwarder != nil && key.index > p.status.CommitIndex {
		forwarder.lateCount++
	}
	p.outbox.addWithData(from, appendEntryKey(p.outbox.newFrame(frameEntryCopy, maxEntryKeyBytes), key), plan.entry.Data)
	p.leaderLoadBytes += plan.byteCount
	p.counters.Supplied++
	return nil
}
