package member

import (
	"context"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/watch"
)

// While the write rate exceeds that of the watch dispatcher, the applier needs credit for each revision, which the dispatcher
// grants for those that it has passed. Its backlog thus becomes one of unapplied entries. That is lag if only this member
// has it, and slows the writes if all members have it.
//
// Invariants:
//   - Only steps within the budget of their changes start back pressure. The hub evicts the watchers that exceed it.
//   - The credit is below the revisions that the dispatcher passes, so its backlog shrinks.
//   - The applier waits for at most maxStepDuration without a step, so a dispatcher that is stuck stops no write.

const (
	// maxSaturatedDuration is the time for which the dispatcher works off a burst before it slows the applier.
	maxSaturatedDuration = 50 * time.Millisecond
	// The dispatcher withholds 1/creditDivisor of the credit.
	creditDivisor = 8
	// maxStepDuration is far above the time of a step within its budget, even on a congested processor.
	maxStepDuration = 250 * time.Millisecond
)

// backPressure connects the dispatcher, which calls recordStep, to the applier, which calls waitForCredit.
type backPressure struct {
	// credit is in 1/creditDivisor of a revision, and applies only while isActive.
	credit       atomic.Int64
	isActive     atomic.Bool
	stepFinished chan struct{}
	// saturatedDuration belongs to the dispatcher. It sums the steps with watch.LoadManyChanges since it last caught up.
	saturatedDuration time.Duration
}

func (p *backPressure) recordStep(step watch.DispatchResult, duration time.Duration) {
	switch step.Load {
	case watch.LoadCaughtUp:
		p.saturatedDuration = 0
	case watch.LoadManyChanges:
		p.saturatedDuration += duration
	}
	wasActive := p.isActive.Load()
	if !wasActive {
		p.credit.Store(0)
	}
	p.credit.Add(step.RevisionCount * (creditDivisor - 1))
	p.isActive.Store(p.saturatedDuration > maxSaturatedDuration)
	if wasActive {
		wait.Notify(p.stepFinished)
	}
}

// waitForCredit follows an entry that has added revisionCount revisions, and returns the time that it has waited.
func (p *backPressure) waitForCredit(ctx context.Context, revisionCount int64) (waitDuration time.Duration) {
	if !p.isActive.Load() || p.credit.Add(-revisionCount*creditDivisor) >= 0 {
		return 0
	}
	startedAt := time.Now()
	for p.isActive.Load() && p.credit.Load() < 0 && ctx.Err() == nil {
		select {
		case <-p.stepFinished:
		case <-time.After(maxStepDuration):
			p.isActive.Store(false)
		case <-ctx.Done():
		}
	}
	return time.Since(startedAt)
}
