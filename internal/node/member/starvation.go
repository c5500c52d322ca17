package member

import (
	"time"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	// drainPriorityDuration is how long after the start of a drain replication may be suspended.
	drainPriorityDuration = 15 * time.Second
	// maxUnstarvedGap is the longest time between two wake-ups, a tick apart, of a process that has CPU time left.
	maxUnstarvedGap = 4 * replica.TickInterval
	// gateTimeout exceeds two periods of a CPU quota. The backlog of a shorter pause costs less than waiting for the gate.
	gateTimeout = 250 * time.Millisecond
)

// GetPriorityGate returns the gate that is closed while the consensus loop is late.
func (m *Member) GetPriorityGate() *processors.Gate { return &m.priorityGate }

// starvation decides when a consensus loop that was late reopens the priority gate. The backlog of requests
// and replication would otherwise delay the routing decision and its GOAWAYs by seconds; see journal/cpu-starvation.md.
type starvation struct {
	checkedAt, priorityUntil time.Duration
}

// suspendWhileStarved runs after each step of the consensus loop. sleep closes the gate, lasts for about a tick,
// and returns the time. The result is the time until which the gate is open.
func (s *starvation) suspendWhileStarved(now time.Duration, isConfirming, isDrainedFollower bool, sleep func() time.Duration) time.Duration {
	if !isDrainedFollower {
		s.priorityUntil = now + drainPriorityDuration
	}
	for isDrainedFollower && now < s.priorityUntil && now-s.checkedAt > maxUnstarvedGap {
		s.checkedAt, now = now, sleep()
	}
	if !isConfirming || now-s.checkedAt <= gateTimeout {
		s.checkedAt = now
	}
	return s.checkedAt + gateTimeout
}

func (n *node) suspendWhileStarved() {
	decision, _ := n.replica.GetDecision()
	isDrainedFollower := decision.IsDrained && n.replica.GetLeader() != n.identity.ID
	openUntil := n.starvation.suspendWhileStarved(n.getTime(), n.replica.IsConfirmingSlowness(), isDrainedFollower, func() time.Duration {
		n.priorityGate.OpenUntil(time.Now())
		// A process that runs for less than a tick between two stops can have CPU time left too.
		if time.Sleep(replica.TickInterval / 5); !processors.IsIdle() {
			time.Sleep(replica.TickInterval)
		}
		return n.getTime()
	})
	n.priorityGate.OpenUntil(n.startedAt.Add(openUntil))
}
