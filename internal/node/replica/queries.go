package replica

import (
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/node/apply"
)

const (
	// maxQueryBatchLength bounds the lease queries in one message.
	maxQueryBatchLength = 4096
	// maxDatagramRenewals and their answers fit in a datagram, also through a relay.
	maxDatagramRenewals = 128
)

// Answer is the result of a lease query. Both fields are 0 for an unknown lease.
type Answer struct {
	// TTL is the granted TTL in seconds.
	TTL       int64
	Remaining time.Duration
}

type queryKind byte

const (
	queryRead queryKind = iota
	queryRenewLease
	queryLeaseRemaining
	queryChange
	// queryAuthRead is sent as queryRead. See auth_reads.go.
	queryAuthRead
)

func (k queryKind) getSentKind() queryKind {
	if k == queryAuthRead {
		return queryRead
	}
	return k
}

// query is a request that the leader answers without a command entry. It can be sent any number
// of times, because it is idempotent or, as a membership change, follows the rules in changes.go.
type query struct {
	kind queryKind
	// usesDatagrams is set by RenewLeaseByDatagram.
	usesDatagrams bool
	leaseID       int64
	authStamp     auth.Stamp
	change        *raft.Change
	// caller is used only for a membership change.
	caller Caller
	done   func(Answer, error)
	answer Answer
}

// queryBatch is queries of one kind that arrived before the batch was first
// sent, so that the answer to any attempt is recent enough for all of them.
type queryBatch struct {
	id                uint64
	requests          []query
	isSent            bool
	createdAt, sentAt time.Duration
	inbox             *inbox
	// attempt is used only for a membership change.
	attempt changeAttempt
}

// queries holds this member's unanswered batches, oldest first.
type queries struct {
	nextID  uint64
	pending []*queryBatch
	inbox   *inbox
}

func (q *queries) addBatch(createdAt time.Duration) *queryBatch {
	q.nextID++
	added := &queryBatch{id: q.nextID, createdAt: createdAt, inbox: q.inbox}
	q.pending = append(q.pending, added)
	return added
}

func (r *Replica) acceptQueries(requests []query) {
	var open [queryAuthRead + 1]*queryBatch
	for _, request := range requests {
		request.caller.limitDeadline(r.now + r.config.RequestTimeout)
		current := open[request.kind]
		if current == nil || !current.canInclude(request) {
			current = r.queries.addBatch(r.now)
			open[request.kind] = current
		}
		current.requests = append(current.requests, request)
	}
}

func (b *queryBatch) canInclude(request query) bool {
	maxLength := maxQueryBatchLength
	if request.usesDatagrams {
		maxLength = maxDatagramRenewals
	}
	return request.kind != queryChange && request.usesDatagrams == b.usesDatagrams() && request.authStamp == b.requests[0].authStamp && len(b.requests) < maxLength
}

func (b *queryBatch) usesDatagrams() bool { return b.requests[0].usesDatagrams }

func (r *Replica) sendQueries() {
	r.applier.FinishAuthWaiters()
	if r.serving.mode == routing.ModeUnavailable {
		r.redirectQueries()
	} else if r.isDiverting() && r.isQuorumSilent() {
		r.failQueriesIf(func(pending *queryBatch) bool { return pending.requests[0].kind.getSentKind() == queryRead }, apierror.ErrRedirect)
	}
	if r.status.Leader == 0 {
		return
	}
	for _, pending := range r.queries.pending {
		if pending.requests[0].kind == queryChange && !r.prepareChange(pending) {
			continue
		}
		mayBeLost := pending.usesDatagrams() && r.now-pending.sentAt >= resendInterval
		if pending.isSent && !mayBeLost && !r.needsResend(pending.sentAt) {
			continue
		}
		pending.isSent, pending.sentAt = true, r.now
		request := pending.buildRequest()
		request.scope = changeScope{term: pending.attempt.term, incarnation: r.config.Raft.Incarnation}
		if request.kind == queryChange {
			request.deadline = r.convertToLeaderClock(pending.requests[0].caller.Deadline)
		}
		if r.isLeader() {
			r.enqueueQuery(r.id, request)
			continue
		}
		frame := r.newQueryFrame(request)
		if pending.usesDatagrams() {
			r.sendDatagram(r.status.Leader, frame)
		} else {
			r.outbox.add(r, r.status.Leader, frame)
		}
	}
}

