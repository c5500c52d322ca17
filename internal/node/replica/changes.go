package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// A membership change is not idempotent, and its copies can be delayed without limit. It takes
// effect at most once, and never after its rejection, by three rules:
//
//   - A request names a term, and the leaders of other terms drop it.
//   - A process has one change in progress. The leader decides it once, repeats that answer, and drops earlier ones.
//   - The process requests it in a later term only after the committed log shows that it had no effect.

// maxChangeSources bounds leadership.changes. The oldest element is dropped for each further one.
const maxChangeSources = 1024

// changeScope names the term in which a change may be appended, and the process that requests it.
type changeScope struct {
	term, incarnation uint64
}

// changeAttempt is a requester's knowledge of its change in one term.
type changeAttempt struct {
	// term is 0 while no copy of the request can take effect.
	term uint64
	// reflectedIndex, unless 0, is a committed configuration of term that reflects the change.
	reflectedIndex uint64
	// hasSkippedEntries is set by an import, after which only the response of term's leader tells the outcome.
	hasSkippedEntries bool
}

// leaderChange is the latest change that one process has requested in this term.
type leaderChange struct {
	queryRequest
	from uint64
	// receivedAt limits how long the leader retries the change.
	receivedAt time.Duration
	probe      raft.VoterProbe
	// index is 0 until the change is appended.
	index uint64
	// response is nil until the change is rejected or committed.
	response *queryResponse
}

// findCurrentChange returns the only change that this process may send, or nil.
func (q *queries) findCurrentChange() *queryBatch {
	index := slices.IndexFunc(q.pending, func(pending *queryBatch) bool { return pending.requests[0].kind == queryChange })
	if index < 0 {
		return nil
	}
	return q.pending[index]
}

// prepareChange reports whether the change in pending may be sent to the current leader.
func (q *queries) prepareChange(pending *queryBatch, isImporting bool) bool {
	if pending != q.findCurrentChange() || pending.requests[0].caller.hasAbandoned(q.now) {
		return false
	}
	if pending.attempt.term == 0 {
		// The IDs of a process's attempts ascend, and no response to an earlier attempt matches.
		pending.id, pending.isSent = q.route.newQueryID(), false
		pending.attempt = changeAttempt{term: q.status.Term, hasSkippedEntries: isImporting}
	}
	return pending.attempt.term == q.status.Term
}

// resolveChange ends the current attempt once committed has an entry of a later term.
func (q *queries) resolveChange(committed []*raft.Entry, isImporting bool) {
	pending := q.findCurrentChange()
	if pending == nil || pending.attempt.term == 0 {
		return
	}
	attempt := &pending.attempt
	attempt.hasSkippedEntries = attempt.hasSkippedEntries || isImporting
	for _, entry := range committed {
		if entry.Term == attempt.term && entry.Type == raft.EntryConfiguration {
			if configuration, err := raft.DecodeConfiguration(entry.Data); err == nil && pending.requests[0].change.IsReflectedIn(configuration) {
				attempt.reflectedIndex = entry.Index
			}
		}
		if entry.Term <= attempt.term {
			continue
		}
		switch {
		case attempt.reflectedIndex != 0:
			q.handleResponse(queryResponse{id: pending.id, index: attempt.reflectedIndex})
		case attempt.hasSkippedEntries:
			q.failIf(func(other *queryBatch) bool { return other == pending }, rpctypes.ErrGRPCTimeout)
		default:
			*attempt = changeAttempt{}
		}
		return
	}
}

// enqueueChange drops a request for another term, and one that its process has since superseded.
func (l *leaderRole) enqueueChange(from uint64, request queryRequest) {
	if request.scope.term != l.status.Term {
		return
	}
	l.clocks.supplyClock(from, l.ConvertToLocalClock(request.deadline))
	index := slices.IndexFunc(l.changes, func(other leaderChange) bool {
		return other.from == from && other.scope.incarnation == request.scope.incarnation
	})
	if index >= 0 {
		known := &l.changes[index]
		if known.id == request.id && known.response != nil {
			l.sendResponse(from, *known.response)
		}
		if known.id == request.id {
			known.deadline = request.deadline // That of an earlier copy may have been too early.
		}
		// IDs can wrap around.
		if int64(request.id-known.id) <= 0 {
			return
		}
		l.changes = slices.Delete(l.changes, index, index+1)
	}
	l.changes = append(l.changes[max(0, len(l.changes)+1-maxChangeSources):], leaderChange{queryRequest: request, from: from, receivedAt: l.now})
}

// proposeChange returns the reason to reject pending, or nil.
func (l *leaderRole) proposeChange(pending *leaderChange) error {
	configuration := l.core.Status().Configuration
	if change := pending.change; change.Type == raft.ChangeAdd && change.Member.IsLearner && !change.Member.IsReplica && l.config.MaxLearners > 0 {
		if configuration.CountLimitedLearners() >= l.config.MaxLearners && !change.IsReflectedIn(configuration) {
			return fmt.Errorf("%w: the limit is %d", raft.ErrTooManyLearners, l.config.MaxLearners)
		}
	}
	err := l.core.ProposeProbedChange(*pending.change, &pending.probe, l.links.monitor.IsLinkCut)
	if err == nil {
		pending.index = l.core.Status().LastIndex
	} else if errors.Is(err, raft.ErrBusy) || errors.Is(err, raft.ErrNotLeader) {
		return nil
	}
	return err
}
