package replica

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/node/apply"
)

const (
	// maxQueryBatchLength bounds the lease queries in one message.
	maxQueryBatchLength = 4096
	// maxDatagramRenewals and their responses fit in a datagram, also through a relay.
	maxDatagramRenewals = 128
)

// Response is the result of a lease query. Both fields are 0 for an unknown lease.
type Response struct {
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
	caller   Caller
	done     func(Response, error)
	response Response
}

// queryBatch is queries of one kind that arrived before the batch was first
// sent, so that the response to any attempt is recent enough for all of them.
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
	*stepState
	inbox   *inbox
	applier *apply.Applier
	serving *serving
	clocks  *peerClocks
	route   *leaderRoute

	pending []*queryBatch
}

func (q *queries) addBatch(createdAt time.Duration) *queryBatch {
	added := &queryBatch{id: q.route.newQueryID(), createdAt: createdAt, inbox: q.inbox}
	q.pending = append(q.pending, added)
	return added
}

func (q *queries) accept(requests []query) {
	var open [queryAuthRead + 1]*queryBatch
	for _, request := range requests {
		request.caller.limitDeadline(q.now + q.config.RequestTimeout)
		current := open[request.kind]
		if current == nil || !current.canInclude(request) {
			current = q.addBatch(q.now)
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

func (q *queries) send(isImporting bool) {
	q.applier.FinishAuthWaiters()
	if q.serving.mode == routing.ModeUnavailable {
		q.redirect()
	} else if q.route.isDiverting() && q.serving.isQuorumUnresponsive() {
		q.failIf(func(pending *queryBatch) bool { return pending.requests[0].kind.getSentKind() == queryRead }, apierror.ErrRedirect)
	}
	if q.status.Leader == 0 {
		return
	}
	for _, pending := range q.pending {
		if pending.requests[0].kind == queryChange && !q.prepareChange(pending, isImporting) {
			continue
		}
		mayBeLost := pending.usesDatagrams() && q.now-pending.sentAt >= resendInterval
		if pending.isSent && !mayBeLost && !q.route.needsResend(pending.sentAt) {
			continue
		}
		pending.isSent, pending.sentAt = true, q.now
		request := pending.buildRequest()
		request.scope = changeScope{term: pending.attempt.term, incarnation: q.config.Raft.Incarnation}
		if request.kind == queryChange {
			request.deadline = q.clocks.convertToLeaderClock(pending.requests[0].caller.Deadline)
		}
		q.route.sendQuery(request, pending.usesDatagrams())
	}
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

func (q *queries) handleResponse(response queryResponse) {
	index := slices.IndexFunc(q.pending, func(pending *queryBatch) bool { return pending.id == response.id })
	if index < 0 {
		return
	}
	responded := q.pending[index]
	q.pending = slices.Delete(q.pending, index, index+1)
	for i := range min(len(response.responses), len(responded.requests)) {
		responded.requests[i].response = response.responses[i]
	}
	first := responded.requests[0]
	removesSelf := first.kind == queryChange && first.change.Type == raft.ChangeRemove && first.change.Member.ID == q.id
	if first.kind == queryRenewLease {
		q.repeatUndecidedRenewals(responded)
	}
	switch {
	case response.rejection != nil || first.kind == queryRenewLease || removesSelf:
		responded.Finish(response.rejection)
	case first.kind == queryAuthRead:
		q.applier.AddAuthWaiter(response.index, responded)
	default:
		q.applier.AddWaiter(response.index, responded)
	}
}

// Finish implements apply.Waiter.
func (b *queryBatch) Finish(err error) {
	for _, request := range b.requests {
		b.inbox.finishQuery(request, err)
	}
}

// failExpired ends the batches that are older than Config.RequestTimeout, and an abandoned membership change.
func (q *queries) failExpired() {
	q.failCreatedBefore(q.now-q.config.RequestTimeout, rpctypes.ErrGRPCTimeout)
	q.failAbandonedChange()
}

// failCreatedBefore ends the batches that were created before cutoff.
func (q *queries) failCreatedBefore(cutoff time.Duration, err error) {
	q.failIf(func(pending *queryBatch) bool { return pending.createdAt < cutoff }, err)
}

// redirect sends clients elsewhere. A membership change that was sent
// may take effect, so it stays until it is answered or the Replica stops.
func (q *queries) redirect() {
	q.failIf(func(pending *queryBatch) bool {
		return !pending.usesDatagrams() && (!pending.isSent || pending.requests[0].kind != queryChange)
	}, apierror.ErrRedirect)
}

func (q *queries) failIf(isSelected func(*queryBatch) bool, err error) {
	var failed []*queryBatch
	take := func(pending *queryBatch) bool {
		if !isSelected(pending) {
			return false
		}
		failed = append(failed, pending)
		return true
	}
	q.pending = slices.DeleteFunc(q.pending, take)
	q.applier.RemoveWaiters(func(waiter apply.Waiter) bool { return take(waiter.(*queryBatch)) })
	for _, pending := range failed {
		pending.Finish(err)
	}
}

// repeatUndecidedRenewals moves the renewals that the leader could not answer yet to a new batch.
func (q *queries) repeatUndecidedRenewals(responded *queryBatch) {
	var undecided []query
	decided := responded.requests[:0]
	for _, request := range responded.requests {
		if request.response.TTL == undecidedTTL {
			request.response = Response{}
			undecided = append(undecided, request)
		} else {
			decided = append(decided, request)
		}
	}
	responded.requests = decided
	if len(undecided) > 0 {
		q.addBatch(responded.createdAt).requests = undecided
		q.inbox.wake.notify()
	}
}
