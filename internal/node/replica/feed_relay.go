package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// A fed learner sends its proposals, reads and renewals to its source, which passes them toward the leader. The invariants are:
//
//   - A proposal travels unchanged, with its sequence number and its deadlines on the leader's clock. A source keeps no copy.
//   - A source merges queries only into a batch that it has not sent. So the leader confirms each with a round that begins after it arrived.
//   - A read index says nothing about a log with entries that a recovery gave up. The leader checks the member that asks it, and each
//     learner checks itself against the term of its source. That term is not before any recovery in the leader's log.
//   - The learner repeats what is lost, and everything when its route to the leader changes at any hop.

const (
	// minRelayInterval is the time between two batches of a kind while earlier ones are unanswered.
	minRelayInterval = time.Millisecond
	// maxRelayedQueries bounds the queries of other members that a source holds, each lease counting as one.
	maxRelayedQueries = 1 << 18
)

// relayedQuery is a subscriber's batch within a relayBatch.
type relayedQuery struct {
	from, id   uint64
	leaseCount int
}

// relayBatch merges reads, or renewals with one auth stamp.
type relayBatch struct {
	request   queryRequest
	parts     []relayedQuery
	isSent    bool
	createdAt time.Duration
}

func (b *relayBatch) countQueries() int { return len(b.parts) + len(b.request.leaseIDs) }

// feedRelay carries the requests of subscribers while this member does not lead.
type feedRelay struct {
	*stepState
	core   *raft.Core
	outbox *outbox
	route  *leaderRoute

	// batches is in order of creation, and queryCount is the sum of their countQueries.
	batches    []*relayBatch
	queryCount int
	// answeredCreationTime is the latest createdAt of an answered batch.
	answeredCreationTime time.Duration
	// hasProposals is set from relayProposal to the next send.
	hasProposals bool
	// sentAt is when a batch of each kind was last sent for the first time.
	sentAt [queryRenewLease + 1]time.Duration
}

// isRelayed reports whether a query of kind goes through a source. The other kinds are rare.
func (k queryKind) isRelayed() bool { return k == queryRead || k == queryRenewLease }

// relaysFor reports whether this member passes on the requests of the member with id.
func (f *feedRelay) relaysFor(id uint64) bool { return !f.isLeader() && f.peers.MayFeed(f.id, id) }

// relayProposal passes on the frame with kind and payload. It drops the frame while the link has a backlog, which the
// learner cannot see. Its repetitions would otherwise fill the queue in which this member's acknowledgements wait.
func (f *feedRelay) relayProposal(kind frameKind, payload []byte) {
	if upstream := f.getUpstream(); upstream != 0 && f.route.links.getUnacknowledgedAge(upstream) < resendInterval/2+2*f.route.monitor.GetRoundTrip(upstream) {
		f.outbox.add(upstream, sealFrame(append(f.outbox.newFrame(kind, len(payload)), payload...)))
		f.hasProposals = true
	}
}

func (f *feedRelay) addQuery(from uint64, request queryRequest) {
	if f.queryCount >= maxRelayedQueries {
		return
	}
	batch := f.ensureOpenBatch(request)
	batch.parts = append(batch.parts, relayedQuery{from, request.id, len(request.leaseIDs)})
	f.queryCount += 1 + len(request.leaseIDs)
	if request.kind == queryRenewLease {
		batch.request.leaseIDs = append(batch.request.leaseIDs, request.leaseIDs...)
		batch.request.carriers = append(batch.request.carriers, request.listCarriers(from)...)
	}
}

// ensureOpenBatch returns an unsent batch that can include request.
func (f *feedRelay) ensureOpenBatch(request queryRequest) *relayBatch {
	for _, batch := range slices.Backward(f.batches) {
		if !batch.isSent && batch.request.kind == request.kind && batch.request.authStamp == request.authStamp &&
			len(batch.request.leaseIDs)+len(request.leaseIDs) <= maxQueryBatchLength {
			return batch
		}
	}
	added := &relayBatch{request: queryRequest{id: f.route.newQueryID(), kind: request.kind, authStamp: request.authStamp}, createdAt: f.now}
	f.batches = append(f.batches, added)
	return added
}

