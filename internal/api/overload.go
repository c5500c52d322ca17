package api

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/hugeheap"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// maxCallsPerProcessor bounds the calls in flight during CPU congestion. It
	// keeps a processor's run queue well below the election timeout.
	maxCallsPerProcessor = 512
	// minCallLimit admits a thousand concurrent callers on any machine.
	minCallLimit = 1024
	// maxUsualBacklog is the duration of usual load that may be in flight beyond those limits.
	maxUsualBacklog = 500 * time.Millisecond
	// congestionHoldTime keeps the bound while it is what relieves the congestion.
	congestionHoldTime = 700 * time.Millisecond
	// pacedWatchStreamRate, per second, applies while arrivals are paced. clientv3
	// needs one round trip for each watch of a new stream.
	pacedWatchStreamRate  = 1000
	pacedWatchStreamBurst = 32
)

// overloadGuard sheds calls while the CPU is the bottleneck. The Go scheduler has
// no priorities, so each admitted call delays heartbeats, renewals and the applier.
// Calls that wait for a disk or an election cost no CPU and are not shed. See
// journal/overload.md.
type overloadGuard struct {
	// callCount is the number of calls between admission and their end, including
	// those whose goroutine has not run yet.
	callCount atomic.Int64
	monitor   *processors.Monitor
	// limitedUntil is congestionHoldTime after the last sustained congestion, as an offset from startTime.
	limitedUntil atomic.Int64
	// readsGatedUntil belongs to gatesReads.
	readsGatedUntil atomic.Int64
	// pacedUntil is the same for the last call of startPacing.
	pacedUntil         atomic.Int64
	startTime          time.Time
	watchStreamLimiter *rate.Limiter
	copies             copyFilter
	gate               *fairness.Gate
}

func newOverloadGuard(monitor *processors.Monitor, cluster fairness.Cluster) *overloadGuard {
	return &overloadGuard{
		monitor: monitor, startTime: time.Now(), watchStreamLimiter: rate.NewLimiter(pacedWatchStreamRate, pacedWatchStreamBurst), gate: fairness.NewGate(cluster),
	}
}

// isLimiting reports whether the bound on calls applies.
func (g *overloadGuard) isLimiting(now time.Time) bool {
	offset := now.Sub(g.startTime)
	if g.monitor.GetCongestion(now).IsSustained {
		g.limitedUntil.Store(int64(offset + congestionHoldTime))
	}
	return int64(offset) < g.limitedUntil.Load()
}

// gatesReads reports whether the CPU is congested, or was so at some time since the gate has been overloaded.
// With many calls it precedes shouldShed, so that the gate knows their sources by then.
func (g *overloadGuard) gatesReads(now time.Time) bool {
	offset := int64(now.Sub(g.startTime))
	isGating := offset < g.readsGatedUntil.Load()
	isCongested := offset < g.limitedUntil.Load() || g.callCount.Load() >= minCallLimit/2 && g.monitor.GetCongestion(now).IsCurrent
	if isCongested || isGating && g.gate.IsOverloaded(now) {
		g.readsGatedUntil.Store(offset + int64(congestionHoldTime))
		return true
	}
	return isGating
}

// startPacing slows the arrival of connections and watch streams for congestionHoldTime.
func (g *overloadGuard) startPacing(now time.Time) {
	g.pacedUntil.Store(int64(now.Sub(g.startTime) + congestionHoldTime))
}

func (g *overloadGuard) isPacing(now time.Time) bool {
	return int64(now.Sub(g.startTime)) < g.pacedUntil.Load()
}

// admitWatchStream waits for a new watch stream's turn, or until ctx ends.
func (g *overloadGuard) admitWatchStream(ctx context.Context) {
	if g.isPacing(time.Now()) {
		_ = g.watchStreamLimiter.Wait(ctx)
	}
}

// checkCongestion reports whether arrivals are paced, or the CPU is congested or would be without the bound on calls.
func (g *overloadGuard) checkCongestion() bool {
	now := time.Now()
	return g.isPacing(now) || g.isLimiting(now) || g.monitor.GetCongestion(now).IsCurrent
}

// shouldShed reports whether to reject a call.
func (g *overloadGuard) shouldShed(now time.Time) bool {
	if !g.isLimiting(now) {
		return false
	}
	count := g.gate.DiscountSteal(g.callCount.Load())
	return count >= minCallLimit && count >= int64(maxCallsPerProcessor*runtime.GOMAXPROCS(0)) && !g.monitor.GetCongestion(now).HasIdleProcessor
}

