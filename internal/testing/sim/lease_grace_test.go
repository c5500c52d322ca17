package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

// grantThrough returns a lease that carrier has just renewed.
func (s *simulation) grantThrough(carrier *host, ttl time.Duration) *leaseClient {
	client, isDone := &leaseClient{id: int64(len(s.workload.leases) + 1), ttl: ttl}, false
	s.workload.leases = append(s.workload.leases, client)
	carrier.process.submitWrite(&write{
		command:   state.NewLeaseGrantCommand(client.id, int64(ttl/time.Second)),
		execute:   func() outcome { return s.oracle.model.grantLease(client.id) },
		onSuccess: func() { isDone = true },
	})
	carrier.process.finishStep()
	s.waitUntil("the lease is granted", func() bool { return isDone })
	client.renewedAt, isDone = s.now, false
	carrier.process.replica.RenewLease(client.id, auth.NoStamp, func(_ replica.Response, err error) { isDone = err == nil })
	carrier.process.finishStep()
	s.waitUntil("the lease is renewed", func() bool { return isDone })
	return client
}

func TestGraceEqualsTheUnhealthyTimeOfTheCarrier(t *testing.T) {
	// The tolerance covers the time to detect a fault, and to recover from it.
	const ttl, tolerance = 4 * time.Second, 800 * time.Millisecond
	isolate := func(h *host, duration time.Duration) {
		for _, peer := range h.hosts {
			h.cutLink(h, peer, duration)
		}
	}
	for name, test := range map[string]struct {
		inject        func(carrier, other *host)
		expectedGrace time.Duration
	}{
		"stalled disk":           {func(carrier, _ *host) { carrier.stalledUntil = carrier.now + ttl }, 0},
		"another member is away": {func(_, other *host) { isolate(other, 2*ttl) }, 0},
		"short isolation":        {func(carrier, _ *host) { isolate(carrier, ttl/2) }, ttl / 2},
		"long isolation":         {func(carrier, _ *host) { isolate(carrier, 3*ttl) }, ttl},
	} {
		for _, role := range []string{"follower", "learner"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				t.Parallel()
				configure := func(p *parameters) { p.raft, p.initialCopyLimit = raft.Config{}, new(raft.AnyCopies) }
				runConfigured(t, 3, configure, func(s *simulation) {
					carrier, other := s.findFollower(), s.addJoiner()
					learner := other.describeMember()
					learner.IsLearner = true
					s.commitChange(raft.Change{Type: raft.ChangeAdd, Member: learner})
					s.runFor(3 * time.Second)
					if role == "learner" {
						carrier, other = other, carrier
					}
					client := s.grantThrough(carrier, ttl)
					test.inject(carrier, other)
					s.waitUntil("the lease has expired", func() bool { return client.expiry != nil })
					if grace := client.expiry.appendedAt - client.renewedAt - ttl; (grace - test.expectedGrace).Abs() > tolerance {
						t.Errorf("the lease had %v of grace, expected %v", grace, test.expectedGrace)
					}
				})
			})
		}
	}
}
