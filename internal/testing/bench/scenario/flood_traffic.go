package scenario

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

const (
	// A flood has one loop for each processorsPerFloodLoop, and at least minFloodLoops. More would delay the protected load.
	processorsPerFloodLoop, minFloodLoops = 4, 2
	// maxFloodCalls bounds the calls in flight of an open loop. A call beyond it is not offered.
	maxFloodCalls    = 1 << 17
	floodTimeout     = 5 * time.Second
	floodReopenDelay = 100 * time.Millisecond
	// maxFloodWritesPerTick bounds the connections that an open loop uses in one tick. With a system call for each request, it would miss its rate.
	maxFloodWritesPerTick = 32
	// floodLeaseTTL is in seconds.
	floodLeaseTTL = 3600
)

// floodTraffic sends one kind of request over many connections.
type floodTraffic struct {
	kind     FloodKind
	requests []floodRequest
	senders  []floodSender

	offeredCount, servedCount, rejectedCount, failedCount atomic.Int64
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

// floodStream sends the requests of a floodSender on one stream. Each has one response.
type floodStream struct {
	*floodSender
	requestCount, responseCount int
}

// startFloodTraffic opens connectionCount connections, and sends nothing before setLoad.
func startFloodTraffic(ctx context.Context, client *clientv3.Client, kind FloodKind, prefixes, endpoints []string, connectionCount int) (_ *floodTraffic, err error) {
	f := &floodTraffic{kind: kind, senders: make([]floodSender, max(runtime.GOMAXPROCS(0)/processorsPerFloodLoop, minFloodLoops))}
	grant, err := client.Grant(ctx, floodLeaseTTL)
	if err != nil {
		return nil, err
	}
	for index := range kind.requestCount {
		prefix := prefixes[index%len(prefixes)]
		if kind.preloadedKeyCount > 0 && index < len(prefixes) {
			if err := writeBulk(ctx, client, prefix, kind.preloadedKeyCount/bulkBatchKeys+1); err != nil {
				return nil, err
			}
		}
		request := kind.newRequest(floodTarget{prefix: prefix, index: index, leaseID: int64(grant.ID)})
		if request.encoded, err = proto.Marshal(request.message); err != nil {
			return nil, err
		}
		f.requests = append(f.requests, request)
	}
	for index := range f.senders {
		s := &f.senders[index]
		s.floodTraffic, s.sentCount = f, index*kind.requestCount/len(f.senders)
		if s.loop, err = leanclient.StartLoop(); err != nil {
			f.close()
			return nil, err
		}
		s.loop.Do(func() { err = s.connect(endpoints, index, max(connectionCount, len(f.senders))) })
		if err != nil {
			f.close()
			return nil, err
		}
	}
	return f, nil
}

func (s *floodSender) connect(endpoints []string, firstIndex, connectionCount int) error {
	for index := firstIndex; index < connectionCount; index += len(s.senders) {
		client, err := s.loop.NewClient([]string{endpoints[index%len(endpoints)]})
		if err != nil {
			return err
		}
		s.clients = append(s.clients, client)
		if s.kind.isStreamed {
			client.KeepStream(s.requests[0].method, floodReopenDelay, &floodStream{floodSender: s})
		}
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
	var client *leanclient.Client
	for index, runLength := 0, 1+int(s.credit)/maxFloodWritesPerTick; !s.kind.isStreamed && s.takeCredit(); index++ {
		if runLength <= 1 || index%runLength == 0 {
			client = s.clients[rand.N(len(s.clients))]
		}
		request := &s.requests[s.sentCount%len(s.requests)]
		client.StartCall(leanclient.Request{
			Method: request.method, SharedMessage: request.encoded, Deadline: now.Add(floodTimeout), Handler: s,
		})
	}
	return true
}

// takeCredit reports whether the caller must send a request.
func (s *floodSender) takeCredit() bool {
	if s.callCount >= s.maxCallCount || s.rate > 0 && s.credit < 1 {
		return false
	}
	s.credit--
	s.callCount++
	s.sentCount++
	s.offeredCount.Add(1)
	return true
}

func (*floodStream) HandleOpening() {}

func (s *floodStream) HandleEnd(error) {
	s.callCount -= s.requestCount - s.responseCount
	s.failedCount.Add(int64(s.requestCount - s.responseCount))
	s.requestCount, s.responseCount = 0, 0
}

func (s *floodStream) HandleMessage(_ []byte, now time.Time) {
	s.responseCount++
	s.HandleResult(nil, nil, now)
}

func (s *floodStream) TakeRequest(time.Time) proto.Message {
	// Otherwise the first streams would take all of the credit.
	if (s.requestCount-s.responseCount)*len(s.clients) >= s.maxCallCount || !s.takeCredit() {
		return nil
	}
	s.requestCount++
	return s.requests[(s.requestCount-1)%len(s.requests)].message
}

// HandleResult implements leanclient.ResultHandler.
func (s *floodSender) HandleResult(_ []byte, err error, _ time.Time) {
	s.callCount--
	switch {
	case err == nil:
		s.servedCount.Add(1)
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		s.rejectedCount.Add(1)
	default:
		s.failedCount.Add(1)
	}
}

// FloodRates are the calls of a flood per second.
type FloodRates struct {
	Offered  float64 `json:"offered"`
	Served   float64 `json:"served"`
	Rejected float64 `json:"refused"`
	Failed   float64 `json:"failed"`
}

// startMeasurement returns a function that returns the rates until its first call.
func (f *floodTraffic) startMeasurement() func() FloodRates {
	startTime := time.Now()
	for _, count := range []*atomic.Int64{&f.offeredCount, &f.servedCount, &f.rejectedCount, &f.failedCount} {
		count.Store(0)
	}
	return sync.OnceValue(func() FloodRates {
		getRate := func(count *atomic.Int64) float64 { return float64(count.Load()) / time.Since(startTime).Seconds() }
		return FloodRates{getRate(&f.offeredCount), getRate(&f.servedCount), getRate(&f.rejectedCount), getRate(&f.failedCount)}
	})
}

func (f *floodTraffic) close() {
	for index := range f.senders {
		if loop := f.senders[index].loop; loop != nil {
			loop.Close()
		}
	}
}
