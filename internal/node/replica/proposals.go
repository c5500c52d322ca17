package replica

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// maxBatchBytes is the size from which a batch takes no more commands.
	maxBatchBytes = 256 << 10
	// maxSentBytes bounds the batches that this member has sent and not applied.
	// The rest wait here, where they can still be shed or redirected, and where
	// they neither fill the leader's links nor are sent again after an election.
	maxSentBytes = 4 << 20
	// maxUnsyncedBudget bounds how far the local unsynced entries widen that
	// window. They have left the network, so slow syncs alone shed nothing.
	maxUnsyncedBudget = 64 << 20
	// The window is also limited to minSentBytes plus what commits in commitDelayTarget.
	// A batch that is sent cannot be shed, so it must commit within its caller's timeout.
	minSentBytes      = 1 << 20
	commitDelayTarget = 800 * time.Millisecond
	// Commits from minSlowCommit on that show no queue open the window slowCommitGrowthFactor times as fast.
	minSlowCommit          = 200 * time.Millisecond
	slowCommitGrowthFactor = 8
	// maxQueueDelay is the wait for that window beyond which new commands are shed,
	// and maxQueueAge the wait beyond which the waiting ones are.
	maxQueueDelay = time.Second
	maxQueueAge   = 1500 * time.Millisecond
	// minOutageDuration is the stall of the commit path from which a failure, and not load, is its cause.
	minOutageDuration = 700 * time.Millisecond
	// resendInterval is how long a request waits before it is sent to the same
	// leader again. The leader drops requests only when its queues are full.
	resendInterval = 500 * time.Millisecond
)

type proposal struct {
	command state.Command
	done    func(state.Result, error)
	caller  Caller
}

// batch is the unit of replication and deduplication. It is one log entry.
type batch struct {
	requests     []proposal
	commandBytes int
	// header and frameBytes are zero until the batch is first sent. From then on it may commit.
	header            state.BatchHeader
	frameBytes        int
	createdAt, sentAt time.Duration
	// appendedIndex and appendedTerm are those of the latest entry of this batch in the local log, or 0.
	// Only a change of term can lose that entry.
	appendedIndex, appendedTerm uint64
	// isExpiry is set for the leader's expiry of leases, which is never shed and waits for no window. One is pending at a time.
	isExpiry bool
}

// proposals holds this member's batches until they are applied.
type proposals struct {
	*stepState
	inbox   *inbox
	serving *serving
	links   *links
	outbox  *outbox
	clocks  *peerClocks
	route   *leaderRoute

	// unsent, nextSequence and commands, which is scratch space, belong to Step.
	unsent       []*batch
	nextSequence uint64
	commands     []state.Command
	// progressAt is the last Step in which the commit path was not stalled, and outageAt the
	// last in which it had been for minOutageDuration. They belong to Step too.
	progressAt, outageAt time.Duration
	// backlogAt is the last Step in which a batch from before outageAt was unsent, and commitIndex is that of the previous Step. They belong to Step too.
	backlogAt   time.Duration
	commitIndex uint64
	// resumeIndex is the leader's commit index when this member last found a leader, and
	// hasLeader says whether it had one in the previous Step. They belong to Step too.
	resumeIndex uint64
	hasLeader   bool
	// leaderSeenAt is the last Step with a leader, or 0, and leaderSeenTerm its term. They and resumeQuery belong to Step too.
	leaderSeenAt   time.Duration
	leaderSeenTerm uint64
	resumeQuery    resumeQuery

	// mutex guards sent, which the applier shares. It is in order of sequence.
	mutex sync.Mutex
	sent  []*batch
	// sentBytes is the size of the frames in sent.
	sentBytes int
	// recentBytes is the size of the applied frames, decaying with the time constant commitDelayTarget.
	recentBytes int
	// tickTime is the time of the last tick, and leastLatency that of the fastest batch since none was in flight.
	tickTime, leastLatency time.Duration
	// isWindowFull is set while unsent batches wait for the completion of a sent one.
	isWindowFull bool
}

// getQueueDelay returns how long pending has waited under the current leader. An election is not overload,
// and neither is the silence before it, the backlog of an outage, or the time in which congestion windows grow if all members are far apart.
func (p *proposals) getQueueDelay(pending *batch) time.Duration {
	if p.status.Leader == 0 {
		return 0
	}
	growthTime := min(p.serving.signals.GetWindowGrowthTime(), maxQueueAge)
	return p.now - max(pending.createdAt, p.leaderChangedAt, p.outageAt, p.backlogAt) - growthTime
}

