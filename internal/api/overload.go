package api

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/tap"

	"steadykv/internal/processors"
)

const (
	// maxRequestsPerProcessor bounds the calls in flight during CPU congestion. It
	// keeps a processor's run queue well below the election timeout.
	maxRequestsPerProcessor = 512
	// minRequestLimit admits a thousand concurrent callers on any machine.
	minRequestLimit        = 1024
	congestionSamplePeriod = 20 * time.Millisecond
	// congestionHoldTime keeps the bound while it is what relieves the congestion.
	congestionHoldTime = time.Second
)

// overloadGuard sheds calls while the CPU is the bottleneck. The Go scheduler has
// no priorities, so each admitted call delays heartbeats, renewals and the applier.
// Calls that wait for a disk or an election cost no CPU and are not shed. See
// journal/overload.md.
type overloadGuard struct {
	// requestLimit applies while isActive.
	requestLimit atomic.Int64
	isActive     atomic.Bool

	mutex                      sync.Mutex
	takeSample                 func() processors.Sample
	sampleTime, congestionTime time.Time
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
	if g.sampleTime = now; g.takeSample().IsCongested {
		g.congestionTime = now
	}
	g.requestLimit.Store(int64(max(minRequestLimit, maxRequestsPerProcessor*runtime.GOMAXPROCS(0))))
	g.isActive.Store(now.Sub(g.congestionTime) < congestionHoldTime)
}

// shouldShed reports whether to refuse a call while requestCount others are in flight.
func (g *overloadGuard) shouldShed(requestCount int64, now time.Time) bool {
	g.refresh(now)
	return g.isActive.Load() && requestCount >= g.requestLimit.Load()
}

// yieldIfActive keeps the reader of a full socket from using a whole time slice.
// With many such readers, every other goroutine would wait for all of them.
func (g *overloadGuard) yieldIfActive() {
	if g.isActive.Load() {
		runtime.Gosched()
	}
}

// admitCall runs on a connection's reader, where a refusal costs no goroutine.
func (s *Server) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	if !s.overload.shouldShed(s.inflightRequests.Load(), time.Now()) {
		return ctx, nil
	}
	index := slices.IndexFunc(s.methods, func(m *method) bool { return m.fullName == info.FullMethodName })
	if index < 0 || s.methods[index].stream.ClientStreams || s.methods[index].routing == routeToThisMember {
		return ctx, nil
	}
	counters := &s.methods[index].counters
	counters.finish(counters.start(), codes.ResourceExhausted)
	s.counters.shed.Add(1)
	return nil, rpctypes.ErrGRPCRequestTooManyRequests
}
