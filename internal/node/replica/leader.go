package replica

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/apply"
)

const (
	// maxBacklogBytes bounds the batches that the leader has received and cannot
	// append yet, and maxLeaderQueries the queries that it has not answered.
	// It drops what exceeds them, and the senders send it again.
	maxBacklogBytes  = 256 << 20
	maxLeaderQueries = 1 << 16
)

// leaderRole serves the proposals and queries of all members, this one included, while this member is the leader.
type leaderRole struct {
	*stepState
	applier *apply.Applier
	core    *raft.Core
	links   *links
	outbox  *outbox
	clocks  *peerClocks
	leases  *leaseDeadlines
	// respondLocally receives the responses to this member's own queries.
	respondLocally func(queryResponse)

	leadership
}

// leadership is the state of a leader for one term.
type leadership struct {
	backlog      []backlogBatch
	backlogBytes int
	// receivedBatches has an element for each member that has proposed in this term.
	receivedBatches map[uint64]receivedPrefix
	// queries is in order of arrival, and so of round.
	queries []leaderQuery
	// changes has an element for each process that has requested one in this term.
	changes []leaderChange
	// lostHistoryAt, if not 0, is the running time since which no member has had complete history.
	lostHistoryAt time.Duration
	// nextAnnouncementAt paces announceConfiguration.
	nextAnnouncementAt time.Duration
}

// receivedPrefix says that each batch of incarnation below nextSequence is in the
// backlog or the log, or is no longer pending on its member.
type receivedPrefix struct {
	incarnation, nextSequence uint64
	// expiredSequence is the highest one that was dropped at its deadline. Batches up to it are an exception.
	expiredSequence uint64
}

type backlogBatch struct {
	header    state.BatchHeader
	buffer    *pool.Buffer
	deadlines batchDeadlines
	// receivedBytes is the length of buffer before skipExpired.
	receivedBytes int
}

type leaderQuery struct {
	queryRequest
	from uint64
	// round is 0 until startRequests.
	round uint64
	// index is 0 until round is confirmed.
	index uint64
	// receivedAt limits how long the query waits for the sender's log to match.
	receivedAt time.Duration
}

func (l *leaderRole) receiveProposal(payload []byte, deadlines batchDeadlines) error {
	header, err := state.DecodeBatchHeader(payload)
	if err == nil && l.isLeader() {
		l.clocks.supplyClock(header.Member, deadlines.earliest)
		// Without this leader's clock every command would be skipped and proposed again at once. The sender repeats the batch with a sample.
		if deadlines.earliest != expiredDeadline {
			l.addToBacklog(header, payload, deadlines)
		}
		l.outbox.sendHeartbeatsAfterCopy(len(payload))
	}
	return err
}

// addToBacklog drops a batch that it has already received. Members repeat batches
// when commits are slow, and appending the copies would make commits slower still.
// After a lost batch, the following ones can be appended once more.
func (l *leadership) addToBacklog(header state.BatchHeader, data []byte, deadlines batchDeadlines) {
	prefix := l.receivedBatches[header.Member]
	if prefix.incarnation != header.Incarnation {
		prefix = receivedPrefix{incarnation: header.Incarnation}
	}
	prefix.nextSequence = max(prefix.nextSequence, header.Floor)
	if header.Sequence > prefix.expiredSequence && header.Sequence < prefix.nextSequence || l.backlogBytes >= maxBacklogBytes {
		return
	}
	if header.Sequence == prefix.nextSequence {
		prefix.nextSequence++
	}
	if l.receivedBatches == nil {
		l.receivedBatches = map[uint64]receivedPrefix{}
	}
	l.receivedBatches[header.Member] = prefix
	l.backlog, l.backlogBytes = append(l.backlog, backlogBatch{header, pool.Clone(data), deadlines, len(data)}), l.backlogBytes+len(data)
}

// markExpired makes addToBacklog accept another copy of the batch with header.
func (l *leadership) markExpired(header state.BatchHeader) {
	if prefix := l.receivedBatches[header.Member]; prefix.incarnation == header.Incarnation {
		prefix.expiredSequence = max(prefix.expiredSequence, header.Sequence)
		l.receivedBatches[header.Member] = prefix
	}
}

func (l *leaderRole) enqueueQuery(from uint64, request queryRequest) {
	if request.kind == queryChange {
		l.enqueueChange(from, request)
	} else if len(l.queries) < maxLeaderQueries {
		l.queries = append(l.queries, leaderQuery{queryRequest: request, from: from, receivedAt: l.now})
	}
}

// startRequests appends the backlog and starts a round for the new queries. It
// reports whether there were any.
func (l *leaderRole) startRequests() bool {
	hasQueries := false
	for i := len(l.queries) - 1; i >= 0 && l.queries[i].round == 0; i-- {
		l.queries[i].round, hasQueries = l.core.RequestConfirmation(), true
	}
	removedCount := 0
	for index := range l.backlog {
		pending := &l.backlog[index]
		if l.isProposerRemoved(pending.header) || !pending.skipExpired(l.clocks.readClock()) {
			l.markExpired(pending.header)
		} else if l.applier.IsFull() || l.core.Propose(pending.buffer.Data) != nil {
			break
		} else {
			l.core.RecordProposer(pending.header.Member, l.config.RequestTimeout)
		}
		l.outbox.sendHeartbeatsAfterCopy(len(pending.buffer.Data))
		removedCount, l.backlogBytes = removedCount+1, l.backlogBytes-pending.receivedBytes
		pending.buffer.Release()
	}
	l.backlog = slices.Delete(l.backlog, 0, removedCount)
	return hasQueries || removedCount > 0
}

