package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
)

// checkExpiry fails the run if any of the pauses counts against a lease of the workload.
func TestRepeatedPausesDoNotCountAgainstLeases(t *testing.T) {
	const seedsPerScenarioRun = 100
	for _, test := range []struct {
		memberCount                        int
		pauseMilliseconds, runMilliseconds int
		pausesLeader                       bool
		congestedFollowerCount             int
	}{
		{1, 16, 24, true, 0}, {3, 16, 24, true, 0}, {3, 45, 45, true, 0}, {5, 90, 200, true, 0},
		{3, 45, 100, false, 0}, {5, 80, 100, false, 0},
		// The other voters are a majority, so the congestion explains no pause.
		{3, 45, 45, true, 1}, {5, 80, 100, false, 2},
	} {
		for offset := range max(1, *seedCount/seedsPerScenarioRun) {
			seed := *firstSeed + offset
			t.Run(fmt.Sprintf("members=%d,pause=%dms,leader=%t,congested=%d,seed=%d",
				test.memberCount, test.pauseMilliseconds, test.pausesLeader, test.congestedFollowerCount, seed), func(t *testing.T) {
				t.Parallel()
				// The smallest replay steps are too slow for a history that is never compacted.
				runSeeded(t, seed, test.memberCount, func(p *parameters) { p.watch = watch.Config{} }, func(s *simulation) {
					followers := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.process == s.findLeader() })
					for _, h := range followers[:test.congestedFollowerCount] {
						h.injectCongestion()
					}
					requireExpiries(s, func() {
						pause, leader := clockGap{s.now, s.now + time.Duration(test.pauseMilliseconds)*time.Millisecond}, s.findLeader()
						for _, h := range s.hosts {
							// A leader without a quorum serves no more than a paused one.
							h.process.clockGaps = append(h.process.clockGaps, pause)
							if test.pausesLeader || h.process != leader {
								h.pausedUntil = pause.end
							}
						}
						s.runFor(time.Duration(test.pauseMilliseconds+test.runMilliseconds) * time.Millisecond)
					})
				})
			})
		}
	}
}

func TestLeasesExpireWhileMostStepsAreLate(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		runConfigured(t, memberCount, func(p *parameters) { p.stepLatency, p.raft.ElectionTimeout = 15*time.Millisecond, time.Second }, func(s *simulation) {
			requireExpiries(s, func() { s.runFor(time.Second) })
		})
	}
}

func TestLeasesExpireWithRareHeartbeatsOnLongLinks(t *testing.T) { requireTimelyExpiry(t, 0) }

// With packet loss, TCP delivers one burst after each retransmission.
func TestLeasesExpireWhileChannelsDeliverInBursts(t *testing.T) {
	requireTimelyExpiry(t, 95*time.Millisecond)
}

// requireTimelyExpiry stalls every sequenced channel for stallDuration in each 100 ms.
func requireTimelyExpiry(t *testing.T, stallDuration time.Duration) {
	result := runScenario(1, newTestOptions(), func(s *simulation) {
		p := &s.parameters
		p.initialMemberCount, p.raft.HeartbeatInterval, p.raft.ElectionTimeout = 3, 200*time.Millisecond, time.Second
		p.stepLatency, p.linkLatency = 100*time.Microsecond, time.Millisecond
		s.foundCluster()
		s.workload.writes = map[string]*write{}
		s.runFor(4 * time.Second)
		for _, h := range s.hosts {
			h.degradeLinks(time.Hour, 0, 0, 40*time.Millisecond)
		}
		// The client of submitGrant would renew or revoke its lease at random.
		const ttlSeconds = 2
		client := &leaseClient{id: 1, ttl: ttlSeconds * time.Second, renewedAt: s.now}
		s.workload.leases = append(s.workload.leases, client)
		s.findLeader().submitWrite(&write{
			command: state.NewLeaseGrantCommand(client.id, ttlSeconds),
			execute: func() outcome { return s.oracle.model.grantLease(client.id) },
		})
		for end := s.now + client.ttl + time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
			for _, sender := range s.hosts {
				for _, receiver := range s.hosts {
					sender.getLink(receiver.id).channelStalledUntil = s.now + stallDuration
				}
			}
		}
		if client.expiry == nil {
			s.fail("scenario", "the lease of an idle cluster exists 1 s after its TTL")
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// requireExpiries calls advance until five leases that are granted after this call have expired.
func requireExpiries(s *simulation, advance func()) {
	const expectedCount, timeout = 5, 20 * time.Second
	firstIndex, deadline := len(s.workload.leases), s.now+timeout
	for expiredCount := 0; expiredCount < expectedCount; {
		if s.now > deadline {
			s.fail("scenario", "%d leases expired within %v, expected %d", expiredCount, timeout, expectedCount)
		}
		advance()
		expiredCount = 0
		for _, client := range s.workload.leases[firstIndex:] {
			if client.expiry != nil {
				expiredCount++
			}
		}
	}
}
