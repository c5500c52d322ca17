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
	// maxCallsPerProcessor bounds the calls in flight during CPU congestion. It
	// keeps a processor's run queue well below the election timeout.
	maxCallsPerProcessor = 512
	// minCallLimit admits a thousand concurrent callers on any machine.
	minCallLimit           = 1024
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
	// callCount is the number of calls between admission and their end, including
	// those whose goroutine has not run yet.
	callCount atomic.Int64
	// callLimit is 0 unless the congestion has lasted for minCongestionDuration.
	callLimit   atomic.Int64
	isCongested atomic.Bool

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
		g.callLimit.Store(int64(max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0))))
	} else {
		g.callLimit.Store(0)
	}
}

// checkCongestion reports whether the CPU is congested.
func (g *overloadGuard) checkCongestion() bool {
	g.refresh(time.Now())
	return g.isCongested.Load()
}

// shouldShed reports whether to refuse a call.
func (g *overloadGuard) shouldShed(now time.Time) bool {
	g.refresh(now)
	limit := g.callLimit.Load()
	return limit != 0 && g.callCount.Load() >= limit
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