// advance continues membership changes and lease expiry.
func (l *leaderRole) advance(isTick bool) {
	if !l.isLeader() {
		return
	}
	l.advanceChanges()
	l.announceConfiguration()
	l.leases.startTermIfApplied()
	if !isTick {
		return
	}
	l.leases.pollQuorum()
	l.leases.updateCarriers(l.links.monitor)
	l.sendRenewalNotices()
	if l.leases.isExpiryDue() {
		// Renewals that have arrived get this round too, and so precede the expiry.
		l.startRequests()
		l.leases.startExpiry()
	}
}

// advanceChanges appends membership changes, and answers those that are committed.
func (l *leaderRole) advanceChanges() {
	for i := range l.changes {
		pending := &l.changes[i]
		if pending.response != nil || l.now-pending.receivedAt >= l.config.RequestTimeout {
			continue
		}
		var rejection error
		if pending.index == 0 && l.clocks.readClock() <= l.ConvertToLocalClock(pending.deadline) {
			rejection = l.proposeChange(pending)
		}
		status := l.core.Status()
		// A second voter cannot commit its own addition before it is started, and the
		// operator starts it after the response. No other leader can overwrite the entry.
		addsSecondVoter := pending.change.Type == raft.ChangeAdd && status.Configuration.CountVoters() == 2 &&
			status.Configuration.IsVoter(pending.change.Member.ID)
		switch {
		case rejection != nil || pending.index != 0 && pending.index <= status.CommitIndex:
			pending.response = &queryResponse{id: pending.id, index: pending.index, rejection: rejection}
		case addsSecondVoter && pending.index != 0 && pending.index <= status.DurableIndex:
			pending.response = &queryResponse{id: pending.id}
		default:
			continue
		}
		l.sendResponse(pending.from, *pending.response)
	}
}

// respondToConfirmedQueries answers the queries whose round a quorum has confirmed.
func (l *leaderRole) respondToConfirmedQueries() {
	if !l.isLeader() || len(l.queries) == 0 && l.leases.expiry == nil {
		return
	}
	round, index := l.core.GetConfirmation()
	remaining := l.queries[:0]
	for _, pending := range l.queries {
		if pending.index == 0 && pending.round != 0 && pending.round <= round {
			pending.index = index
		}
		if !l.respondToQuery(pending) {
			remaining = append(remaining, pending)
		}
	}
	clear(l.queries[len(remaining):])
	l.queries = remaining
	if l.leases.expiry != nil {
		l.leases.advanceExpiry(round, index)
	}
}

// respondToQuery returns false if pending must wait.
func (l *leaderRole) respondToQuery(pending leaderQuery) bool {
	if pending.kind != queryRenewLease && !l.core.HasMatchingPrefix(pending.from) {
		// The sender may have reached the index with entries that a recovery gave up.
		return l.now-pending.receivedAt >= l.config.RequestTimeout
	}
	if l.isAuthOutdated(pending.authStamp) {
		// A rejection needs no round. A response repeats this check once every entry up to its read index is known.
		l.sendResponse(pending.from, queryResponse{id: pending.id, rejection: ErrAuthOutdated})
		return true
	}
	response, hasResponse := queryResponse{id: pending.id, index: max(pending.index, l.applied.Index)}, pending.index != 0
	if hasResponse && pending.kind != queryRead {
		response.responses, hasResponse = l.leases.respondToQuery(pending)
	}
	if hasResponse {
		l.sendResponse(pending.from, response)
	}
	return hasResponse
}

func (l *leaderRole) sendResponse(to uint64, response queryResponse) {
	if to == l.id {
		l.respondLocally(response)
		return
	}
	frame := l.outbox.newResponseFrame(response)
	l.outbox.add(to, frame)
	// A renewal does not need the entries that a slow link has yet to deliver.
	if count := len(response.responses); count > 0 && count <= maxDatagramRenewals && l.links.getUnacknowledgedAge(to) >= resendInterval {
		l.outbox.sendDatagram(to, frame)
	}
}

// announceConfiguration sends the leader's configuration to the members that need an import.
func (l *leaderRole) announceConfiguration() {
	if l.now < l.nextAnnouncementAt {
		return
	}
	l.nextAnnouncementAt = l.now + announceInterval
	for _, progress := range l.core.AppendProgress(nil) {
		if progress.NeedsSnapshot && progress.IsActive {
			l.outbox.add(progress.ID, sealFrame(raft.AppendConfiguration(l.outbox.newFrame(frameConfiguration, 0), l.status.Configuration)))
		}
	}
}