func (r *Replica) newQueryFrame(request queryRequest) []byte {
	return sealFrame(appendQueryRequest(r.outbox.newFrame(frameQuery, 16+8*len(request.leaseIDs)), request))
}

func (b *queryBatch) buildRequest() queryRequest {
	first := b.requests[0]
	request := queryRequest{id: b.id, kind: first.kind.getSentKind(), change: first.change, authStamp: first.authStamp}
	if first.kind == queryRenewLease || first.kind == queryLeaseRemaining {
		request.leaseIDs = make([]int64, len(b.requests))
		for i := range b.requests {
			request.leaseIDs[i] = b.requests[i].leaseID
		}
	}
	return request
}

func (r *Replica) receiveAnswer(from uint64, payload []byte) error {
	response, err := decodeQueryResponse(payload)
	if err == nil && !r.recordClockAnswer(from, response) {
		r.handleAnswer(response)
	}
	return err
}

func (r *Replica) handleAnswer(response queryResponse) {
	r.proposals.recordResumeAnswer(response)
	index := slices.IndexFunc(r.queries.pending, func(pending *queryBatch) bool { return pending.id == response.id })
	if index < 0 {
		return
	}
	answered := r.queries.pending[index]
	r.queries.pending = slices.Delete(r.queries.pending, index, index+1)
	for i := range min(len(response.answers), len(answered.requests)) {
		answered.requests[i].answer = response.answers[i]
	}
	first := answered.requests[0]
	removesSelf := first.kind == queryChange && first.change.Type == raft.ChangeRemove && first.change.Member.ID == r.id
	if first.kind == queryRenewLease {
		r.repeatUndecidedRenewals(answered)
	}
	switch {
	case response.refusal != nil || first.kind == queryRenewLease || removesSelf:
		answered.Finish(response.refusal)
	case first.kind == queryAuthRead:
		r.applier.AddAuthWaiter(response.index, answered)
	default:
		r.applier.AddWaiter(response.index, answered)
	}
}

// Finish implements apply.Waiter.
func (b *queryBatch) Finish(err error) {
	for _, request := range b.requests {
		b.inbox.finishQuery(request, err)
	}
}

// failQueries ends the batches that were created before cutoff.
func (r *Replica) failQueries(cutoff time.Duration, err error) {
	r.failQueriesIf(func(pending *queryBatch) bool { return pending.createdAt < cutoff }, err)
}

// redirectQueries sends clients elsewhere. A membership change that was sent
// may take effect, so it stays until it is answered or the Replica stops.
func (r *Replica) redirectQueries() {
	r.failQueriesIf(func(pending *queryBatch) bool {
		return !pending.usesDatagrams() && (!pending.isSent || pending.requests[0].kind != queryChange)
	}, apierror.ErrRedirect)
	if r.stopError != nil {
		r.failQueries(math.MaxInt64, r.stopError)
	}
}

func (r *Replica) failQueriesIf(isSelected func(*queryBatch) bool, err error) {
	var failed []*queryBatch
	take := func(pending *queryBatch) bool {
		if !isSelected(pending) {
			return false
		}
		failed = append(failed, pending)
		return true
	}
	r.queries.pending = slices.DeleteFunc(r.queries.pending, take)
	r.applier.RemoveWaiters(func(waiter apply.Waiter) bool { return take(waiter.(*queryBatch)) })
	for _, pending := range failed {
		pending.Finish(err)
	}
}

// publishIdentity puts this member's name and client URLs in the configuration.
func (r *Replica) publishIdentity() {
	self := r.status.Configuration.FindMember(r.id)
	if self == nil || r.serving.mode == routing.ModeUnavailable || self.Name == r.config.Name && slices.Equal(self.ClientURLs, r.config.ClientURLs) ||
		r.isPublishing.Swap(true) {
		return
	}
	change := raft.Change{Type: raft.ChangePublish, Member: raft.Member{ID: r.id, Name: r.config.Name, ClientURLs: r.config.ClientURLs}}
	r.ChangeMembership(change, func(Answer, error) { r.isPublishing.Store(false) })
}
