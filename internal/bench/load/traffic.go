package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv/internal/bench/latency"
)

const (
	// maxSchedulerRate is the rate that one scheduler goroutine dispatches.
	maxSchedulerRate = 25_000
	// maxIdleWorkers bounds the goroutines that a scheduler keeps after a stall,
	// because the garbage collector scans their stacks.
	maxIdleWorkers = 2_000

	// zipfOffset flattens the head of the distribution: at 2 million keys the most
	// popular key receives about 1% of the requests.
	zipfOffset = 10
	// zipfScatterPrime spreads the popular ranks over the key space.
	zipfScatterPrime = 2_654_435_761
)

var (
	errTooManyInFlight = errors.New("generator: too many requests in flight")
	errNotSent         = errors.New("generator: the request timed out before it was sent")
)

type requestKind uint8

const (
	requestWrite requestKind = iota
	requestRead
	requestList
	requestKindCount
)

func (k requestKind) String() string { return [...]string{"write", "read", "list"}[k] }

type request struct {
	kind        requestKind
	scheduledAt time.Time
	// measurement is nil outside the measured interval.
	measurement *measurement
}

// traffic is the open-loop load of one phase.
type traffic struct {
	generator *Generator
	// workerCounts is bounded by Config.MaxInFlight for each kind of request.
	workerCounts   [requestKindCount]atomic.Int64
	stopScheduling context.CancelFunc
	goroutines     sync.WaitGroup
	// recentWrites covers the time since the last progress line.
	recentWrites atomic.Pointer[latency.Histogram]
}

func (g *Generator) startTraffic(ctx context.Context, rates [requestKindCount]float64) *traffic {
	t := &traffic{generator: g}
	ctx, t.stopScheduling = context.WithCancel(ctx)
	t.recentWrites.Store(new(latency.Histogram))
	g.phaseCount++
	seeds := rand.New(rand.NewPCG(g.config.Seed, g.phaseCount))
	for kind, rate := range rates {
		schedulerCount := math.Ceil(rate / maxSchedulerRate)
		for range int(schedulerCount) {
			random := splitRandom(seeds)
			t.goroutines.Go(func() { t.schedule(ctx, requestKind(kind), rate/schedulerCount, random) })
		}
	}
	return t
}

func splitRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}

// stop waits for the requests in flight.
func (t *traffic) stop() {
	t.stopScheduling()
	t.goroutines.Wait()
}

// schedule dispatches Poisson arrivals, whatever the server does. Workers are
// reused, because growing a new goroutine's stack for gRPC costs more than the call.
func (t *traffic) schedule(ctx context.Context, kind requestKind, rate float64, random *rand.Rand) {
	idleWorkers := make(chan request)
	defer close(idleWorkers)
	timer := time.NewTimer(0)
	var idleCount atomic.Int64
	workerCount := &t.workerCounts[kind]
	for scheduledAt := time.Now(); ctx.Err() == nil; {
		scheduledAt = scheduledAt.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		if delay := time.Until(scheduledAt); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		next := request{kind, scheduledAt, t.generator.getMeasurement(scheduledAt)}
		if next.measurement != nil {
			next.measurement.inFlightCount.Add(1)
		}
		select {
		case idleWorkers <- next:
			continue
		default:
		}
		if workerCount.Load() >= int64(t.generator.config.MaxInFlight) {
			t.recordResult(next, errTooManyInFlight)
			continue
		}
		workerCount.Add(1)
		w := t.generator.newWorker(splitRandom(random))
		t.goroutines.Go(func() {
			defer workerCount.Add(-1)
			for isOpen := true; isOpen; idleCount.Add(-1) {
				t.recordResult(next, w.send(next))
				if isOpen = idleCount.Add(1) <= maxIdleWorkers; isOpen {
					next, isOpen = <-idleWorkers
				}
			}
		})
	}
}

func (t *traffic) recordResult(finished request, err error) {
	duration := time.Since(finished.scheduledAt)
	if finished.kind == requestWrite {
		t.recentWrites.Load().Record(duration, err)
	}
	if err != nil {
		t.generator.requestErrors.add(fmt.Errorf("%s: %w", finished.kind, err))
	}
	if current := finished.measurement; current != nil {
		current.requests[finished.kind].Record(finished.scheduledAt.Sub(current.startTime), duration, err)
		current.inFlightCount.Add(-1)
	}
}

// worker sends one request at a time.
type worker struct {
	generator *Generator
	random    *rand.Rand
	zipf      *rand.Zipf
}

func (g *Generator) newWorker(random *rand.Rand) *worker {
	return &worker{g, random, rand.NewZipf(random, g.config.ZipfExponent, zipfOffset, uint64(g.config.KeyCount-1))}
}

func (w *worker) drawKeyIndex() int {
	return int(w.zipf.Uint64() * zipfScatterPrime % uint64(w.generator.config.KeyCount))
}

func (w *worker) drawClient() clientv3.KV { return w.generator.getClient(w.random.Int()) }

func (w *worker) send(next request) error {
	g := w.generator
	if next.measurement != nil {
		next.measurement.scheduleLag.Record(time.Since(next.scheduledAt), nil)
	}
	// A cancelable parent would make all workers contend for its mutex.
	ctx, cancel := context.WithDeadline(context.Background(), next.scheduledAt.Add(g.config.RequestTimeout))
	defer cancel()
	if ctx.Err() != nil {
		return errNotSent
	}
	switch next.kind {
	case requestRead:
		return g.sendRead(ctx, w.drawClient(), w.drawKeyIndex())
	case requestList:
		keyCount := min(g.config.ListKeyCount, g.config.KeyCount)
		firstIndex := w.random.IntN(g.config.KeyCount - keyCount + 1)
		return g.sendList(ctx, w.drawClient(), firstIndex, firstIndex+keyCount, g.config.ListPageSize)
	}
	isCommitted, err := w.sendRandomWrite(ctx, next.scheduledAt)
	if now := time.Now(); isCommitted {
		if current := g.getMeasurement(now); current != nil {
			current.recordCommit(now)
		}
	}
	return err
}
