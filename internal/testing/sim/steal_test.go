package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// scheduleSteal pauses h for the share of the time that getShare returns, until end. One pause in five lasts up to 90 ms.
func (h *host) scheduleSteal(end time.Duration, getShare func() float64) {
	if h.now >= end {
		return
	}
	pause := h.drawDuration(90 * time.Millisecond)
	if h.drawBool(0.8) {
		pause /= 8
	}
	h.pauseFor(pause)
	h.schedule(time.Duration(float64(pause)/getShare())+time.Millisecond, func() { h.scheduleSteal(end, getShare) })
}

// checkDiskStallsUnderSteal stalls the leader's disk for 1 s of every 3 s. The shares of steal move to the next member once per period.
func checkDiskStallsUnderSteal(t *testing.T, seed uint64, shares []float64, period time.Duration) {
	const faultDuration = 25 * time.Second
	runSeeded(t, seed, len(shares), func(p *parameters) {
		p.raft, p.health, p.routing, p.requestTimeout, p.maxBatchDelay = raft.Config{}, health.Config{}, routing.Config{MinTakeoverByteRate: 1}, 0, 0
		p.requestInterval = 30 * time.Millisecond
	}, func(s *simulation) {
		end := s.now + 5*time.Second + faultDuration
		for index, h := range s.hosts[:len(shares)] {
			h.scheduleSteal(end, func() float64 { return shares[(index+int(seed)+int(s.now/period))%len(shares)] })
		}
		s.runFor(5 * time.Second)
		s.waitUntil("a member leads", func() bool { return s.findLeader() != nil })
		faulty := s.findLeader().host
		for offset := time.Duration(0); offset < faultDuration; offset += 3 * time.Second {
			faulty.schedule(offset, func() { faulty.stalledUntil = s.now + time.Second })
		}
		s.limitElections(1, func() { s.runFor(faultDuration) })
	})
}

func TestDiskStallsUnderMovingStealCauseOneLeaderChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		checkDiskStallsUnderSteal(t, seed+1, []float64{0.03, 0.05, 0.1, 0.45, 0.2}, 8*time.Second)
	}
}
