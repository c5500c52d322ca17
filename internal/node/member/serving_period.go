package member

import (
	"context"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// maxServingGap is the longest pause or election that does not end a servingPeriod. A restored
// member waits as long for the answer of a paused peer, so a cluster that it found paused never counts as having served.
const maxServingGap = discoveryTimeout

// servingPeriod measures formation.Identity.ServingDuration.
type servingPeriod struct {
	mutex      sync.Mutex
	start, end time.Time
}

func (p *servingPeriod) recordServing(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.end) > maxServingGap {
		p.start = now
	}
	p.end = now
}

func (p *servingPeriod) getDuration(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.end) > maxServingGap {
		return 0
	}
	return now.Sub(p.start)
}

func (n *node) measureServingPeriod(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, housekeepingInterval) {
		if n.isServing(n.replica.GetRaftStatus()) {
			n.guard.serving.recordServing(time.Now())
		}
	}
	return nil
}
