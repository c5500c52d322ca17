package sim

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The writes take two thirds of each interface. Without the loss, none takes over 150 ms.
func TestLossyLeaderOnFullLinksDelaysWritesOnlyBriefly(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1511, "after the loss began took")
	const faultDuration, recoveryTime, maxLatency = 2 * time.Second, 500 * time.Millisecond, 200 * time.Millisecond
	for seed := range uint64(3) {
		runSeeded(t, seed+1, feedLoadVoterCount, func(p *parameters) {
			configureFeedLoad(p)
			p.learnerCount, p.zones, p.requestInterval = 0, [maxHosts]string{}, time.Second
			p.forwarding = replica.ForwardingConfig{MinEntryBytes: 1, MinBytesPerSecond: 1, MaxEgressDelay: -time.Minute}
		}, func(s *simulation) {
			for _, h := range s.hosts {
				h.networkInterface = networkInterface{sendBytesPerSecond: feedLoadBytesPerSecond * 3 / 2}
			}
			leader, faultTime := s.findLeader().host, s.now+2*time.Second
			followers := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
			s.schedule(faultTime-s.now, func() { leader.degradeLinks(faultTime+faultDuration, 0.3, 0, 0) })
			var highestLatency time.Duration
			for ; s.now < faultTime+faultDuration; s.runFor(feedLoadInterval) {
				startTime := s.now
				s.submitPutUntilAccepted(followers, func() {
					if startTime >= faultTime+recoveryTime {
						highestLatency = max(highestLatency, s.now-startTime)
					}
				})
			}
			s.runFor(time.Second)
			if highestLatency > maxLatency {
				t.Errorf("a write that started over %v after the loss began took %v, expected at most %v", recoveryTime, highestLatency, maxLatency)
			}
		})
	}
}

// checkLearnerLatency applies the limit that TestStarvedLearnersDelayNoCommit has for the writes at learners.
func checkLearnerLatency(t *testing.T, inject func(s *simulation, end time.Duration)) {
	t.Helper()
	const maxLatency = 600 * time.Millisecond
	if result := runFeedLoad(t, 1, inject); getPercentile(result.learnerLatencies, 99) > maxLatency {
		t.Errorf("%v; expected a p99 of at most %v at the learners", result, maxLatency)
	}
}

// The limit permits a write to cross the delay twice: as a proposal, and in the feed from a source in its zone.
func TestDelayedZoneDelaysNoWriteAtLearnersForLong(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1081, "expected a p99 of at most")
	checkLearnerLatency(t, func(s *simulation, end time.Duration) {
		for index, h := range s.hosts {
			if s.parameters.zones[index%maxHosts] != "a" {
				continue
			}
			for _, peer := range s.hosts {
				l := h.getLink(peer.id)
				l.degradedUntil, l.extraDelay = end, 200*time.Millisecond
			}
		}
	})
}

// The learners with the lowest IDs feed the others, whatever their steal. The same steal on the ten highest IDs meets the limit.
func TestStarvedSourcesDelayNoWriteAtLearnersForLong(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1080, "expected a p99 of at most")
	checkLearnerLatency(t, func(s *simulation, end time.Duration) {
		for index, h := range s.hosts[feedLoadVoterCount:] {
			h.networkInterface.sendBytesPerSecond = 5 * feedLoadBytesPerSecond
			if index < 10 {
				h.schedulePauses(end, 200*time.Millisecond, 0.7)
			}
		}
	})
}
