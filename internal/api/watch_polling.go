package api

import (
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/rpc/frontend"
)

// A paced poller reads each socket once per millisecond, and clientv3 sends the next watch of a resumed stream only
// after the answer to the last. So the poller is not paced during such a series. See journal/watch-resumption.md.
const (
	// The watches of a stream's first series count from minUnpacedLength to maxUnpacedLength, so
	// that neither many small streams nor one that keeps creating watches end the pacing.
	minUnpacedLength = 16
	maxUnpacedLength = 16384
	// unpacedDuration is the round trip beyond which the poller's delay matters little.
	unpacedDuration = 3 * time.Millisecond
)

var resumptionClockOrigin = time.Now()

// resumptionTracker knows whether some stream resumes its watches. It is safe for concurrent use.
type resumptionTracker struct {
	// unpacedUntil is an offset from resumptionClockOrigin.
	unpacedUntil atomic.Int64
}

// recordWatch follows the creation of the last watch of series.
func (t *resumptionTracker) recordWatch(series *watchSeries) {
	if !series.beginsStream || series.length < minUnpacedLength || series.length > maxUnpacedLength {
		return
	}
	// A store for each watch would move the cache line between all processors that create them.
	if offset := series.lastTime.Sub(resumptionClockOrigin); time.Duration(t.unpacedUntil.Load()) < offset+unpacedDuration/2 {
		t.unpacedUntil.Store(int64(offset + unpacedDuration))
	}
}

func (t *resumptionTracker) isResuming(now time.Time) bool {
	return now.Sub(resumptionClockOrigin) < time.Duration(t.unpacedUntil.Load())
}

// resumptionBatcher is a frontend.Batcher that suspends the pacing for resumptions.
type resumptionBatcher struct {
	frontend.Batcher
	resumptions *resumptionTracker
}

func (b resumptionBatcher) IsBatching() bool {
	return !b.resumptions.isResuming(time.Now()) && b.Batcher.IsBatching()
}
