package sim

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/node/replica"
)

// replaceLeader pauses the leader until another member has been elected.
func (s *simulation) replaceLeader() {
	former := s.findLeader()
	for _, peer := range s.hosts {
		s.cutLink(former.host, peer, time.Second)
	}
	s.waitUntil("another member leads", func() bool { return s.findLeader() != nil && s.findLeader() != former })
}

func runWithCheckpoints(t *testing.T, probability float64, run func(*simulation)) {
	t.Parallel()
	runConfigured(t, 3, func(p *parameters) {
		p.raft, p.initialCopyLimit, p.checkpointProbability = raft.Config{}, new(raft.AnyCopies), probability
	}, run)
}

func TestLeaseExpiresAcrossLeadersOnlyWithCheckpoints(t *testing.T) {
	const ttlSeconds, termLength = 6, 4 * time.Second
	for name, probability := range map[string]float64{"with the gate": 1, "without the gate": 0} {
		t.Run(name, func(t *testing.T) {
			runWithCheckpoints(t, probability, func(s *simulation) {
				client := s.grantLeaseWithKeys(ttlSeconds, 1)
				s.runFor(termLength)
				s.replaceLeader()
				s.runFor(termLength)
				if isExpired := client.expiry != nil; isExpired != (probability == 1) {
					t.Errorf("isExpired=%t after two terms of %v, with a TTL of %d s", isExpired, termLength, ttlSeconds)
				}
			})
		})
	}
}

func TestRenewalClearsCheckpointBeforeItIsAcknowledged(t *testing.T) {
	const ttlSeconds = 6
	runWithCheckpoints(t, 1, func(s *simulation) {
		client, leader := s.grantLeaseWithKeys(ttlSeconds, 1), s.findLeader()
		hasCheckpoint := func() bool {
			return slices.ContainsFunc(s.oracle.reference.Leases().ListCheckpoints(), func(checkpoint lease.Change) bool { return checkpoint.ID == client.id })
		}
		s.waitUntil("the lease has a checkpoint", hasCheckpoint)
		isRenewed := false
		client.renewedAt = s.now
		leader.replica.RenewLease(client.id, auth.NoStamp, func(response replica.Response, err error) { isRenewed = err == nil && response.TTL == ttlSeconds })
		leader.finishStep()
		s.waitUntil("the lease is renewed", func() bool { return isRenewed })
		if hasCheckpoint() {
			t.Error("the lease has a checkpoint after its renewal")
		}
		s.replaceLeader()
		// The oracle checks the time of the expiry.
		s.waitUntil("the lease has expired", func() bool { return client.expiry != nil })
	})
}