// shouldShedFrom reports whether to reject a call of account. While the gate is overloaded, it
// knows who causes that. Otherwise only the number of calls tells.
func (g *overloadGuard) shouldShedFrom(account *admission.Account, now time.Time) bool {
	pressure := fairness.PressureNone
	if g.shouldShed(now) {
		pressure = fairness.PressureExcessive
		g.gate.ShrinkWindow()
	} else if int64(now.Sub(g.startTime)) < g.limitedUntil.Load() {
		pressure = fairness.PressureCongested
	}
	if !g.gate.IsOverloaded(now) {
		return pressure == fairness.PressureExcessive && !account.IsLight()
	}
	return g.gate.ShouldReject(&account.Source, now, pressure)
}

// hasUsualBacklog reports whether the calls in flight are those of a short delay, as after a failover, and will end by themselves.
func (g *overloadGuard) hasUsualBacklog(now time.Time) bool {
	return !g.gate.IsOverloaded(now) && g.callCount.Load()*fairness.CallCost < g.gate.GetUsualCost(maxUsualBacklog)
}

func (s *Server) isServing() bool {
	decision, _ := s.member.GetDecision()
	return decision.Mode == routing.ModeServe
}

func (s *Server) isLeader() bool {
	view := s.reader.GetView()
	return view.Leader == view.ID
}

// countsAsLoad excludes the calls that may wait for long without using the CPU, such as Lock.
func (m *method) countsAsLoad() bool {
	return m.unaryHandler != nil && (m.serviceName == pb.KV_ServiceDesc.ServiceName || m.serviceName == pb.Lease_ServiceDesc.ServiceName)
}

// admitCall runs on a poller, which must not block, and where a rejection costs no goroutine.
// serveRequest takes over each call that it counts.
func (s *Server) admitCall(ctx context.Context, fullMethodName string, md grpcserver.Metadata) error {
	m := s.methodsByName[fullMethodName]
	if m == nil || !m.countsAsLoad() {
		return nil
	}
	if fullMethodName != m.fullName && s.overload.copies.isFutile(md, time.Since(s.overload.startTime)) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	account := &s.internalAccount
	if conn := getConnection(ctx); conn != nil {
		account = &conn.Account
		if s.redirectIfStarved(ctx, conn, m, md) {
			return apierror.ErrRedirect
		}
	}
	now, gate := time.Now(), s.overload.gate
	// A flood would keep a member that lags from catching up, even with redirects, and those would add to the load of its peers.
	isFlooding := gate.IsInLastingFlood(&account.Source, now)
	isRejected := isFlooding && !s.isServing() || s.overload.shouldShedFrom(account, now) && (!s.overload.hasUsualBacklog(now) || !s.isServing())
	if !isRejected {
		s.overload.callCount.Add(1)
		if gate.ShouldPause(&account.Source, now) {
			return grpcserver.ErrPauseInput
		}
		return nil
	}
	hugeheap.Postpone()
	if s.isLeader() && gate.IsOverloaded(now) && s.overload.monitor.GetCongestion(now).IsCurrent {
		gate.ReportCongestion(now)
	}
	rejected := call{server: s, method: m, ctx: grpcserver.WithMetadata(ctx, md), connection: getConnection(ctx)}
	var err error
	if isFlooding {
		err = rejected.countShed()
	} else {
		err = rejected.shed()
	}
	rejected.sampleRejections(err, 1)
	s.counters.countRedirect(err)
	m.counters.CountRejections(status.Code(err), 1)
	if errors.Is(err, apierror.ErrRedirect) {
		return err
	}
	return &grpcserver.FloodRejection{ReadDelay: gate.GetReadDelay(&account.Source, now), CountRepetitions: func(callCount int) {
		account.Source.CountRejections(callCount)
		rejected.countShedCalls(callCount)
		rejected.sampleRejections(err, callCount)
		m.counters.CountRejections(status.Code(err), callCount)
	}}
}

// shed returns the error for a call beyond a limit. A member that sends its calls
// elsewhere, as after a pause, redirects this one too, because its peers may be idle.
func (c *call) shed() error {
	decision, _ := c.server.member.GetDecision()
	return c.rejectExcess(decision)
}

func (c *call) rejectExcess(decision routing.Decision) error {
	if decision.Mode != routing.ModeServe && decision.MayRedirect && c.canRedirect(time.Now()) {
		return apierror.ErrRedirect
	}
	return c.countShed()
}

// countShed returns the error of a rejected call.
func (c *call) countShed() error {
	c.countShedCalls(1)
	return rpctypes.ErrGRPCRequestTooManyRequests
}

func (c *call) countShedCalls(callCount int) {
	c.server.counters.shed.Add(uint64(callCount))
	if slices.Contains(requestid.WriteMethods[:], c.method.fullName) {
		c.server.proposer.CountShedWrites(callCount)
	}
}
