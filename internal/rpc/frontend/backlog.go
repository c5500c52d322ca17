package frontend

import (
	"sync"
	"sync/atomic"
	"time"
)

// Under heavy loss TCP delivers a few packets a second, and nothing overtakes what the kernel has. So the watch events
// of a lossy connection stay in their queues, where a drain can discard them. See journal/leaving-quickly.md.

const (
	// maxLossyBacklogBytes is the unacknowledged data from which a lossy connection takes no event. It is also the data between two samples.
	maxLossyBacklogBytes = 4 << 10
	// A connection is lossy until segmentsPerLoss segments have followed each lost one, which leaves it about CUBIC's throughput.
	segmentsPerLoss  = 32
	maxLossySegments = 8 * segmentsPerLoss
	// maxLossyDuration ends the limit if no drain follows.
	maxLossyDuration = 3 * time.Second
)

// lossDetector follows the samples of one connection.
type lossDetector struct {
	// lossyUntil is an offset from clockOrigin, or 0 while remainingSegments is.
	lossyUntil atomic.Int64

	mutex                   sync.Mutex
	sampledBytes            int64
	segmentCount, lossCount uint32
	remainingSegments       int
}

// detectLoss follows each write.
func (c *Connection) detectLoss() {
	d := &c.loss
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if c.GetWrittenBytes()-d.sampledBytes < 2*maxLossyBacklogBytes {
		return
	}
	sample, _ := readLinkSample(c.socket.raw)
	addedSegments := segmentsPerLoss*int(sample.lossCount-d.lossCount) - int(sample.segmentCount-d.segmentCount)
	d.sampledBytes, d.segmentCount, d.lossCount = c.GetWrittenBytes(), sample.segmentCount, sample.lossCount
	d.remainingSegments = min(max(d.remainingSegments+addedSegments, 0), maxLossySegments)
	if d.remainingSegments == 0 {
		d.lossyUntil.Store(0)
	} else if d.lossyUntil.CompareAndSwap(0, int64(time.Since(clockOrigin)+maxLossyDuration)) {
		enableBBR(c.socket.raw)
	}
}

// IsLossy reports whether the connection has begun to lose many packets, and a drain would move its client.
func (c *Connection) IsLossy() bool {
	lossyUntil := c.loss.lossyUntil.Load()
	return lossyUntil != 0 && int64(time.Since(clockOrigin)) < lossyUntil && !c.IsDraining() && c.HasAlternative()
}

// HasBacklog reports whether a lossy connection must take no event now.
func (c *Connection) HasBacklog() bool {
	return countUnacknowledgedBytes(c.socket.raw) >= maxLossyBacklogBytes
}
