package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/storage"
)

// This is a test of bug 1279. One window of the feed takes the learner's link longer than the timeout of a source.
func TestLearnerBehindALimitedLinkCatchesUpAfterAPause(t *testing.T) {
	t.Parallel()
	const voterCount, writeInterval, loadDuration, maxSwitchCount = 5, 50 * time.Millisecond, 30 * time.Second, 16
	for seed := range uint64(2) {
		runSeeded(t, seed+1, voterCount, func(p *parameters) {
			p.learnerCount, p.initialCopyLimit, p.holdProbability = 1, new(raft.AnyCopies), 0
			p.raft, p.health, p.routing = raft.Config{CatchUpBytesPerSecond: 16 << 20}, health.Config{}, routing.Config{}
			p.storage = storage.Config{Directory: "/data", SegmentBytes: 64 << 10}
			p.requestTimeout, p.maxBatchDelay, p.requestInterval, p.stepLatency = 0, 0, time.Second, 100*time.Microsecond
		}, func(s *simulation) {
			voters, learner := s.hosts[:voterCount], s.hosts[voterCount]
			learner.networkInterface = networkInterface{receiveBytesPerSecond: 3 * feedLoadValueBytes * int(time.Second/writeInterval)}
			clear(s.counters)
			learner.pauseFor(5 * time.Second)
			var expectedIndex uint64
			for end := s.now + loadDuration; s.now < end; s.runFor(writeInterval) {
				s.submitPutUntilAccepted(voters, func() {})
				if end-s.now > time.Second {
					expectedIndex = s.findLeader().status.CommitIndex
				}
			}
			switchCount := s.counters["learner fed by the leader"] + s.counters["learner fed by a follower"]
			if index := learner.process.status.CommitIndex; index < expectedIndex || switchCount > maxSwitchCount {
				t.Errorf("the learner has index %d after %d changes of source, expected at least %d after at most %d", index, switchCount, expectedIndex, maxSwitchCount)
			}
			learner.networkInterface = networkInterface{}
		})
	}
}
