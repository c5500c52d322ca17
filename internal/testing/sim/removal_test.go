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
