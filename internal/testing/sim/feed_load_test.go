package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The scenario of bug 931 has 1/feedLoadScale of the bytes of the target load, and of all byte limits.
const (
	feedLoadScale                            = 64
	feedLoadVoterCount, feedLoadLearnerCount = 5, 40
	feedLoadValueBytes                       = 2000
	feedLoadInterval                         = 5 * time.Millisecond
	feedLoadBytesPerSecond                   = feedLoadValueBytes * int(time.Second/feedLoadInterval)
	feedLoadDuration                         = 4 * time.Second
)

var feedSeedCount = flag.Int("feed-seeds", 1, "number of seeds for each case of TestStarvedLearnersDelayNoCommit")

// feedLoadResult describes feedLoadDuration.
type feedLoadResult struct {
	// latencies is sorted. A write that failed or did not finish counts as time.Hour.
	voterLatencies, learnerLatencies []time.Duration
	// maxVoterCopies is the most that one voter sent, in multiples of the written bytes.
	maxVoterCopies float64
	switchCount    int
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func (r feedLoadResult) String() string {
	return fmt.Sprintf("write p50 and p99: %v and %v at voters, %v and %v at learners; a voter sent %.1f copies; %d changes of source",
		getPercentile(r.voterLatencies, 50), getPercentile(r.voterLatencies, 99),
		getPercentile(r.learnerLatencies, 50), getPercentile(r.learnerLatencies, 99), r.maxVoterCopies, r.switchCount)
}

// submitPutUntilAccepted writes feedLoadValueBytes through one of hosts. Like a client, it avoids paused members and follows redirects.
func (s *simulation) submitPutUntilAccepted(hosts []*host, onSuccess func()) {
	const pollInterval = 5 * time.Millisecond
	retry := func() { s.submitPutUntilAccepted(hosts, onSuccess) }
	p := choose(s, hosts...).process
	if s.now < p.pausedUntil {
		s.schedule(pollInterval, retry)
		return
	}
	put := &pb.PutRequest{Key: s.drawKey(), Value: make([]byte, feedLoadValueBytes), PrevKv: true}
	for index := range put.Value {
		put.Value[index] = byte(s.random.Uint32())
	}
	request := &write{command: state.NewPutCommand(put), onSuccess: onSuccess, execute: func() outcome {
		return s.oracle.model.applyTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newPutOperation(put)}})
	}}
	p.submitWrite(request)
	p.submitRead()
	p.finishStep()
	s.repeat(pollInterval, func() bool {
		if request.isRejected {
			retry()
		}
		return !request.isRejected && !request.isApplied
	})
}

func configureFeedLoad(p *parameters) {
	p.learnerCount, p.zones = feedLoadLearnerCount, [maxHosts]string{"a", "b", "c", "a", "b", "c", "a", "b"}
	p.initialCopyLimit, p.holdProbability = new(raft.AnyCopies), 0
	p.raft = raft.Config{MaxInflightBytes: 16 << 20 / feedLoadScale, MaxAppendBytes: 1 << 20 / feedLoadScale, CatchUpBytesPerSecond: 32 << 20 / feedLoadScale}
	p.health, p.routing = health.Config{}, routing.Config{}
	p.storage = storage.Config{Directory: "/data", SegmentBytes: 64 << 10, Machine: state.Config{Store: mvcc.Config{ChangeRingBytes: 256 << 10}}}
	p.forwarding = replica.ForwardingConfig{}
	p.requestTimeout, p.maxBatchDelay, p.requestInterval, p.stepLatency = 0, 0, 20*time.Millisecond, 100*time.Microsecond
}

// runFeedLoad writes through all members while inject disturbs them. Each member can send 10 copies of the writes, and each learner receive 4.
func runFeedLoad(t *testing.T, seed uint64, inject func(s *simulation, end time.Duration)) (result feedLoadResult) {
	runSeeded(t, seed, feedLoadVoterCount, configureFeedLoad, func(s *simulation) {
		for _, h := range s.hosts {
			h.networkInterface = networkInterface{sendBytesPerSecond: 10 * feedLoadBytesPerSecond}
			if h.id > feedLoadVoterCount {
				h.networkInterface.receiveBytesPerSecond = 4 * feedLoadBytesPerSecond
			}
		}
		clear(s.counters)
		end := s.now + feedLoadDuration
		inject(s, end)
		for s.now < end {
			latencies, hosts := &result.learnerLatencies, s.hosts[feedLoadVoterCount:]
			if s.drawBool(0.25) {
				latencies, hosts = &result.voterLatencies, s.hosts[:feedLoadVoterCount]
			}
			index, start := len(*latencies), s.now
			*latencies = append(*latencies, time.Hour)
			s.submitPutUntilAccepted(hosts, func() { (*latencies)[index] = s.now - start })
			s.runFor(feedLoadInterval)
		}
		for _, h := range s.hosts[:feedLoadVoterCount] {
			result.maxVoterCopies = max(result.maxVoterCopies, float64(h.networkInterface.sentBytes)/float64(feedLoadBytesPerSecond)/feedLoadDuration.Seconds())
		}
		result.switchCount = s.counters["learner fed by the leader"] + s.counters["learner fed by a follower"] + s.counters["learner fed by a learner"]
		s.runFor(time.Second)
		result.voterLatencies, result.learnerLatencies = slices.Sorted(slices.Values(result.voterLatencies)), slices.Sorted(slices.Values(result.learnerLatencies))
	})
	return result
}

