package api

import (
	"errors"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/processors"
)

func TestOverloadGuardShedsOnlyDuringCongestion(t *testing.T) {
	limit := int64(max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0)))
	var guard overloadGuard
	now := time.Now()
	for i, step := range []struct {
		elapsed               time.Duration
		requestCount          int64
		isCongested, expected bool
	}{
		{0, 10 * limit, false, false},
		{congestionSamplePeriod, 10 * limit, true, false},
		{congestionSamplePeriod, 10 * limit, false, false},
		{minCongestionDuration, 10 * limit, true, false},
		{minCongestionDuration, limit - 1, true, false},
		{0, limit + 1, true, true},
		{congestionHoldTime / 2, limit + 1, false, true},
		{congestionHoldTime / 2, limit + 1, false, false},
	} {
		now = now.Add(step.elapsed)
		guard.takeSample = func() processors.Sample { return processors.Sample{IsCongested: step.isCongested} }
		guard.callCount.Store(step.requestCount)
		if actual := guard.shouldShed(now); actual != step.expected {
			t.Errorf("step %d: shouldShed returned %t, expected %t", i, actual, step.expected)
		}
	}
}

// No handler runs in this test, as behind a long run queue.
func TestAdmissionCountsCallsThatHaveNotStarted(t *testing.T) {
	s := &Server{methodsByName: make(map[string]*method)}
	for _, m := range listMethods(services{}) {
		s.methodsByName[m.fullName] = m
	}
	const limit = 10
	s.overload.sampleTime = time.Now().Add(time.Hour)
	s.overload.callLimit.Store(limit)
	for i := range 2 * limit {
		if err := s.admitCall(pb.KV_Txn_FullMethodName); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) != (i >= limit) {
			t.Errorf("call %d returned %v with a limit of %d", i, err, limit)
		}
	}
	for _, name := range []string{pb.Lease_LeaseKeepAlive_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Maintenance_Status_FullMethodName} {
		if err := s.admitCall(name); err != nil {
			t.Errorf("%s returned %v at the limit, expected admission", name, err)
		}
	}
}
