package api

import (
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/processors"
)

func TestOverloadGuardShedsOnlyDuringCongestion(t *testing.T) {
	limit := int64(max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0)))
	var sample processors.Sample
	guard := newOverloadGuard(processors.NewMonitor(func() processors.Sample { return sample }))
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

// No handler runs in this test, as behind a long run queue.
func TestAdmissionCountsCallsThatHaveNotStarted(t *testing.T) {
	s := &Server{methodsByName: make(map[string]*method), overload: newFixedGuard(false)}
	for _, m := range listMethods(services{}) {
		s.methodsByName[m.fullName] = m
	}
	limit := max(minCallLimit, maxCallsPerProcessor*runtime.GOMAXPROCS(0))
	s.overload.limitedUntil.Store(int64(time.Hour))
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

func TestReadersOfFullSocketsShareOneRound(t *testing.T) {
	guard, processorCount := newFixedGuard(true), int64(runtime.GOMAXPROCS(0))
	for readerCount, expected := range map[int64]time.Duration{1: maxReaderSlice, 100 * processorCount: readerRoundDuration / 100} {
		guard.yieldedReaderCount.Store(readerCount - 1)
		if actual := guard.getReaderSlice(); actual != expected {
			t.Errorf("readerCount=%d: slice is %v, expected %v", readerCount, actual, expected)
		}
	}
}

// This test runs on synctest's clock.
func TestReaderYieldsOnlyAfterItsSlice(t *testing.T) {
	for _, isCongested := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := &connection{socket: &socket{hasBacklog: true}, frontend: &frontend{overload: newFixedGuard(isCongested)}}
			startTime := time.Now()
			for i := range 3 {
				c.limitTimeSlice()
				if hasYielded := c.sliceStart.After(startTime); hasYielded != (isCongested && i == 2) {
					t.Errorf("isCongested=%t: hasYielded is %t after %v", isCongested, hasYielded, time.Since(startTime))
				}
				time.Sleep(maxReaderSlice / 2)
			}
		})
	}
}
