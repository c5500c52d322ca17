package sim

import (
	"math"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/storage"
)

// Bug 1171: the leader and one follower store an uncommitted entry and then become stale, while the other three lose power.
func TestOperatorRecoversBesideTwoStaleDisksWithTheLongestLog(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		leader := s.findLeader().host
		staleHosts := []*host{leader, s.getHost(leader.id%5 + 1)}
		for _, h := range s.hosts {
			if h != staleHosts[0] && h != staleHosts[1] {
				h.losePower()
				h.downUntil = s.now + time.Second
			}
		}
		leader.proposeHashCheck()
		s.runFor(500 * time.Millisecond)
		for _, h := range staleHosts {
			h.killProcess()
			h.marker, h.corruption = storage.MarkerValue{Term: math.MaxUint64}, corruption{isLost: true}
		}
		s.runFor(time.Second)
	})
}
