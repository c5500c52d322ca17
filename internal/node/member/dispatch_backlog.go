package member

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
)

// The applier waits for a watch dispatcher that cannot keep up. The backlog of the dispatcher thus becomes one of
// unapplied entries, which is lag if only this member has it, and makes members refuse writes if all of them have it.

const (
	// maxDispatchBacklog exceeds the time to dispatch one large revision or fan-out, so that those delay no write.
	maxDispatchBacklog = 250 * time.Millisecond
	// maxDispatchWait bounds the wait before one entry, so that a dispatcher that is stuck cannot stop the applier.
	maxDispatchWait        = 100 * time.Millisecond
	dispatchPollInterval   = time.Millisecond
	dispatchSampleInterval = 10 * time.Millisecond
	maxDispatchSamples     = 512
)

// dispatchBacklog belongs to the applier.
type dispatchBacklog struct {
	getTime               func() time.Duration
	getDispatchedRevision func() int64
	// samples are in ascending order.
	samples pool.Queue[revisionSample]
}

// addSample records that the dispatcher is asked for the revisions up to revision.
func (b *dispatchBacklog) addSample(revision int64) {
	samples, now := b.samples.Items(), b.getTime()
	if len(samples) == 0 || len(samples) < maxDispatchSamples && now-samples[len(samples)-1].time >= dispatchSampleInterval {
		b.samples.Push(revisionSample{time: now, revision: revision})
	}
}

// isExceeded reports whether a sampled revision has awaited the dispatcher for over maxDispatchBacklog.
func (b *dispatchBacklog) isExceeded() bool {
	for b.samples.Len() > 0 && b.samples.Items()[0].revision <= b.getDispatchedRevision() {
		b.samples.DropFirst(1)
	}
	return b.samples.Len() > 0 && b.getTime()-b.samples.Items()[0].time > maxDispatchBacklog
}

// waitForDispatcher waits while isExceeded, for at most maxDispatchWait.
func (b *dispatchBacklog) waitForDispatcher(ctx context.Context) (waitTime time.Duration) {
	if !b.isExceeded() {
		return 0
	}
	startTime := b.getTime()
	for waitTime < maxDispatchWait && b.isExceeded() && wait.Sleep(ctx, dispatchPollInterval) == nil {
		waitTime = b.getTime() - startTime
	}
	return waitTime
}
