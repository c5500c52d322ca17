package sim

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
)

func forwardEveryEntry(p *parameters) {
	p.raft, p.health, p.routing, p.requestTimeout, p.maxBatchDelay, p.holdProbability = raft.Config{}, health.Config{}, routing.Config{}, 0, 0, 0
	p.forwarding = replica.ForwardingConfig{MinEntryBytes: 1, MinBytesPerSecond: 1, MaxEgressDelay: -time.Minute}
}

func TestFaultyForwarderDelaysNoWrite(t *testing.T) {
	const faultDuration, maxLatency = 5 * time.Second, 100 * time.Millisecond
	visitOtherFollowers := func(faulty *host, visit func(*host)) {
		for _, h := range faulty.hosts {
			if h != faulty && h.process != h.findLeader() {
				visit(h)
			}
		}
	}
	for name, test := range map[string]struct {
		inject func(*host)
		// stopsServing exempts the writes through the faulty member.
		stopsServing bool
	}{
		"disk stall":  {inject: func(h *host) { h.stalledUntil = h.now + time.Second }},
		"packet loss": {inject: func(h *host) { h.degradeLinks(h.now+faultDuration, 0.3, 0, 0) }},
		"cut from the followers": {inject: func(h *host) {
			visitOtherFollowers(h, func(other *host) { h.cutLink(h, other, faultDuration) })
		}},
		"stalled channels to the followers": {inject: func(h *host) {
			visitOtherFollowers(h, func(other *host) { h.getLink(other.id).channelStalledUntil = h.now + faultDuration })
		}},
		"cut from the leader": {inject: func(h *host) { h.cutLink(h, h.findLeader().host, faultDuration) }, stopsServing: true},
		"pause":               {inject: func(h *host) { h.pausedUntil = h.now + faultDuration }, stopsServing: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counters := runConfigured(t, 5, forwardEveryEntry, func(s *simulation) {
				faulty, start, term := s.findFollower(), s.now, s.findLeader().status.Term
				test.inject(faulty)
				for s.now < start+faultDuration {
					for _, h := range s.hosts {
						if h != faulty || !test.stopsServing {
							h.measureCommit(maxLatency)
						}
					}
				}
				if changeCount := s.findLeader().status.Term - term; changeCount != 0 {
					t.Errorf("%d leader changes, expected none", changeCount)
				}
				s.countForwarding()
			})
			if counters["entry forwarded by a follower"] == 0 {
				t.Error("no entry was forwarded")
			}
		})
	}
}

func TestUselessForwarderIsExcludedBesideADeadMember(t *testing.T) {
	runConfigured(t, 5, forwardEveryEntry, func(s *simulation) {
		leader := s.findLeader().host
		followers := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
		followers[0].pausedUntil = s.now + 5*time.Second
		s.runFor(time.Second)
		for _, other := range followers[2:] {
			followers[1].getLink(other.id).channelStalledUntil = s.now + 4*time.Second
		}
		s.runFor(time.Second)
		for end := s.now + 2*time.Second; s.now < end; {
			followers[1].measureCommit(100 * time.Millisecond)
		}
	})
}

func TestNoEntryIsForwardedBelowClusterVersion4(t *testing.T) {
	holdVersion := func(p *parameters) {
		forwardEveryEntry(p)
		p.holdProbability = 1
	}
	runConfigured(t, 5, holdVersion, func(s *simulation) {
		hasForwarded := func(h *host) bool { return h.process.replica.GetStatus().Forwarding != replica.ForwardingCounters{} }
		if slices.ContainsFunc(s.hosts, hasForwarded) {
			t.Error("a member has forwarded an entry")
		}
	})
}
