package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"steadykv/internal/processors"
)

const (
	// An overload starts at onsetCallsPerProcessor calls in flight, and never below
	// minOnsetCalls, which admits a thousand concurrent callers on any machine.
	onsetCallsPerProcessor = 512
	minOnsetCalls          = 1024
	// During an overload, admitted calls take about targetLatency.
	targetLatency = 100 * time.Millisecond
	minCallLimit  = 64
	// rateAveragingPeriod is the time constant of the completion rate's moving average.
	rateAveragingPeriod    = 250 * time.Millisecond
	congestionSamplePeriod = 20 * time.Millisecond
	// minCongestionDuration exempts a burst, such as the one that follows an election.
	minCongestionDuration = 100 * time.Millisecond
	// congestionHoldTime keeps the bound while it is what relieves the congestion.
	congestionHoldTime = time.Second
	// overloadEndDelay without a refusal ends an overload.
	overloadEndDelay = 200 * time.Millisecond
)

// overloadGuard sheds calls while the CPU is the bottleneck. The Go scheduler has
// no priorities, so each admitted call delays heartbeats, renewals and the applier.
// Calls that wait for a disk or an election cost no CPU and are not shed. See
// journal/overload.md.
type overloadGuard struct {
	// callCount is the number of calls between admission and their end, including
	// those whose goroutine has not run yet.
	callCount atomic.Int64
	// callLimit is 0 unless the congestion has lasted for minCongestionDuration.
	callLimit            atomic.Int64
	isCongested, hasShed atomic.Bool
	// completedCount counts the calls that succeeded since the last sample.
	completedCount atomic.Int64

	mutex      sync.Mutex
	takeSample func() processors.Sample
	// sampleTime is that of the last sample, congestionTime that of the last
	// congested one, onsetTime that of the first in its series, and shedTime that
	// of the last one with a refusal.
	sampleTime, congestionTime, onsetTime, shedTime time.Time
	completionsPerSecond                            float64
}

// refresh takes a sample if one is due.
func (g *overloadGuard) refresh(now time.Time) {
	if !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	elapsed := now.Sub(g.sampleTime)
	if elapsed < congestionSamplePeriod {
		return
	}
	g.sampleTime = now
	rate := float64(g.completedCount.Swap(0)) / elapsed.Seconds()
	g.completionsPerSecond += (rate - g.completionsPerSecond) * min(float64(elapsed)/float64(rateAveragingPeriod), 1)
	if g.hasShed.Swap(false) {
		g.shedTime = now
	}
	isCongested := g.takeSample().IsCongested
	if isCongested {
		if !g.isCongested.Load() || now.Sub(g.congestionTime) >= congestionHoldTime {
			g.onsetTime = now
		}
		g.congestionTime = now
	}
	isLimiting := g.congestionTime.Sub(g.onsetTime) >= minCongestionDuration && now.Sub(g.congestionTime) < congestionHoldTime
	g.isCongested.Store(isCongested || isLimiting)
	limit := int64(max(minOnsetCalls, onsetCallsPerProcessor*runtime.GOMAXPROCS(0)))
	switch {
	case !isLimiting:
		limit = 0
	case now.Sub(g.shedTime) < overloadEndDelay:
		// By Little's law, this many calls in flight take targetLatency each.
		limit = min(max(int64(g.completionsPerSecond*targetLatency.Seconds()), minCallLimit), limit)
	}
	g.callLimit.Store(limit)
}

// shouldShed reports whether to refuse a call.
func (g *overloadGuard) shouldShed(now time.Time) bool {
	g.refresh(now)
	if limit := g.callLimit.Load(); limit == 0 || g.callCount.Load() < limit {
		return false
	}
	g.hasShed.Store(true)
	return true
}

func (g *overloadGuard) finishCall(hasSucceeded bool) {
	g.callCount.Add(-1)
	if hasSucceeded {
		g.completedCount.Add(1)
	}
}

// yieldIfCongested keeps the reader of a full socket from using a whole time slice.
// With many such readers, every other goroutine would wait for all of them.
func (g *overloadGuard) yieldIfCongested() {
	if g.isCongested.Load() {
		runtime.Gosched()
	}
}

// countsAsLoad excludes the calls that may wait for long without using the CPU, such as Lock.
func (m *method) countsAsLoad() bool {
	return m.unaryHandler != nil && (m.serviceName == pb.KV_ServiceDesc.ServiceName || m.serviceName == pb.Lease_ServiceDesc.ServiceName)
}

// admitCall runs on a connection's reader, where a refusal costs no goroutine.
// dispatch finishes each call that it counts.
func (s *Server) admitCall(fullMethodName string) error {
	m := s.methodsByName[fullMethodName]
	if m == nil || !m.countsAsLoad() {
		return nil
	}
	if !s.overload.shouldShed(time.Now()) {
		s.overload.callCount.Add(1)
		return nil
	}
	m.counters.finish(m.counters.start(), codes.ResourceExhausted)
	s.counters.shed.Add(1)
	return rpctypes.ErrGRPCRequestTooManyRequests
}
