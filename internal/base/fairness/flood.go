package fairness

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// A report of congestion counts as congestionDelay for congestionLifetime. The window is in balance with reports for about a third of the time.
	congestionDelay    = 100 * time.Millisecond
	congestionLifetime = 20 * time.Millisecond
	// readDelayPerSource lets all flooding connections together be read about 4,000 times a second.
	readDelayPerSource = 300 * time.Microsecond
	// A delay below minReadDelay saves less than its timer costs. maxReadDelay bounds the wait of a renewal on such a connection.
	minReadDelay = 2 * time.Millisecond
	maxReadDelay = 200 * time.Millisecond
	// maxEntrants belongs to waitForEntrants.
	maxEntrants = 128
	// A series of rejections ends with a gap of maxRejectionGap. That of the backlog after a pause is shorter than minLastingFloodDuration.
	maxRejectionGap         = maxReadDelay
	minLastingFloodDuration = 400 * time.Millisecond
)

// Source is a client connection. The zero value is ready for use. Its times are offsets from Gate.startTime, or 0 for never.
type Source struct {
	waitingCount atomic.Int32
	// unqueuedCount counts the calls that ShouldReject has passed, whose goroutines may not have reached the gate.
	unqueuedCount atomic.Int32
	// rejectedCount counts the rejections since the last call that has reached the gate.
	rejectedCount atomic.Int32
	// mixedAt is when a usual call last overtook a waiting one, and floodedAt the last evidence of a flood.
	mixedAt, floodedAt atomic.Int64
	// pausedAt is when ShouldPause last returned true.
	pausedAt atomic.Int64
	// lastingFloodAt is the last rejection in a series that has lasted for minLastingFloodDuration.
	lastingFloodAt atomic.Int64
}

// CountRejections takes the calls that were rejected because of an earlier result of ShouldReject.
func (s *Source) CountRejections(callCount int) { s.rejectedCount.Add(int32(callCount)) }

// countOffered returns the number of offered calls for which an arriving call of source stands.
// The admitted part of a flood alone would be within its usual rate.
func (g *Gate) countOffered(source *Source) int64 {
	g.unqueuedCount.Store(0)
	source.unqueuedCount.Store(0)
	return 1 + int64(max(source.rejectedCount.Swap(0), 0))
}

// recordUnqueuedCall follows the admission of a call without contention, which shows that the overload is over. Otherwise
// ShouldReject would count the calls that never reach the queue as waiting, and each rejection would justify the next.
func (g *Gate) recordUnqueuedCall(source *Source, now time.Time) {
	if source.floodedAt.Load() != 0 {
		g.countOffered(source)
		g.overflowCount.Store(maxOverflowCalls)
		g.recordUsualCall(source, now)
	}
}

// detectFlood follows the addition of added to the queue. The calls of other
// clients wait too at times, as after a pause, but not in the heavy part of a long queue.
func (g *Gate) detectFlood(added *waiter, now time.Time) {
	if 2*g.waitingCount.Load() >= g.overflowCount.Load() && !added.leaf.isLight() {
		added.isFlood = true
		added.call.Source.floodedAt.Store(int64(now.Sub(g.startTime)))
	} else if added.leaf.isDisplaced() {
		// Each rejection renews the suspicion, and the rejections themselves can keep a call from being usual.
		added.call.Source.floodedAt.Store(0)
	}
}

// recordUsualCall follows a call that was usual together with the rejections before it. Without this, the suspicion
// of a flood would never end: each delayed read has several calls, and the rejection of the second renews it.
func (g *Gate) recordUsualCall(source *Source, now time.Time) {
	if source.waitingCount.Load() > 0 {
		source.mixedAt.Store(int64(now.Sub(g.startTime)))
	} else {
		source.floodedAt.Store(0)
		source.lastingFloodAt.Store(0)
	}
}

func (g *Gate) recordRejection(source *Source, now time.Time) {
	offset := int64(now.Sub(g.startTime))
	if g.extendRejectionSeries(offset) >= minLastingFloodDuration {
		source.lastingFloodAt.Store(offset)
	}
	source.floodedAt.Store(offset)
}

// extendRejectionSeries takes an offset from startTime, and returns the duration of the series.
func (g *Gate) extendRejectionSeries(offset int64) time.Duration {
	if previous := g.rejectedAt.Swap(offset); previous == 0 || offset-previous > int64(maxRejectionGap) {
		g.firstRejectedAt.Store(offset)
	}
	return time.Duration(offset - g.firstRejectedAt.Load())
}

// measureRejectionSeries returns the duration of the series of rejections in progress, or 0.
func (g *Gate) measureRejectionSeries(now time.Time) time.Duration {
	last := time.Duration(g.rejectedAt.Load())
	if last == 0 || now.Sub(g.startTime)-last > maxRejectionGap {
		return 0
	}
	return last - time.Duration(g.firstRejectedAt.Load())
}

// IsInLastingFlood reports whether source, which has no usual load, was recently rejected in a long series of rejections. It takes no lock.
func (g *Gate) IsInLastingFlood(source *Source, now time.Time) bool {
	return g.isRecent(source.lastingFloodAt.Load(), now) && !g.isRecent(source.mixedAt.Load(), now)
}

