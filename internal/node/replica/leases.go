package replica

import (
	"errors"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/apply"
)

const (
	// defaultMaxExpiryCost takes a few milliseconds to apply. At most one expiry starts
	// in a tick, and only after the leader has applied the previous one.
	defaultMaxExpiryCost = 4096
	// undecidedTTL in the response to a renewal asks the member to repeat it.
	undecidedTTL = -1
)

// leaseDeadlines has the deadline of each lease. Every member tracks the grants and revocations, but only a leader renews and expires.
type leaseDeadlines struct {
	*stepState
	inbox   *inbox
	applier *apply.Applier
	core    *raft.Core

	expiryTracker lease.ExpiryTracker
	clock         lease.Clock
	// renewalNotices is the payload of the next frameRenewals.
	renewalNotices []byte
	renewalCount   uint64
	leaseTerm
}

// leaseTerm is the part of leaseDeadlines that a change of term or leader resets.
type leaseTerm struct {
	// keepsLeases is set once an entry of this term is applied and every TTL is restarted.
	keepsLeases     bool
	unappliedLeases unappliedLeases
	// expiry is the round that precedes the next expiry. It is nil between expiries.
	expiry *expiryAttempt
	// checkpointSequence numbers the commands with checkpoints.
	checkpointSequence uint64
}

type leaseRequest struct {
	leaseID int64
	index   uint64
}

// unappliedLeases has the grants and revocations that committed under this leader and that the
// expiry tracker lacks. The expiry tracker is current for every other lease, however far the applier lags.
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
		u.counts[id]--
		if u.counts[id] == 0 {
			delete(u.counts, id)
		}
		u.requests.DropFirst(1)
	}
}

// absorbChanges takes the grants and revocations up to the applied index.
func (d *leaseDeadlines) absorbChanges(changes []lease.Change) {
	d.expiryTracker.Apply(d.clock.Now(), changes)
	d.unappliedLeases.removeApplied(d.applied.Index)
}

// startTermIfApplied restarts every TTL, or what its checkpoint leaves of it, once a leader has applied an entry of its term.
func (d *leaseDeadlines) startTermIfApplied() {
	if d.config.EnableLeaseCheckpoints && d.config.Machine.ClusterVersion() >= version.Cluster4 {
		d.expiryTracker.EnableCheckpoints()
	}
	if !d.keepsLeases && d.applied.Term == d.status.Term {
		d.keepsLeases = true
		d.expiryTracker.StartTerm(d.clock.Now())
	}
}

// respondToQuery returns false if pending, whose round is confirmed, must wait.
func (d *leaseDeadlines) respondToQuery(pending leaderQuery) (responses []Response, hasResponse bool) {
	if !d.keepsLeases || d.unappliedLeases.scannedIndex < pending.index {
		d.applier.WakeFeederAt(pending.index)
		return nil, false
	}
	responses = make([]Response, len(pending.leaseIDs))
	undecidedCount, carriers := 0, slices.Clone(pending.listCarriers(pending.from))
	for i, id := range pending.leaseIDs {
		var status lease.Status
		if pending.kind == queryRenewLease {
			responses[i].TTL, status = d.renewLease(id, takeCarrier(&carriers))
		} else {
			responses[i].Remaining, responses[i].TTL, status = d.expiryTracker.GetRemaining(d.clock.Now(), id)
		}
		// An expiry that is proposed can still be lost, so neither answer is true yet.
		if status == lease.StatusExpiring || d.unappliedLeases.counts[id] > 0 && !d.hasLeasesAsOf(pending.index) {
			responses[i].TTL = undecidedTTL
			undecidedCount++
		}
	}
	allowsPartialResponse := pending.kind == queryRenewLease
	return responses, undecidedCount == 0 || allowsPartialResponse && undecidedCount < len(responses)
}

// hasLeasesAsOf reports whether the expiry tracker has every grant and revocation up to
// index. If not, the applier requests a Step once it has applied index.
func (d *leaseDeadlines) hasLeasesAsOf(index uint64) bool {
	if d.keepsLeases && d.applied.Index >= index {
		return true
	}
	d.applier.WakeFeederAt(index)
	return false
}

type expiryAttempt struct {
	round, index uint64
	roundStart   time.Duration
	// leases and result are set once the expiry is proposed.
	leases []lease.Lease
	result chan error
}

// isExpiryDue reports whether a lease is due while no expiry is in progress.
func (d *leaseDeadlines) isExpiryDue() bool {
	return d.keepsLeases && d.expiry == nil && d.expiryTracker.HasDue(d.clock.GetExpiryTime())
}

// startExpiry requests the round that must precede an expiry.
func (d *leaseDeadlines) startExpiry() {
	d.expiry = &expiryAttempt{round: d.core.RequestConfirmation(), roundStart: d.clock.GetExpiryTime()}
}

func (d *leaseDeadlines) newExpiryCommand(taken []lease.Lease) state.Command {
	expired, checkpoints := d.expiryTracker.SplitCheckpoints(taken)
	if len(checkpoints) == 0 {
		return state.NewLeaseExpiryCommand(d.status.Term, expired)
	}
	d.checkpointSequence++
	return state.NewLeaseCheckpointCommand(lease.CheckpointOrder{Term: d.status.Term, Sequence: d.checkpointSequence}, expired, checkpoints)
}

// advanceExpiry expires the leases that were due when a now confirmed round
// began. Renewals that arrived before that round have been applied to the expiry tracker.
func (d *leaseDeadlines) advanceExpiry(confirmedRound, confirmedIndex uint64) {
	attempt := d.expiry
	if attempt.result != nil {
		select {
		case err := <-attempt.result:
			if err != nil {
				d.expiryTracker.RetryExpiry(attempt.leases)
			}
			d.expiry = nil
		default:
		}
		return
	}
	if attempt.index == 0 && attempt.round <= confirmedRound {
		attempt.index = confirmedIndex
	}
	if attempt.index == 0 || !d.hasLeasesAsOf(attempt.index) {
		return
	}
	attempt.leases = d.expiryTracker.TakeExpired(attempt.roundStart, d.config.MaxExpiryCost, d.config.Machine.Store().CountLeaseKeys)
	if len(attempt.leases) == 0 {
		d.expiry = nil
		return
	}
	attempt.result = make(chan error, 1)
	d.inbox.submitProposal(proposal{command: d.newExpiryCommand(attempt.leases), done: func(result state.Result, err error) {
		attempt.result <- errors.Join(err, result.Err)
		d.inbox.wake.notify()
	}})
}