// decayRecentBytes runs at each tick.
func (p *proposals) decayRecentBytes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recentBytes -= p.recentBytes / int(commitDelayTarget/TickInterval)
	p.tickTime = p.now
	if len(p.sent) == 0 {
		p.leastLatency = 0
	}
}

// getWindowGrowth returns what the commit of finished adds to recentBytes. A small batch that took long, but no longer
// than the one that found the path idle, shows slow syncs or a long link instead of a queue. It requires proposals.mutex.
func (p *proposals) getWindowGrowth(finished *batch) int {
	latency := max(p.tickTime-finished.sentAt, 1)
	p.leastLatency = min(cmp.Or(p.leastLatency, latency), latency)
	if p.isWindowFull && finished.frameBytes < maxBatchBytes && latency >= minSlowCommit && latency <= p.leastLatency+p.leastLatency/8 {
		return slowCommitGrowthFactor * finished.frameBytes
	}
	return finished.frameBytes
}

func (p *proposals) accept(requests []proposal) {
	isOverloaded := len(p.unsent) > 0 && p.getQueueDelay(p.unsent[0]) > maxQueueDelay
	requests = slices.DeleteFunc(requests, p.acceptExpiry)
	if isOverloaded {
		for _, request := range requests {
			p.inbox.finishProposal(request, state.Result{}, rpctypes.ErrGRPCRequestTooManyRequests)
		}
		return
	}
	for len(requests) > 0 {
		count, byteCount := 0, 0
		for count < len(requests) && byteCount < maxBatchBytes {
			requests[count].caller.limitDeadline(p.now + p.config.RequestTimeout)
			byteCount += len(requests[count].command)
			count++
		}
		p.unsent = append(p.unsent, &batch{requests: slices.Clone(requests[:count]), commandBytes: byteCount, createdAt: p.now})
		requests = requests[count:]
	}
}

// acceptExpiry puts request first in the queue, and returns true, if it is an expiry.
func (p *proposals) acceptExpiry(request proposal) bool {
	if !request.command.IsLeaseExpiry() {
		return false
	}
	request.caller.limitDeadline(p.now + p.config.RequestTimeout)
	p.unsent = slices.Insert(p.unsent, 0, &batch{requests: []proposal{request}, createdAt: p.now, isExpiry: true})
	return true
}

// detectOutage also counts a stall of commits over working links, as when most disks hang.
func (p *proposals) detectOutage() {
	if !p.links.isCommitPathStalled && (p.status.CommitIndex != p.commitIndex || p.status.CommitIndex == p.status.LastIndex) {
		p.progressAt = p.now
	} else if p.now-p.progressAt >= minOutageDuration {
		p.outageAt = p.now
	}
	p.commitIndex = p.status.CommitIndex
	if len(p.unsent) > 0 && p.unsent[0].createdAt < p.outageAt {
		p.backlogAt = p.now
	}
}

// send sends new batches to the leader, and sent ones again if they may be lost.
func (p *proposals) send(isImporting bool) {
	p.detectOutage()
	if p.serving.mode == routing.ModeUnavailable || isImporting || p.route.isDiverting() && p.countSent() > 0 {
		p.failUnsent(func(*batch) bool { return true }, apierror.ErrRedirect)
	}
	p.updateResumeIndex()
	if !p.hasLeader {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.sent) > 0 && p.route.needsResend(p.sent[0].sentAt) {
		p.resendBatches()
	}
	// The outcome of a batch that enters a stalled link may never be known. One
	// that waits here can still be redirected.
	if len(p.sent) > 0 && p.links.isCommitPathStalled {
		return
	}
	if p.mayNeedImport() || p.awaitsResumeQuery() {
		p.outageAt = p.now // The wait is not overload.
		return
	}
	windowBytes := min(maxSentBytes+min(p.status.UnsyncedBytes, maxUnsyncedBudget), minSentBytes+p.recentBytes)
	for len(p.unsent) > 0 && (p.sentBytes < windowBytes || p.unsent[0].isExpiry) && !p.awaitsNotice(p.unsent[0]) {
		pending := p.unsent[0]
		p.unsent[0], p.unsent = nil, p.unsent[1:]
		p.removeAbandoned(pending)
		if len(pending.requests) == 0 {
			continue
		}
		pending.header = p.newBatchHeader()
		p.nextSequence++
		p.sent = append(p.sent, pending)
		p.config.Timeline.Record(timeline.Event{Kind: timeline.BatchSent, ID: pending.header.Sequence})
		p.sendBatch(pending)
		p.sentBytes += pending.frameBytes
	}
	p.isWindowFull = len(p.unsent) > 0
}

