package member

import (
	"context"
	"sync/atomic"
	"time"

	"steadykv/internal/processors"
	"steadykv/internal/replica"
	"steadykv/internal/wait"
)

const (
	// drainPriorityDuration is how long after the start of a drain replication may be suspended.
	drainPriorityDuration = 15 * time.Second
	// maxUnstarvedGap is the longest time between two wake-ups, a tick apart, of a process that has CPU time left.
	maxUnstarvedGap = 4 * replica.TickInterval
)

// starvationGate suspends the replication of a follower that starts a drain while it is starved
// of CPU time. Its backlog would otherwise delay the GOAWAYs by seconds; see journal/routing-review.md.
type starvationGate struct {
	isClosed atomic.Bool
	// These belong to the consensus loop.
	checkedAt, priorityUntil time.Duration
}

// suspendWhileStarved runs after each step of the consensus loop. sleep lasts for about a tick, and returns the time.
func (g *starvationGate) suspendWhileStarved(now time.Duration, isDrainedFollower bool, sleep func() time.Duration) {
	if !isDrainedFollower {
		g.priorityUntil = now + drainPriorityDuration
	}
	for isDrainedFollower && now < g.priorityUntil && now-g.checkedAt > maxUnstarvedGap {
		g.isClosed.Store(true)
		g.checkedAt, now = now, sleep()
	}
	if g.checkedAt = now; g.isClosed.Load() {
		g.isClosed.Store(false)
	}
}

// waitUntilOpen suspends the applier and the dispatcher together with the consensus loop.
func (g *starvationGate) waitUntilOpen(ctx context.Context) {
	for g.isClosed.Load() && ctx.Err() == nil {
		_ = wait.Sleep(ctx, replica.TickInterval)
	}
}

func (n *node) suspendWhileStarved() {
	decision, _ := n.replica.GetDecision()
	n.starvation.suspendWhileStarved(n.getTime(), decision.IsDrained && n.replica.GetLeader() != n.identity.ID, func() time.Duration {
		// A process that runs for less than a tick between two stops can have CPU time left too.
		if time.Sleep(replica.TickInterval / 5); !processors.IsIdle() {
			time.Sleep(replica.TickInterval)
		}
		return n.getTime()
	})
}
