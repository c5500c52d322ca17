package sim

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// requireNoLateWrite submits a put to follower at the start of a cut of its outgoing links that outlasts the request timeout.
func (s *simulation) requireNoLateWrite(follower *host) {
	const cutDuration = 20 * time.Second
	key := []byte(firstKey + "late")
	s.workload.isPaused = true
	s.runFor(time.Second)
	for _, peer := range s.hosts {
		follower.getLink(peer.id).blockedUntil = s.now + cutDuration
	}
	follower.process.submitTxnRequest(&pb.TxnRequest{Success: []*pb.RequestOp{newPutOperation(&pb.PutRequest{Key: key, Value: key})}})
	getOutcome := follower.proposeHashCheck()
	s.runFor(20 * time.Millisecond)
	// These messages are in transit, so DiscardUnsent must not remove them.
	queues := map[*host][]sequencedMessage{}
	for _, peer := range s.hosts {
		queues[peer] = append(queues[peer], follower.getLink(peer.id).queue...)
	}
	s.runFor(cutDuration - time.Second)
	if _, err := getOutcome(); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		s.fail("scenario", "err=%v during the cut, expected a timeout", err)
	}
	for _, peer := range s.hosts {
		l := follower.getLink(peer.id)
		l.queue = queues[peer]
		if !l.isDelivering {
			follower.deliverSequenced(peer)
		}
	}
	s.runFor(3 * time.Second)
	if model := &s.oracle.model; len(model.readRange(key, []byte(string(key)+"\x00"), model.revision)) > 0 {
		s.fail("scenario", "the put was applied after its request timeout")
	}
	s.workload.isPaused = false
}

func TestTimedOutWriteIsNotAppliedAfterACut(t *testing.T) {
	runScripted(t, 3, func(s *simulation) { s.requireNoLateWrite(s.findFollower()) })
}

func TestTimedOutWriteOfARelayedMemberIsNotAppliedAfterACut(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		follower := s.findFollower()
		s.cutLink(s.findLeader().host, follower, 25*time.Second)
		s.runFor(5 * time.Second)
		s.requireNoLateWrite(follower)
	})
}