// schedulePauses pauses h for up to maxPause at a time, and for share of the time until end.
func (h *host) schedulePauses(end, maxPause time.Duration, share float64) {
	pause := h.drawDuration(maxPause)
	h.schedule(h.drawDuration(time.Duration(float64(maxPause)*(1-share)/share)), func() {
		if h.now < end {
			h.pauseFor(pause)
			h.schedule(pause, func() { h.schedulePauses(end, maxPause, share) })
		}
	})
}

// Bug 931: in the first three cases, the learners changed their sources 75 times a second and saturated the voters.
func TestStarvedLearnersDelayNoCommit(t *testing.T) {
	const maxVoterLatency, maxMedianLearnerLatency, maxLearnerLatency, maxVoterCopies = 200 * time.Millisecond, 50 * time.Millisecond, 600 * time.Millisecond, 7.5
	pauseAll := func(hosts []*host, duration time.Duration) {
		for _, h := range hosts {
			h.schedule(time.Second, func() { h.pauseFor(duration) })
		}
	}
	for name, test := range map[string]struct {
		inject         func(s *simulation, end time.Duration)
		maxSwitchCount int
	}{
		"steal": {func(s *simulation, end time.Duration) {
			for _, h := range s.hosts[feedLoadVoterCount:] {
				h.schedulePauses(end, 200*time.Millisecond, choose(s, 0.05, 0.1, 0.2, 0.5))
			}
		}, 4 * feedLoadLearnerCount},
		"all learners pause": {func(s *simulation, _ time.Duration) {
			pauseAll(s.hosts[feedLoadVoterCount:], 400*time.Millisecond)
		}, 2 * feedLoadLearnerCount},
		"a follower pauses": {func(s *simulation, _ time.Duration) {
			pauseAll([]*host{s.findFollower()}, time.Second)
		}, 2 * feedLoadLearnerCount},
		"a follower is starved": {func(s *simulation, end time.Duration) {
			s.findFollower().schedulePauses(end, 100*time.Millisecond, 0.5)
		}, 2 * feedLoadLearnerCount},
		"a follower can send only three copies": {func(s *simulation, _ time.Duration) {
			s.findFollower().networkInterface.sendBytesPerSecond = 3 * feedLoadBytesPerSecond
		}, 2 * feedLoadLearnerCount},
		"all voters pause": {func(s *simulation, _ time.Duration) {
			pauseAll(s.hosts[:feedLoadVoterCount], 170*time.Millisecond)
		}, feedLoadLearnerCount / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*feedSeedCount) {
				result := runFeedLoad(t, seed+1, test.inject)
				t.Log(result)
				if getPercentile(result.voterLatencies, 99) > maxVoterLatency || result.maxVoterCopies > maxVoterCopies {
					t.Errorf("expected a p99 of at most %v at the voters, and at most %v copies", maxVoterLatency, maxVoterCopies)
				}
				if getPercentile(result.learnerLatencies, 50) > maxMedianLearnerLatency || getPercentile(result.learnerLatencies, 99) > maxLearnerLatency {
					t.Errorf("expected a p50 of at most %v and a p99 of at most %v at the learners", maxMedianLearnerLatency, maxLearnerLatency)
				}
				if result.switchCount > test.maxSwitchCount {
					t.Errorf("expected at most %d changes of source", test.maxSwitchCount)
				}
			}
		})
	}
}

func TestLongPauseOfAllLearnersDelaysNoCommit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1160, "at the voters")
	const pauseDuration, maxVoterLatency = 1300 * time.Millisecond, 300 * time.Millisecond
	result := runFeedLoad(t, 1, func(s *simulation, _ time.Duration) {
		for _, h := range s.hosts[feedLoadVoterCount:] {
			h.schedule(500*time.Millisecond, func() { h.pauseFor(pauseDuration) })
		}
	})
	if getPercentile(result.voterLatencies, 99) > maxVoterLatency {
		t.Errorf("%v; expected a p99 of at most %v at the voters", result, maxVoterLatency)
	}
}