// mayNeedImport reports whether a follower still lacks entries that committed while it had no leader.
// The leader may have trimmed them, and an import makes the outcome of every sent batch unknown.
func (p *proposals) mayNeedImport() bool {
	return p.status.Role != raft.RoleLeader && p.status.CommitIndex < min(p.resumeIndex, p.status.LeaderCommitIndex)
}

// resendBatches repeats the batches that the current leader may not have. The
// others only await slow disks, and their copies would fill the leader's links.
func (p *proposals) resendBatches() {
	isDue := false
	for _, pending := range p.sent {
		if pending.appendedTerm == p.status.Term {
			continue
		}
		isDue = isDue || p.route.needsResend(pending.sentAt)
		if !isDue {
			return
		}
		p.sendBatch(pending)
	}
}

// markAppended records which of entries are batches of incarnation.
func (p *proposals) markAppended(entries []*raft.Entry, incarnation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries {
		header, err := state.DecodeBatchHeader(entry.Data)
		if entry.Type != raft.EntryCommand || err != nil || header.Incarnation != incarnation {
			continue
		}
		if index, isPending := p.findSent(header.Sequence); isPending {
			p.sent[index].appendedIndex, p.sent[index].appendedTerm = entry.Index, entry.Term
		}
	}
}

func (p *proposals) findSent(sequence uint64) (index int, isPending bool) {
	return slices.BinarySearchFunc(p.sent, sequence, func(pending *batch, sequence uint64) int { return cmp.Compare(pending.header.Sequence, sequence) })
}

// newBatchHeader returns the header of the next batch. It requires proposals.mutex.
func (p *proposals) newBatchHeader() state.BatchHeader {
	header := state.BatchHeader{
		Member: p.id, Incarnation: p.config.Raft.Incarnation, Sequence: p.nextSequence, Floor: p.nextSequence,
		AppliedIndex: p.applied.Index, HasChecksum: true,
	}
	if len(p.sent) > 0 {
		header.Floor = p.sent[0].header.Sequence
	}
	return header
}

// sendBatch encodes pending for each transmission, so that no frame outlives a Step. It
// requires proposals.mutex, because the callers reuse the commands of a completed batch.
func (p *proposals) sendBatch(pending *batch) {
	frame := p.encodeProposal(pending)
	pending.sentAt, pending.frameBytes = p.now, cmp.Or(pending.frameBytes, len(frame))
	p.route.sendProposal(frame)
}

// complete delivers the results of the batch with sequence, unless it was abandoned.
func (p *proposals) complete(sequence uint64, results []state.Result) {
	p.mutex.Lock()
	index, isPending := p.findSent(sequence)
	if !isPending {
		p.mutex.Unlock()
		return
	}
	finished := p.sent[index]
	if index == 0 {
		p.sent[0], p.sent = nil, p.sent[1:]
	} else {
		p.sent = slices.Delete(p.sent, index, index+1)
	}
	if p.isWindowFull {
		p.inbox.wake.notify()
	}
	p.sentBytes -= finished.frameBytes
	p.recentBytes += p.getWindowGrowth(finished)
	p.mutex.Unlock()
	for i, request := range finished.requests {
		if errors.Is(results[i].Err, state.ErrSkipped) {
			p.inbox.repeatProposal(request)
		} else {
			p.inbox.finishProposal(request, results[i], nil)
		}
	}
}

func (p *proposals) countSent() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.sent)
}

func (p *proposals) failUnsent(isSelected func(*batch) bool, err error) {
	p.unsent = p.failBatches(p.unsent, isSelected, err)
}

// failSent abandons batches whose outcome is unknown.
func (p *proposals) failSent(isSelected func(*batch) bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sent, p.sentBytes = p.failBatches(p.sent, isSelected, err), 0
	for _, pending := range p.sent {
		p.sentBytes += pending.frameBytes
	}
}

func (p *proposals) failBatches(batches []*batch, isSelected func(*batch) bool, err error) []*batch {
	return slices.DeleteFunc(batches, func(pending *batch) bool {
		if !isSelected(pending) {
			return false
		}
		for _, request := range pending.requests {
			p.inbox.finishProposal(request, state.Result{}, err)
		}
		return true
	})
}

// failExpired ends the batches that are older than Config.RequestTimeout, and sheds the unsent ones beyond maxQueueAge.
func (p *proposals) failExpired() {
	p.failUnsent(func(pending *batch) bool { return !pending.isExpiry && p.getQueueDelay(pending) > maxQueueAge }, rpctypes.ErrGRPCRequestTooManyRequests)
	isExpired := func(pending *batch) bool { return p.now > p.getDeadline(pending) }
	p.failUnsent(isExpired, rpctypes.ErrGRPCTimeout)
	p.failSent(isExpired, rpctypes.ErrGRPCTimeout)
}
