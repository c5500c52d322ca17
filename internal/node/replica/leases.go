package replica

import (
	"errors"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// defaultMaxExpiryCost takes a few milliseconds to apply. At most one expiry starts
	// in a tick, and only after the leader has applied the previous one.
	defaultMaxExpiryCost = 4096
	// undecidedTTL in the answer to a renewal asks the member to repeat it.
	undecidedTTL = -1
)

type leaseRequest struct {
	leaseID int64
	index   uint64
}

// unappliedLeases has the grants and revocations that committed under this leader and that the
// keeper lacks. The keeper is current for every other lease, however far the applier lags.
type unappliedLeases struct {
	scannedIndex uint64
	// requests is in log order. The limit of the applier's queue bounds it.
	requests pool.Queue[leaseRequest]
	counts   map[int64]int // of requests, by lease ID
}

func (u *unappliedLeases) addEntries(committed []*raft.Entry) {
	for _, entry := range committed {
		u.scannedIndex = entry.Index
		state.VisitLeaseRequests(entry, func(id int64) {
			if u.counts == nil {
				u.counts = map[int64]int{}
			}
			u.counts[id]++
			u.requests.Push(leaseRequest{id, entry.Index})
		})
	}
}

func (u *unappliedLeases) removeApplied(appliedIndex uint64) {
	for u.requests.Len() > 0 && u.requests.Items()[0].index <= appliedIndex {
		id := u.requests.Items()[0].leaseID
		if u.counts[id]--; u.counts[id] == 0 {
			delete(u.counts, id)
		}
		u.requests.DropFirst(1)
	}
}

// answerLeaseQuery returns false if pending, whose round is confirmed, must wait.
func (r *Replica) answerLeaseQuery(pending leaderQuery) (answers []Answer, isAnswered bool) {
	l := &r.leadership
	if !l.keepsLeases || l.unappliedLeases.scannedIndex < pending.index {
		r.applier.WakeFeederAt(pending.index)
		return nil, false
	}
	answers = make([]Answer, len(pending.leaseIDs))
	undecidedCount := 0
	for i, id := range pending.leaseIDs {
		var status lease.Status
		if pending.kind == queryRenewLease {
			answers[i].TTL, status = r.keeper.Renew(r.leaseClock.Now(), id)
		} else {
			answers[i].Remaining, answers[i].TTL, status = r.keeper.GetRemaining(r.leaseClock.Now(), id)
		}
		// An expiry that is proposed can still be lost, so neither answer is true yet.
		if status == lease.StatusExpiring || l.unappliedLeases.counts[id] > 0 && !r.hasLeasesAsOf(pending.index) {
			answers[i].TTL = undecidedTTL
			undecidedCount++
		}
	}
	allowsPartialAnswer := pending.kind == queryRenewLease
	return answers, undecidedCount == 0 || allowsPartialAnswer && undecidedCount < len(answers)
}

// repeatUndecidedRenewals moves the renewals that the leader could not answer yet to a new batch.
func (r *Replica) repeatUndecidedRenewals(answered *queryBatch) {
	var undecided []query
	decided := answered.requests[:0]
	for _, request := range answered.requests {
		if request.answer.TTL == undecidedTTL {
			request.answer = Answer{}
			undecided = append(undecided, request)
		} else {
			decided = append(decided, request)
		}
	}
	if answered.requests = decided; len(undecided) > 0 {
		r.queries.addBatch(answered.createdAt).requests = undecided
		r.inbox.wake.notify()
	}
}

// hasLeasesAsOf reports whether the keeper has every grant and revocation up to
// index. If not, the applier requests a Step once it has applied index.
func (r *Replica) hasLeasesAsOf(index uint64) bool {
	if r.leadership.keepsLeases && r.applied.Index >= index {
		return true
	}
	r.applier.WakeFeederAt(index)
	return false
}

type expiryAttempt struct {
	round, index uint64
	roundStart   time.Duration
	// leases and result are set once the expiry is proposed.
	leases []lease.Lease
	result chan error
}

// advanceExpiry expires the leases that were due when a now confirmed round
// began. Renewals that arrived before that round have been applied to the keeper.
func (r *Replica) advanceExpiry(confirmedRound, confirmedIndex uint64) {
	attempt := r.leadership.expiry
	if attempt.result != nil {
		select {
		case err := <-attempt.result:
			if err != nil {
				r.keeper.RetryExpiry(attempt.leases)
			}
			r.leadership.expiry = nil
		default:
		}
		return
	}
	if attempt.index == 0 && attempt.round <= confirmedRound {
		attempt.index = confirmedIndex
	}
	if attempt.index == 0 || !r.hasLeasesAsOf(attempt.index) {
		return
	}
	attempt.leases = r.keeper.TakeExpired(attempt.roundStart, r.config.MaxExpiryCost, r.config.Machine.Store().CountLeaseKeys)
	if len(attempt.leases) == 0 {
		r.leadership.expiry = nil
		return
	}
	attempt.result = make(chan error, 1)
	r.Propose(state.NewLeaseExpiryCommand(r.status.Term, attempt.leases), func(result state.Result, err error) {
		attempt.result <- errors.Join(err, result.Err)
		r.inbox.wake.notify()
	})
}