// send sends the batches that are due, and drops those whose callers have timed out.
// It reports whether this Step has relayed a proposal, which starts a batch delay like the member's own.
func (f *feedRelay) send() (hasProposals bool) {
	hasProposals, f.hasProposals = f.hasProposals, false
	for len(f.batches) > 0 && f.now-f.batches[0].createdAt > f.config.RequestTimeout {
		f.removeBatch(0)
	}
	if f.status.Leader == 0 {
		return hasProposals
	}
	if f.resendsAll {
		f.core.ReportUpstreamReset()
	}
	var isWaiting [len(f.sentAt)]bool
	for _, batch := range f.batches {
		kind := batch.request.kind
		switch {
		case batch.isSent:
			isWaiting[kind] = f.now-f.sentAt[kind] < minRelayInterval
			if !f.resendsAll {
				continue
			}
		case isWaiting[kind]:
			continue
		default:
			f.sentAt[kind] = f.now
		}
		batch.isSent = true
		f.route.sendQuery(batch.request, false)
	}
	return hasProposals
}

// getQueryAge returns the age of the oldest batch that no later one has overtaken, or 0. An overtaken one is probably lost.
func (f *feedRelay) getQueryAge() time.Duration {
	for _, batch := range f.batches {
		if batch.createdAt > f.answeredCreationTime {
			return f.now - batch.createdAt
		}
	}
	return 0
}

func (f *feedRelay) removeBatch(index int) {
	f.queryCount -= f.batches[index].countQueries()
	f.batches = slices.Delete(f.batches, index, index+1)
}

// handleResponse ignores the responses to other queries. It does not wait for the local applier, because each learner waits for its own.
func (f *feedRelay) handleResponse(response queryResponse) {
	index := slices.IndexFunc(f.batches, func(batch *relayBatch) bool { return batch.request.id == response.id })
	if index < 0 {
		return
	}
	responded, remaining := f.batches[index], response.responses
	f.removeBatch(index)
	f.answeredCreationTime = max(f.answeredCreationTime, responded.createdAt)
	for _, part := range responded.parts {
		count := min(part.leaseCount, len(remaining))
		response.id, response.responses, remaining = part.id, remaining[:count], remaining[count:]
		frame := binary.AppendUvarint(f.outbox.newFrame(frameRelayedResponse, 32+4*count), f.status.Term)
		f.outbox.add(part.from, sealFrame(appendQueryResponse(frame, response)))
	}
}

// updateFeed tells the core how this member and its source keep up. It runs once per tick.
func (r *Replica) updateFeed() {
	r.core.SetCommitPathStalled(r.links.isCommitPathStalled)
	r.core.SetQueryAge(max(r.queries.getRelayedAge(), r.relay.getQueryAge()))
	if r.status.FeedSource == 0 {
		return
	}
	if r.config.Network.HasPartialReceipt(r.status.FeedSource) {
		r.core.ReportPartialFeed()
	}
	r.core.SetApplierFull(r.applier.IsFull())
	r.core.SetCPUCongested(r.environment.IsCPUCongested)
}

// getRelayedAge returns for how long the oldest query has waited for the source, or 0.
func (q *queries) getRelayedAge() time.Duration {
	for _, pending := range q.pending {
		if pending.isSent && pending.requests[0].kind.getSentKind().isRelayed() && !pending.usesDatagrams() {
			return q.now - pending.sentAt
		}
	}
	return 0
}

// ListGossipPeers returns the heard peers from which this member reads data that every member passes on. Across the
// boundary of a group of learners, those are only its source and its subscribers.
func (r *Replica) ListGossipPeers() (ids []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	subscribers := r.core.ListSubscribers()
	for _, peer := range r.monitor.ListPeers(r.now, nil) {
		if peer.IsReachable && (peer.IsFed == r.isFed() || peer.ID == r.status.FeedSource || slices.Contains(subscribers, peer.ID)) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}
