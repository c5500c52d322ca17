package sim

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
)

// The workload checks that no redirected write is applied.
func TestWritesOfARemovedMemberSucceedOrAreRedirected(t *testing.T) {
	for _, removesLeader := range []bool{false, true} {
		runScripted(t, 3, func(s *simulation) {
			leader, removed := s.findLeader(), s.findFollower()
			if removesLeader {
				removed = leader.host
			}
			leader.replica.ChangeMembership(raft.Change{Type: raft.ChangeRemove, Member: removed.describeMember()}, func(replica.Response, error) {})
			var outcomes []func() (bool, error)
			for deadline := s.now + progressTimeout; removed.process != nil && s.now < deadline; s.runFor(time.Millisecond) {
				outcomes = append(outcomes, removed.proposeHashCheck())
			}
			if removed.process != nil {
				s.fail("scenario", "removesLeader=%t: member %d still runs", removesLeader, removed.id)
			}
			for index, getOutcome := range outcomes {
				if isDone, err := getOutcome(); !isDone || err != nil && !errors.Is(err, apierror.ErrRedirect) {
					s.fail("scenario", "removesLeader=%t: write %d of %d has isDone=%t err=%v, expected a success or ErrRedirect", removesLeader, index, len(outcomes), isDone, err)
				}
			}
		})
	}
}

// removeBusyFollower submits puts to a follower from the request for its removal until its exit.
// It returns the outcome of a write that the follower received with the first of them.
func (s *simulation) removeBusyFollower() (getOutcome func() (bool, error)) {
	removed := s.findFollower()
	s.findLeader().replica.ChangeMembership(raft.Change{Type: raft.ChangeRemove, Member: removed.describeMember()}, func(replica.Response, error) {})
	for deadline := s.now + progressTimeout; removed.process != nil && s.now < deadline; s.runFor(time.Millisecond) {
		removed.process.submitPut()
		if getLatest := removed.proposeHashCheck(); getOutcome == nil {
			getOutcome = getLatest
		}
	}
	if removed.process != nil {
		s.fail("scenario", "member %d still runs", removed.id)
	}
	return getOutcome
}

// The oracle fails this test if the leader appends a batch after its proposer's removal.
func TestRedirectedPutOfARemovedMemberIsNotApplied(t *testing.T) {
	for seed := range uint64(8) {
		runSeeded(t, seed+1, 3, func(*parameters) {}, func(s *simulation) { s.removeBusyFollower() })
	}
}

func TestWriteOfABusyRemovedFollowerHasAKnownOutcome(t *testing.T) {
	checkOutcome := func(s *simulation) {
		if isDone, err := s.removeBusyFollower()(); !isDone || err != nil && !errors.Is(err, apierror.ErrRedirect) {
			s.fail("scenario", "isDone=%t err=%v, expected a success or ErrRedirect", isDone, err)
		}
	}
	runScripted(t, 3, checkOutcome)
	for seed := range uint64(8) {
		// The outcome stays unknown in cluster version 3 (bug 1026).
		runSeeded(t, seed+2, 3, func(p *parameters) { p.initialCopyLimit, p.holdProbability = new(raft.AnyCopies), 0 }, checkOutcome)
	}
}