// Pressure is the state of the CPU before a Gate.
type Pressure uint8

const (
	PressureNone Pressure = iota
	PressureCongested
	// PressureExcessive also has more calls in progress than the processors can run in time.
	PressureExcessive
)

// IsOverloaded reports whether calls wait or were recently rejected, so that ShouldReject knows their sources. It takes no lock.
func (g *Gate) IsOverloaded(now time.Time) bool {
	return g.waitingCount.Load() > 0 || g.isRecent(g.rejectedAt.Load(), now)
}

// GetUsualCost returns the cost that arrived in duration before any overload.
func (g *Gate) GetUsualCost(duration time.Duration) int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return int64(g.history.total.getRate(g.history.clock) * duration.Seconds())
}

// DiscountSteal returns the part of callCount calls in flight that pauses do not explain. The others need no processor. It takes no lock.
func (g *Gate) DiscountSteal(callCount int64) int64 {
	if steal := g.cluster.GetDelays().Steal; steal >= heavyStealDelay {
		return callCount * int64(minDelayTarget) / int64(steal)
	}
	return callCount
}

// ShrinkWindow follows PressureExcessive. The latency of a call does not show its wait for a processor
// before the gate, so the window could stay too large for a queue to form. It does not block.
func (g *Gate) ShrinkWindow() {
	if g.mutex.TryLock() {
		g.window.limit = min(g.window.limit, max(g.occupiedCost/2, idleWindowCost))
		g.mutex.Unlock()
	}
}

// ReportCongestion follows a rejection on a leader whose goroutines wait for a processor. Its own calls skip the
// peer messages that such waits delay, so by latency alone it would keep its window and squeeze its followers'.
func (g *Gate) ReportCongestion(now time.Time) {
	g.congestedUntil.Store(int64(now.Sub(g.startTime) + congestionLifetime))
}

// getCongestionDelay returns the queueing delay for which ReportCongestion counts at now.
func (g *Gate) getCongestionDelay(now time.Time) time.Duration {
	if int64(now.Sub(g.startTime)) < g.congestedUntil.Load() {
		return congestionDelay
	}
	return 0
}

// ShouldReject reports whether to reject a call of source before its request is read, which costs a fraction of a rejection by Enter.
// That applies once a long queue has overflowed or meets a congested CPU, and at PressureExcessive. It waits only for waitForEntrants.
func (g *Gate) ShouldReject(source *Source, now time.Time, pressure Pressure) bool {
	g.waitForEntrants()
	if !g.isRecent(source.floodedAt.Load(), now) {
		return false
	}
	isOverflowing := g.waitingCount.Load()+g.unqueuedCount.Load() >= g.overflowCount.Load() && (pressure != PressureNone || g.isRecent(g.rejectedAt.Load(), now))
	if !isOverflowing && pressure != PressureExcessive || !g.hasMuchOfTheQueue(source, now) {
		g.unqueuedCount.Add(1)
		source.unqueuedCount.Add(1)
		return false
	}
	g.recordRejection(source, now)
	source.unqueuedCount.Store(0)
	source.CountRejections(1)
	return true
}

// ShouldPause follows a call that ShouldReject has passed, and reports whether the next call of source should stay unread
// until this one has reached the gate. That applies beside a long queue, unless source is known as a flood, and once in 3 s.
// Otherwise the first read of each of 2,000 connections would pass whole, and those reads grow while the earlier ones are served.
func (g *Gate) ShouldPause(source *Source, now time.Time) bool {
	if 2*g.waitingCount.Load() < maxOverflowCalls || g.isRecent(source.floodedAt.Load(), now) || g.isRecent(source.pausedAt.Load(), now) {
		return false
	}
	source.pausedAt.Store(int64(now.Sub(g.startTime)))
	return true
}

// waitForEntrants lets the calls that have been read join the queue before more are read, which takes about a millisecond.
// Several readers are faster than the one mutex, and a source is known as a flood only once its calls have passed that.
func (g *Gate) waitForEntrants() {
	if g.entrantCount.Load() > maxEntrants {
		g.entryMutex.Lock()
		defer g.entryMutex.Unlock()
	}
}

// hasMuchOfTheQueue reports whether source has at least half as many waiting calls as the mean Source that has any would in a queue
// that does not overflow, and has had no usual load beside them, as the connection of a proxy may.
func (g *Gate) hasMuchOfTheQueue(source *Source, now time.Time) bool {
	count := int64(source.waitingCount.Load() + source.unqueuedCount.Load())
	queueLength := min(g.waitingCount.Load(), maxOverflowCalls)
	return count > 0 && 2*count*g.waitingSourceCount.Load() >= queueLength && !g.isRecent(source.mixedAt.Load(), now)
}

// GetReadDelay returns the time for which to leave a connection unread after ShouldReject, so that
// many rejections share one read and one write. It is random, or the connections would all be read at once.
func (g *Gate) GetReadDelay(source *Source, now time.Time) time.Duration {
	delay := min(time.Duration(g.peakSourceCount.Load())*readDelayPerSource, maxReadDelay)
	if delay < minReadDelay || !g.isRecent(source.floodedAt.Load(), now) {
		return 0
	}
	return delay - rand.N(delay/2)
}
