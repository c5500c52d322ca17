package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxSchedulerRate is the rate that one scheduler goroutine dispatches.
	maxSchedulerRate = 25_000
	// maxIdleWorkers bounds the goroutines that a scheduler keeps after a stall,
	// because the garbage collector scans their stacks.
	maxIdleWorkers = 2_000
	// maxStartingWorkers bounds a scheduler's new workers that wait for a CPU.
	maxStartingWorkers = 16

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

func (r request) recordScheduleLag(now time.Time) {
	if r.measurement != nil {
		r.measurement.scheduleLag.Record(r.scheduledAt.Sub(r.measurement.startTime), now.Sub(r.scheduledAt), nil)
	}
}

// traffic is the open-loop load of one phase.
type traffic struct {
	generator *Generator
	// workerCounts is bounded by Config.MaxInFlight for each kind of request.
	workerCounts   [requestKindCount]atomic.Int64
	arrivals       []*arrivals
	stopScheduling context.CancelFunc
	goroutines     sync.WaitGroup
}

// startTraffic dispatches every request that is scheduled within duration, however late.
func (g *Generator) startTraffic(ctx context.Context, rates [requestKindCount]float64, duration time.Duration) *traffic {
	t := &traffic{generator: g}
	ctx, t.stopScheduling = context.WithCancel(ctx)
	startTime := time.Now()
	g.phaseCount++
	seeds := rand.New(rand.NewPCG(g.config.Seed, g.phaseCount))
	for kind, rate := range rates {
		current := schedule{requestKind(kind), rate, startTime, duration}
		switch {
		case rate == 0:
		case g.config.UsesLeanClient && current.kind != requestList:
			t.startLeanSchedulers(ctx, current, seeds)
		default:
			t.startSchedulers(ctx, current, seeds)
		}
	}
	return t
}

func (t *traffic) startSchedulers(ctx context.Context, schedule schedule, seeds *rand.Rand) {
	schedulerCount := math.Ceil(schedule.rate / maxSchedulerRate)
	for range int(schedulerCount) {
		s := &scheduler{traffic: t, random: splitRandom(seeds), idleWorkers: make(chan request), startingWorkers: make(chan struct{}, t.generator.getMaxStartingWorkers())}
		arrivals := t.addArrivals(schedule, 1/schedulerCount, s.random)
		t.goroutines.Go(func() { s.run(ctx, arrivals) })
	}
}

// getMaxStartingWorkers sets no further bound for a fleet. Its agents stand for separate machines, each of
// which sends on time, and their goroutines can make one pass through the run queue last a second.
func (g *Generator) getMaxStartingWorkers() int {
	if len(g.fleet) > 0 {
		return g.config.MaxInFlight
	}
	return maxStartingWorkers
}

func splitRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}

// stop waits for the requests in flight.
func (t *traffic) stop() {
	t.stopScheduling()
	t.goroutines.Wait()
}

// hasDispatchedUntil reports whether every request scheduled before instant has
// been dispatched.
func (t *traffic) hasDispatchedUntil(instant time.Time) bool {
	return !slices.ContainsFunc(t.arrivals, func(a *arrivals) bool { return a.nextUnixNanos.Load() < instant.UnixNano() })
}

// scheduler dispatches Poisson arrivals of one kind, whatever the server does.
type scheduler struct {
	*traffic
	random *rand.Rand
	// Workers are reused, because growing a new goroutine's stack for gRPC costs
	// more than the call.
	idleWorkers chan request
	idleCount   atomic.Int64
	// startingWorkers holds a token for each new worker that has not run yet.
	startingWorkers chan struct{}
}

func (s *scheduler) run(ctx context.Context, arrivals *arrivals) {
	defer arrivals.nextUnixNanos.Store(math.MaxInt64)
	defer close(s.idleWorkers)
	timer := time.NewTimer(0)
	for ; ctx.Err() == nil && !arrivals.isOver(); arrivals.advance() {
		if delay := time.Until(arrivals.nextAt); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		next := arrivals.takeRequest(s.generator)
		if err := s.dispatch(next); err != nil {
			s.recordResult(next, err, time.Now())
		}
	}
}

// dispatch blocks only while the generator lacks CPU, never for the server.
func (s *scheduler) dispatch(next request) error {
	config := &s.generator.config
	if time.Since(next.scheduledAt) >= config.RequestTimeout {
		return errNotSent
	}
	select {
	case s.idleWorkers <- next:
		return nil
	default:
	}
	workerCount := &s.workerCounts[next.kind]
	if workerCount.Load() >= int64(config.MaxInFlight) {
		return errTooManyInFlight
	}
	select {
	case s.idleWorkers <- next:
	case s.startingWorkers <- struct{}{}:
		workerCount.Add(1)
		w := s.generator.newWorker(splitRandom(s.random))
		s.goroutines.Go(func() {
			defer workerCount.Add(-1)
			s.runWorker(w, next)
		})
	}
	return nil
}

func (s *scheduler) runWorker(w *worker, next request) {
	// Passing through the global run queue limits the creation of workers while all
	// CPUs are busy. More goroutines would then only make each request costlier.
	if len(s.generator.fleet) == 0 {
		runtime.Gosched()
	}
	<-s.startingWorkers
	for isOpen := true; isOpen; s.idleCount.Add(-1) {
		err := w.send(next)
		s.recordResult(next, err, time.Now())
		isOpen = s.idleCount.Add(1) <= maxIdleWorkers
		if isOpen {
			next, isOpen = <-s.idleWorkers
		}
	}
}

func (t *traffic) recordResult(finished request, err error, now time.Time) {
	duration := now.Sub(finished.scheduledAt)
	if finished.kind == requestWrite {
		t.generator.recentWrites.Load().Record(duration, err)
	}
	if err != nil {
		t.generator.requestErrors.add(fmt.Errorf("%s: %w", finished.kind, err))
	}
	if current := finished.measurement; current != nil {
		current.requests[finished.kind].Record(finished.scheduledAt.Sub(current.startTime), duration, err)
		current.outage.recordFailedCall(err)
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

func (w *worker) send(next request) error {
	g := w.generator
	next.recordScheduleLag(time.Now())
	// A cancelable parent would make all workers contend for its mutex.
	ctx, cancel := context.WithDeadline(withRetryCount(context.Background(), &g.counters.retries), next.scheduledAt.Add(g.config.RequestTimeout))
	defer cancel()
	client := g.getClient(w.random.Int())
	if len(g.fleet) > 0 {
		sender := g.fleet[w.random.IntN(len(g.fleet))]
		sender.clientMutex.RLock()
		defer sender.clientMutex.RUnlock()
		client = sender.client
	}
	switch next.kind {
	case requestRead:
		return g.sendRead(ctx, client, w.drawKeyIndex())
	case requestList:
		keyCount := min(g.config.ListKeyCount, g.config.KeyCount)
		firstIndex := w.random.IntN(g.config.KeyCount - keyCount + 1)
		return g.sendList(ctx, client, firstIndex, firstIndex+keyCount, g.config.ListPageSize)
	}
	attempt, err := w.beginRandomWrite()
	if err != nil {
		return err
	}
	isCommitted, err := g.sendWrite(ctx, client, attempt, next.scheduledAt)
	if isCommitted {
		g.recordCommit(time.Now())
	}
	return err
}
