package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"steadykv/internal/processors"
)

const (
	// maxRequestsPerProcessor bounds the calls in flight during CPU congestion. It
	// keeps a processor's run queue well below the election timeout.
	maxRequestsPerProcessor = 1024
	congestionSamplePeriod  = 20 * time.Millisecond
	// congestionHoldTime keeps the bound while it is what relieves the congestion.
	congestionHoldTime = time.Second
)

// overloadGuard sheds calls while the CPU is the bottleneck. The Go scheduler has
// no priorities, so each admitted call delays heartbeats, renewals and the applier.
// Calls that wait for a disk or an election cost no CPU and are not shed. See
// journal/overload.md.
type overloadGuard struct {
	// requestLimit applies for congestionHoldTime from congestionTime, unless that is nil.
	requestLimit   atomic.Int64
	congestionTime atomic.Pointer[time.Time]

	mutex      sync.Mutex
	takeSample func() processors.Sample
	sampleTime time.Time
}

// shouldShed reports whether to refuse a call that makes requestCount calls in flight.
func (g *overloadGuard) shouldShed(requestCount int64, getTime func() time.Time) bool {
	if requestCount <= maxRequestsPerProcessor/2 {
		return false
	}
	now := getTime()
	if g.mutex.TryLock() {
		if now.Sub(g.sampleTime) >= congestionSamplePeriod {
			g.sampleTime = now
			g.requestLimit.Store(int64(maxRequestsPerProcessor * runtime.GOMAXPROCS(0)))
			if g.takeSample().IsCongested {
				g.congestionTime.Store(new(now))
			}
		}
		g.mutex.Unlock()
	}
	congestionTime := g.congestionTime.Load()
	return congestionTime != nil && now.Sub(*congestionTime) < congestionHoldTime && requestCount > g.requestLimit.Load()
}
