package replica

import (
	"cmp"
	"sync/atomic"
	"time"
)

// batchDelayDivisor limits the delay to this fraction of the commit latency.
const batchDelayDivisor = 4

// batching spaces a member's messages while earlier writes are uncommitted, so that requests share
// messages and wake-ups. New requests wait for the deadline.
// Acknowledgements and commits never wait, and take the waiting requests along. A lone client is never
// delayed. See journal/batching.md.
type batching struct {
	// deadline is 0 while nothing is delayed.
	deadline time.Duration
	// delay is the result of GetBatchDelay.
	delay atomic.Int64
	// commitIndex and durableIndex are those of the previous Step.
	commitIndex, durableIndex uint64
	// commitLatency is a moving average of the time from append to commit,
	// sampled at one entry at a time.
	commitLatency time.Duration
	sampleIndex   uint64
	sampleTime    time.Duration
}

// isDue reports whether this Step takes the waiting requests, and then ends the delay.
func (b *batching) isDue(step *stepState) bool {
	status := &step.status
	if b.sampleIndex != 0 && status.CommitIndex >= b.sampleIndex {
		b.commitLatency += (step.now - b.sampleTime - b.commitLatency) / 8
		b.sampleIndex = 0
	}
	mustSend := status.DurableIndex > max(b.durableIndex, status.CommitIndex)
	if step.isLeader() {
		mustSend = status.CommitIndex > b.commitIndex
	}
	if status.LastIndex == status.CommitIndex {
		b.delay.Store(0)
	}
	b.commitIndex, b.durableIndex = status.CommitIndex, status.DurableIndex
	if step.now >= b.deadline || status.LastIndex == status.CommitIndex || mustSend {
		b.deadline = 0
	}
	return b.deadline == 0
}

// startDelay follows a Step that sent requests.
func (b *batching) startDelay(step *stepState) {
	if step.status.LastIndex == step.status.CommitIndex || step.config.MaxBatchDelay == 0 {
		return
	}
	if b.sampleIndex == 0 {
		b.sampleIndex, b.sampleTime = step.status.LastIndex, step.now
	}
	delay := min(b.commitLatency/batchDelayDivisor, step.config.MaxBatchDelay)
	b.deadline = step.now + delay
	b.delay.Store(int64(delay))
}

// GetBatchDelay returns how long requests can now wait for others, or 0 while no write is uncommitted.
func (r *Replica) GetBatchDelay() time.Duration { return time.Duration(r.batching.delay.Load()) }

// finishBatch ends a Step. It sends the outbox, and arranges the Step for what waits.
func (r *Replica) finishBatch(hasSentRequests bool) {
	r.outbox.flush()
	if hasSentRequests {
		r.batching.startDelay(&r.stepState)
	}
	r.inbox.setDelay(r.batching.deadline, r.leader.hasUnstartedRequests())
}

func (l *leaderRole) hasUnstartedRequests() bool {
	return len(l.backlog) > 0 || len(l.queries) > 0 && l.queries[len(l.queries)-1].round == 0
}

// stepTimer is the inbox's part of batching: it keeps an input from causing a Step of its own during a delay.
// The timer runs only while something waits. inbox.mutex guards it.
type stepTimer struct {
	schedule func(deadline time.Duration)
	// isStepping is set from the start of a Step to its setDelay, which sees the inputs that arrived meanwhile.
	isStepping bool
	// deadline is batching.deadline, and scheduledDeadline the last argument of schedule, or 0 once that has passed.
	deadline, scheduledDeadline time.Duration
	// movedDeadline, unless 0, is the argument of MoveBatchDeadline that no Step has taken yet.
	movedDeadline time.Duration
}

// delayInput reports whether a Step will take a new input without a signal.
func (t *stepTimer) delayInput() bool {
	if !t.isStepping && t.deadline != 0 {
		t.setTimer(t.deadline)
	}
	return t.isStepping || t.deadline != 0
}

func (t *stepTimer) setTimer(deadline time.Duration) {
	if deadline != t.scheduledDeadline {
		t.scheduledDeadline = deadline
		t.schedule(deadline)
	}
}

func (t *stepTimer) beginStep(now time.Duration) {
	t.isStepping = true
	if now >= t.scheduledDeadline {
		t.scheduledDeadline = 0
	}
}

// setDelay ends a Step. hasDelayedWork says whether anything outside the inbox waits for deadline.
func (i *inbox) setDelay(deadline time.Duration, hasDelayedWork bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	hasInput := len(i.inputs.messages)+len(i.inputs.proposals)+len(i.inputs.queries) > 0
	deadline = cmp.Or(i.timer.movedDeadline, deadline)
	i.timer.isStepping, i.timer.deadline = false, deadline
	if hasInput || hasDelayedWork {
		i.timer.setTimer(deadline)
	} else {
		i.timer.setTimer(0)
	}
	if hasInput && deadline == 0 {
		i.wake.notify()
	}
}

// MoveBatchDeadline replaces the time until which a follower's new requests wait for others. A caller that receives requests
// in bursts thus sends each burst at once and as a whole. A leader ignores it, because its deadline applies to all members' requests.
func (r *Replica) MoveBatchDeadline(deadline time.Duration) {
	if r.GetLeader() == r.id {
		return
	}
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	timer := &r.inbox.timer
	timer.movedDeadline, timer.deadline = deadline, deadline
	if timer.scheduledDeadline != 0 {
		timer.setTimer(deadline)
	}
}

// takeMovedDeadline returns stepTimer.movedDeadline, and resets it.
func (i *inbox) takeMovedDeadline() (deadline time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	deadline, i.timer.movedDeadline = i.timer.movedDeadline, 0
	return deadline
}
