package api

import (
	"context"
	"errors"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestOverloadGuardShedsOnlyDuringCongestion(t *testing.T) {
	limit := int64(max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0)))
	var sample processors.Sample
	guard := newOverloadGuard(processors.NewMonitor(func() processors.Sample { return sample }), instantCluster{})
	now := time.Now()
	for i, step := range []struct {
		elapsed               time.Duration
		requestCount          int64
		isCongested, expected bool
	}{
		{0, 10 * limit, false, false},
		{50 * time.Millisecond, 10 * limit, true, false},
		{50 * time.Millisecond, limit - 1, true, false},
		{0, limit, true, true},
		{congestionHoldTime * 3 / 4, limit, false, true},
		{congestionHoldTime / 4, limit, false, false},
	} {
		now = now.Add(step.elapsed)
		sample.IsCongested = step.isCongested
		guard.callCount.Store(step.requestCount)
		if actual := guard.shouldShed(now); actual != step.expected {
			t.Errorf("step %d: shouldShed returned %t, expected %t", i, actual, step.expected)
		}
	}
}

type pausedCluster struct{ instantCluster }

func (pausedCluster) GetDelays() fairness.Delays {
	return fairness.Delays{Steal: 200 * time.Millisecond}
}

func TestLimitOfCallsGrowsWithCPUSteal(t *testing.T) {
	s, limit := newLimitingServer()
	s.overload.gate = fairness.NewGate(pausedCluster{})
	for factor, expected := range map[int]bool{9: false, 10: true} {
		s.overload.callCount.Store(int64(factor * limit))
		if actual := s.overload.shouldShed(time.Now()); actual != expected {
			t.Errorf("factor=%d: shouldShed returned %t, expected %t", factor, actual, expected)
		}
	}
}

// newLimitingServer returns a congested Server whose member has not started, and its limit on calls.
func newLimitingServer() (s *Server, limit int) {
	s = &Server{sampler: load.NewSampler(time.Now()), routes: new(routeMonitor), methodsByName: make(map[string]*method), overload: newFixedGuard(false), backend: newMemberBackend(nil, new(member.Member)), member: new(member.Member)}
	for _, m := range listMethods(services{sessions: new(grpc.ServiceDesc)}) {
		s.methodsByName[m.fullName] = m
	}
	s.overload.limitedUntil.Store(int64(time.Hour))
	return s, max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0))
}

func TestMemberThatCannotServeRedirectsCallsBeyondTheLimit(t *testing.T) {
	s, limit := newLimitingServer()
	s.overload.callCount.Store(int64(limit))
	clientV3Metadata := grpcserver.NewMetadata(rpctypes.MetadataClientAPIVersionKey, "3.7")
	for name, test := range map[string]struct {
		connection *connection
		md         grpcserver.Metadata
		expected   error
	}{
		"clientv3":      {new(connection), clientV3Metadata, apierror.ErrRedirect},
		"sole endpoint": {&connection{retries: retryTracker{singleUntil: time.Now().Add(time.Hour)}}, clientV3Metadata, rpctypes.ErrGRPCRequestTooManyRequests},
		"other client":  {new(connection), grpcserver.Metadata{}, rpctypes.ErrGRPCRequestTooManyRequests},
	} {
		socket, _ := net.Pipe()
		test.connection.Connection.Connection = &frontend.Connection{Conn: socket}
		ctx := context.WithValue(t.Context(), connectionKey{}, test.connection)
		if err := s.admitCall(ctx, pb.KV_Txn_FullMethodName, test.md); !errors.Is(err, test.expected) {
			t.Errorf("%s: admitCall returned %v, expected %v", name, err, test.expected)
		}
	}
}

// No handler runs in this test, as behind a long run queue.
func TestAdmissionCountsCallsThatHaveNotStarted(t *testing.T) {
	s, limit := newLimitingServer()
	for i := range 2 * limit {
		if err := s.admitCall(t.Context(), pb.KV_Txn_FullMethodName, grpcserver.Metadata{}); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) != (i >= limit) {
			t.Errorf("call %d returned %v with a limit of %d", i, err, limit)
		}
	}
	for _, name := range []string{pb.Lease_LeaseKeepAlive_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Maintenance_Status_FullMethodName} {
		if err := s.admitCall(t.Context(), name, grpcserver.Metadata{}); err != nil {
			t.Errorf("%s returned %v at the limit, expected admission", name, err)
		}
	}
}

// instantCluster implements fairness.Cluster.
type instantCluster struct{}

func (instantCluster) CheckStall() error          { return nil }
func (instantCluster) GetDelays() fairness.Delays { return fairness.Delays{} }

func TestBacklogOfUsualLoadIsBoundedByItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callsPerSecond = 10_000
		guard := newOverloadGuard(nil, instantCluster{})
		call := &fairness.Call{Class: fairness.Class{Kind: fairness.KindWrite, Cost: fairness.CallCost}, Source: new(fairness.Source)}
		for range 15 * callsPerSecond {
			time.Sleep(time.Second / callsPerSecond)
			if err := guard.gate.Enter(t.Context(), call, func() string { return "" }, func() {}); err != nil {
				t.Fatal(err)
			}
			guard.gate.Leave(call, true)
		}
		for callCount, expected := range map[int64]bool{callsPerSecond / 3: true, callsPerSecond: false} {
			guard.callCount.Store(callCount)
			if actual := guard.hasUsualBacklog(time.Now()); actual != expected {
				t.Errorf("callCount=%d: hasUsualBacklog returned %t, expected %t", callCount, actual, expected)
			}
		}
	})
}

func newFixedGuard(isCongested bool) *overloadGuard {
	return newOverloadGuard(processors.NewMonitor(func() processors.Sample { return processors.Sample{IsCongested: isCongested} }), instantCluster{})
}

func TestArrivalsArePacedOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newFixedGuard(false)
		for _, isPaced := range []bool{false, true, false} {
			startTime := time.Now()
			if isPaced {
				guard.startPacing(startTime)
			}
			for range pacedWatchStreamBurst + pacedWatchStreamRate/2 {
				guard.admitWatchStream(t.Context())
			}
			if elapsed := time.Since(startTime); (elapsed > 0) != isPaced || guard.checkCongestion() != isPaced {
				t.Errorf("isPaced=%t: elapsed=%v, checkCongestion returned %t", isPaced, elapsed, guard.checkCongestion())
			}
			time.Sleep(congestionHoldTime)
		}
	})
}

func TestNoCallIsShedBesideAnIdleProcessor(t *testing.T) {
	s, limit := newLimitingServer()
	s.overload.callCount.Store(int64(limit))
	s.overload.monitor = processors.NewMonitor(func() processors.Sample { return processors.Sample{HasIdleProcessor: true} })
	if s.overload.shouldShed(time.Now()) {
		t.Error("shouldShed returned true with HasIdleProcessor")
	}
}

func TestShedCallIsNotRedirectedBeyondTheBudget(t *testing.T) {
	ctx := grpcserver.WithMetadata(t.Context(), grpcserver.NewMetadata(rpctypes.MetadataClientAPIVersionKey, "3.7"))
	rejected := call{server: new(Server), method: new(method), ctx: ctx, connection: new(connection)}
	err := rejected.rejectExcess(routing.Decision{Mode: routing.ModeUnavailable})
	if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("refuseExcess returned %v, expected %v", err, rpctypes.ErrGRPCRequestTooManyRequests)
	}
}
