package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

const (
	floodLoopCount = 2
	// maxFloodCalls bounds the calls in flight of an open loop. A call beyond it is not offered.
	maxFloodCalls = 1 << 17
	floodTimeout  = 5 * time.Second
	floodTxnPuts  = 128
	floodListKeys = 500
)

// FloodKind is a kind of request that a runaway client repeats.
type FloodKind struct {
	method string
	// concurrency is the number of calls in flight that saturates a cluster.
	concurrency int
	// requestCount distinct requests are sent in rotation.
	requestCount int
	newRequest   func(prefix string, index int) proto.Message
	// preloadedKeyCount keys exist under each prefix before the flood.
	preloadedKeyCount int
}

func newFloodPut(prefix string, index, valueBytes int) *pb.PutRequest {
	value := make([]byte, valueBytes)
	rand.Read(value)
	return &pb.PutRequest{Key: fmt.Appendf(nil, "%s%09d", prefix, index), Value: value}
}

var floodKinds = map[string]FloodKind{
	"large-puts": {method: pb.KV_Put_FullMethodName, concurrency: 20, requestCount: 64, newRequest: func(prefix string, index int) proto.Message {
		return newFloodPut(prefix, index, 1<<20)
	}},
	"transactions": {method: pb.KV_Txn_FullMethodName, concurrency: 100, requestCount: 1000, newRequest: func(prefix string, index int) proto.Message {
		request := new(pb.TxnRequest)
		for offset := range floodTxnPuts {
			put := newFloodPut(prefix, index*floodTxnPuts+offset, 64)
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		return request
	}},
	"small-puts": {method: pb.KV_Put_FullMethodName, concurrency: 2000, requestCount: 50_000, newRequest: func(prefix string, index int) proto.Message {
		return newFloodPut(prefix, index, 256)
	}},
	"lists": {method: pb.KV_Range_FullMethodName, concurrency: 50, requestCount: 20, preloadedKeyCount: floodListKeys, newRequest: func(prefix string, _ int) proto.Message {
		return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Limit: floodListKeys}
	}},
	"grants": {method: pb.Lease_LeaseGrant_FullMethodName, concurrency: 2000, requestCount: 1, newRequest: func(string, int) proto.Message {
		return &pb.LeaseGrantRequest{TTL: 5}
	}},
}

// ListFloodKinds returns the values of Flood.Kinds.
func ListFloodKinds() []string { return slices.Sorted(maps.Keys(floodKinds)) }

// floodTraffic sends one kind of request over many connections.
type floodTraffic struct {
	kind     FloodKind
	requests [][]byte
	senders  [floodLoopCount]floodSender

	offeredCount, servedCount, refusedCount, failedCount atomic.Int64
}

// floodSender belongs to its loop.
type floodSender struct {
	*floodTraffic
	loop    *leanclient.Loop
	clients []*leanclient.Client
	// The sender keeps up to maxCallCount calls in flight, and starts at most rate calls a second, unless that is 0.
	maxCallCount, callCount, sentCount int
	rate, credit                       float64
	creditTime                         time.Time
}

// startFloodTraffic opens connectionCount connections, and sends nothing before setLoad.
func startFloodTraffic(ctx context.Context, client clientv3.KV, kind FloodKind, prefixes, endpoints []string, connectionCount int) (_ *floodTraffic, err error) {
	f := &floodTraffic{kind: kind}
	for index := range kind.requestCount {
		prefix := prefixes[index%len(prefixes)]
		if kind.preloadedKeyCount > 0 && index < len(prefixes) {
			if err := writeBulk(ctx, client, prefix, kind.preloadedKeyCount/bulkBatchKeys+1); err != nil {
				return nil, err
			}
		}
		request, err := proto.Marshal(kind.newRequest(prefix, index))
		if err != nil {
			return nil, err
		}
		f.requests = append(f.requests, request)
	}
	for index := range f.senders {
		s := &f.senders[index]
		s.floodTraffic, s.sentCount = f, index*kind.requestCount/floodLoopCount
		if s.loop, err = leanclient.StartLoop(); err != nil {
			f.close()
			return nil, err
		}
		s.loop.Do(func() { err = s.connect(endpoints, index, max(connectionCount, floodLoopCount)) })
		if err != nil {
			f.close()
			return nil, err
		}
	}
	return f, nil
}

func (s *floodSender) connect(endpoints []string, firstIndex, connectionCount int) error {
	for index := firstIndex; index < connectionCount; index += floodLoopCount {
		client, err := s.loop.NewClient([]string{endpoints[index%len(endpoints)]})
		if err != nil {
			return err
		}
		s.clients = append(s.clients, client)
	}
	s.loop.AddTask(s.sendDue)
	return nil
}

// setLoad starts a closed loop if rate is 0, and otherwise an open one.
func (f *floodTraffic) setLoad(maxCallCount int, rate float64) {
	connectionCount := 0
	for index := range f.senders {
		connectionCount += len(f.senders[index].clients)
	}
	for index := range f.senders {
		s := &f.senders[index]
		s.loop.Do(func() {
			share := float64(len(s.clients)) / float64(connectionCount)
			s.maxCallCount, s.rate, s.credit, s.creditTime = int(share*float64(maxCallCount)), share*rate, 0, time.Now()
		})
	}
}

func (s *floodSender) sendDue(now time.Time) (continues bool) {
	// A generator that falls behind omits calls, and reports a lower offered rate.
	s.credit, s.creditTime = min(s.credit+s.rate*now.Sub(s.creditTime).Seconds(), s.rate/50+1), now
	for s.callCount < s.maxCallCount && (s.rate == 0 || s.credit >= 1) {
		s.credit--
		s.callCount++
		s.sentCount++
		s.offeredCount.Add(1)
		s.clients[s.sentCount%len(s.clients)].StartCall(leanclient.Request{
			Method: s.kind.method, SharedMessage: s.requests[s.sentCount%len(s.requests)], Deadline: now.Add(floodTimeout), Handler: s,
		})
	}
	return true
}

// HandleResult implements leanclient.ResultHandler.
func (s *floodSender) HandleResult(_ []byte, err error, _ time.Time) {
	s.callCount--
	switch {
	case err == nil:
		s.servedCount.Add(1)
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		s.refusedCount.Add(1)
	default:
		s.failedCount.Add(1)
	}
}

// FloodRates are the calls of a flood per second.
type FloodRates struct {
	Offered float64 `json:"offered"`
	Served  float64 `json:"served"`
	Refused float64 `json:"refused"`
	Failed  float64 `json:"failed"`
}

// startMeasurement returns a function that returns the rates until its first call.
func (f *floodTraffic) startMeasurement() func() FloodRates {
	startTime := time.Now()
	for _, count := range []*atomic.Int64{&f.offeredCount, &f.servedCount, &f.refusedCount, &f.failedCount} {
		count.Store(0)
	}
	return sync.OnceValue(func() FloodRates {
		getRate := func(count *atomic.Int64) float64 { return float64(count.Load()) / time.Since(startTime).Seconds() }
		return FloodRates{getRate(&f.offeredCount), getRate(&f.servedCount), getRate(&f.refusedCount), getRate(&f.failedCount)}
	})
}

func (f *floodTraffic) close() {
	for index := range f.senders {
		if loop := f.senders[index].loop; loop != nil {
			loop.Close()
		}
	}
}
