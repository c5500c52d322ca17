package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
)

// runWithTimingFlags runs script with the values of --heartbeat-interval and --election-timeout.
func runWithTimingFlags(t *testing.T, heartbeatInterval, electionTimeout time.Duration, script func(*simulation)) {
	t.Parallel()
	runConfigured(t, 3, func(p *parameters) {
		p.raft = raft.Config{HeartbeatInterval: heartbeatInterval, ElectionTimeout: electionTimeout}
		p.health, p.routing, p.requestTimeout, p.requestInterval = health.Config{}, routing.Config{}, 0, 100*time.Millisecond
	}, func(s *simulation) {
		s.waitUntil("a leader is elected", func() bool { return s.findLeader() != nil })
		s.runFor(time.Second)
		script(s)
	})
}

// etcd starts an election after one to two election timeouts.
func TestFailoverTakesAtMostTwoElectionTimeouts(t *testing.T) {
	const electionTimeout = 2 * time.Second
	for name, test := range map[string]struct {
		heartbeatInterval time.Duration
		prepare           func(*simulation)
	}{
		"after a pause": {100 * time.Millisecond, func(s *simulation) {
			s.findLeader().pauseFor(3 * electionTimeout)
			s.runFor(10 * electionTimeout)
		}},
		"congested leader": {100 * time.Millisecond, func(s *simulation) {
			s.findLeader().replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = true })
			s.runFor(100 * time.Millisecond)
		}},
		"short heartbeat interval": {time.Millisecond, func(*simulation) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTimingFlags(t, test.heartbeatInterval, electionTimeout, func(s *simulation) {
				test.prepare(s)
				remainingMember := s.findFollower()
				s.findLeader().crashPermanently()
				remainingMember.measureCommit(2 * electionTimeout)
			})
		})
	}
}

func TestHeartbeatIntervalAloneCausesNoElection(t *testing.T) {
	runWithTimingFlags(t, 500*time.Millisecond, 0, func(s *simulation) { s.limitElections(0, func() { s.runFor(5 * time.Second) }) })
}
