package member

import (
	"time"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/node/replica"
)

// A loaded member that lacks CPU time spends the rest on leaving, in this order; see journal/leaving-quickly.md.
//  1. It accepts no more requests, because a client repeats an unread one elsewhere.
//  2. It suspends replication while it confirms that its peers are faster, and for its first GOAWAYs.
//  3. It replicates until its accepted writes are committed in its log, and applies until they are answered.
//  4. It suspends replication again for the remaining GOAWAYs.

const (
	// drainPriorityDuration is how long after the start of a drain replication may be suspended.
	drainPriorityDuration = 15 * time.Second
	// maxUnstarvedGap is the longest time between two wake-ups, a tick apart, of a process that has CPU time left.
	maxUnstarvedGap = 4 * replica.TickInterval
	// gateTimeout exceeds two periods of a CPU quota. The backlog of a shorter pause costs less than waiting for the gate.
	gateTimeout = 250 * time.Millisecond
	// requestGateTimeout is below the pauses of a CPU quota, so that their backlog waits for the decision of the consensus loop.
	requestGateTimeout = 60 * time.Millisecond
	// settlingDuration is how long a member that expects a drain must run without a pause before it reads requests.
	settlingDuration = 3 * replica.TickInterval
	// maxShortRunDuration is the longest run of which that wait takes a considerable part.
	maxShortRunDuration = 3 * settlingDuration
	// maxUnsettledDuration ends that wait if no drain follows. It also bounds the wait for accepted writes.
	maxUnsettledDuration = 4 * time.Second
	// firstGoAwaysDuration lets the connections with waiting calls get their GOAWAYs before that wait.
	firstGoAwaysDuration = 300 * time.Millisecond
)

// GetPriorityGate returns the gate that is closed while the member must not read requests.
func (m *Member) GetPriorityGate() *processors.Gate { return &m.requestGate }

// starvation decides until when the gates are open. It belongs to the consensus loop.
type starvation struct {
	checkedAt, priorityUntil time.Duration
	// steppedAt is the time of the last step, resumedAt the end of the last pause, and settledAt the last step long after one.
	steppedAt, resumedAt, settledAt time.Duration
	// pauseCount counts the pauses since settledAt.
	pauseCount  int
	isThrottled bool
	// isStoppedPeriodically means that the last run between two pauses was short, but outlasted settlingDuration.
	// That wait would then prevent no pause, and leave too little of the next run to answer the requests.
	isStoppedPeriodically bool
}

// starvationInput is the member's state after a step.
type starvationInput struct {
	isConfirming, isDrainedFollower, hasSentWrites bool
	// isSendingGoAways reports whether the drain of a starved process holds the request gate.
	isSendingGoAways func() bool
}

// computeRequestDeadline returns the time until which the request gate is open. isLeaving means that a drain is expected or has begun.
func (s *starvation) computeRequestDeadline(now time.Duration, isLeaving bool) time.Duration {
	if now-s.steppedAt > maxUnstarvedGap {
		runDuration := s.steppedAt - s.resumedAt
		s.isStoppedPeriodically = runDuration >= settlingDuration && runDuration <= maxShortRunDuration
		s.resumedAt, s.pauseCount = now, s.pauseCount+1
	}
	s.steppedAt = now
	if now-s.resumedAt >= settlingDuration {
		s.settledAt, s.pauseCount = now, 0
	}
	if isLeaving && s.isUnsettled(now) && !s.isStoppedPeriodically {
		return s.resumedAt
	}
	return now + requestGateTimeout
}

func (s *starvation) isUnsettled(now time.Duration) bool {
	return s.pauseCount > 0 && now-s.settledAt <= maxUnsettledDuration
}

// suspendReplication returns the time until which the priority gate is open. sleep closes that
// gate, lasts for about a tick, and returns the time.
func (s *starvation) suspendReplication(now time.Duration, input starvationInput, sleep func() time.Duration) time.Duration {
	if !input.isDrainedFollower {
		s.priorityUntil = now + drainPriorityDuration
	}
	awaitsWrites := func() bool {
		return input.hasSentWrites && now-s.settledAt <= maxUnsettledDuration && now > s.priorityUntil-drainPriorityDuration+firstGoAwaysDuration
	}
	for input.isDrainedFollower && now < s.priorityUntil && !awaitsWrites() && (now-s.checkedAt > maxUnstarvedGap || input.isSendingGoAways()) {
		s.checkedAt, now = now, sleep()
	}
	if input.isConfirming && now-s.checkedAt > maxUnstarvedGap {
		return s.checkedAt
	}
	s.checkedAt = now
	return now + gateTimeout
}

// suspendWhileStarved runs after each step of the consensus loop.
func (n *node) suspendWhileStarved() {
	s := &n.starvation
	decision, _ := n.replica.GetDecision()
	now, isLeaving := n.getTime(), (decision.ExpectsDrain || decision.IsDrained) && !decision.IsLightlyLoaded
	n.requestGate.OpenUntil(n.startedAt.Add(s.computeRequestDeadline(now, isLeaving)))
	// A process that is stopped by a signal resumes with all its processors, but runs long enough to settle.
	if isThrottled := isLeaving && s.pauseCount > 1 && s.isUnsettled(now); isThrottled != s.isThrottled && (isThrottled || !n.requestGate.IsHeld()) {
		s.isThrottled = isThrottled
		processors.SetThrottled(isThrottled)
	}
	// New entries can take the whole quota, so the applier must not depend on the time for which they are accepted.
	openGates := func(deadline time.Time) {
		n.priorityGate.OpenUntil(deadline)
		if isLeaving && decision.IsDrained && n.replica.HasSentProposals() {
			deadline = time.Time{}
		}
		n.applyGate.OpenUntil(deadline)
	}
	input := starvationInput{
		isConfirming: n.replica.IsConfirmingSlowness() && !decision.IsLightlyLoaded, isDrainedFollower: isLeaving && decision.IsDrained && n.replica.GetLeader() != n.identity.ID,
		hasSentWrites: isLeaving && n.replica.HasUncommittedProposals(), isSendingGoAways: n.requestGate.IsHeld,
	}
	openUntil := s.suspendReplication(now, input, func() time.Duration {
		openGates(time.Now())
		// A process that runs for less than a tick between two stops can have CPU time left too.
		time.Sleep(replica.TickInterval / 5)
		if !processors.IsIdle() {
			time.Sleep(replica.TickInterval)
		}
		return n.getTime()
	})
	openGates(n.startedAt.Add(openUntil))
}

// endStarvation runs when the consensus loop ends.
func (n *node) endStarvation() {
	n.priorityGate.OpenUntil(time.Time{})
	n.applyGate.OpenUntil(time.Time{})
	n.requestGate.OpenUntil(time.Time{})
	if n.starvation.isThrottled {
		processors.SetThrottled(false)
	}
}
