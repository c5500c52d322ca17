package api

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"steadykv/internal/processors"
)

const (
	// maxRequestsPerProcessor bounds the calls in flight during CPU congestion. It
	// keeps a processor's run queue well below the election timeout.
	maxRequestsPerProcessor = 512
	// minRequestLimit admits a thousand concurrent callers on any machine.
	minRequestLimit        = 1024
	congestionSamplePeriod = 20 * time.Millisecond
	// minCongestionDuration exempts a burst, such as the one that follows an election.
	minCongestionDuration = 100 * time.Millisecond
	// congestionHoldTime keeps the bound while it is what relieves the congestion.
	congestionHoldTime = time.Second
)

// overloadGuard sheds calls while the CPU is the bottleneck. The Go scheduler has
// no priorities, so each admitted call delays heartbeats, renewals and the applier.
// Calls that wait for a disk or an election cost no CPU and are not shed. See
// journal/overload.md.
type overloadGuard struct {
	// requestLimit is 0 unless the congestion has lasted for minCongestionDuration.
	requestLimit atomic.Int64
	isCongested  atomic.Bool

	mutex      sync.Mutex
	takeSample func() processors.Sample
	// sampleTime is that of the last sample, congestionTime that of the last
	// congested one, and onsetTime that of the first in its series.
	sampleTime, congestionTime, onsetTime time.Time
}

// refresh takes a sample if one is due.
func (g *overloadGuard) refresh(now time.Time) {
	if !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	if now.Sub(g.sampleTime) < congestionSamplePeriod {
		return
	}
	g.sampleTime = now
	isCongested := g.takeSample().IsCongested
	if isCongested {
		if !g.isCongested.Load() || now.Sub(g.congestionTime) >= congestionHoldTime {
			g.onsetTime = now
		}
		g.congestionTime = now
	}
	isLimiting := g.congestionTime.Sub(g.onsetTime) >= minCongestionDuration && now.Sub(g.congestionTime) < congestionHoldTime
	g.isCongested.Store(isCongested || isLimiting)
	if isLimiting {
		g.requestLimit.Store(int64(max(minRequestLimit, maxRequestsPerProcessor*runtime.GOMAXPROCS(0))))
	} else {
		g.requestLimit.Store(0)
	}
}

// shouldShed reports whether to refuse a call while requestCount others are in flight.
func (g *overloadGuard) shouldShed(requestCount int64, now time.Time) bool {
	g.refresh(now)
	limit := g.requestLimit.Load()
	return limit != 0 && requestCount >= limit
}

// yieldIfCongested keeps the reader of a full socket from using a whole time slice.
// With many such readers, every other goroutine would wait for all of them.
func (g *overloadGuard) yieldIfCongested() {
	if g.isCongested.Load() {
		runtime.Gosched()
	}
}

// admitCall runs on a connection's reader, where a refusal costs no goroutine.
func (s *Server) admitCall(fullMethodName string) error {
	if !s.overload.shouldShed(s.inflightRequests.Load(), time.Now()) {
		return nil
	}
	index := slices.IndexFunc(s.methods, func(m *method) bool { return m.fullName == fullMethodName })
	if index < 0 || s.methods[index].stream.ClientStreams || s.methods[index].routing == routeToThisMember {
		return nil
	}
	counters := &s.methods[index].counters
	counters.finish(counters.start(), codes.ResourceExhausted)
	s.counters.shed.Add(1)
	return rpctypes.ErrGRPCRequestTooManyRequests
}
