package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

// Phase is one measured interval, with unmeasured load before and after it.
type Phase struct {
	Name string
	// WriteRate, if positive, replaces Config.WriteRate.
	WriteRate float64
	Warmup    time.Duration
	Duration  time.Duration
	// StartTime, if set, replaces Warmup as the start of the measurement, so that the
	// seconds of several generators coincide.
	StartTime time.Time
	// ExcessRate adds writes for the first ExcessDuration of the measurement, so
	// that one phase covers an overload and the instant at which it ends.
	ExcessRate     float64
	ExcessDuration time.Duration
	// ExcessReadRate adds reads likewise.
	ExcessReadRate float64
	// DropLateExcess omits the excess that a saturated generator has not dispatched by the end of ExcessDuration.
	DropLateExcess bool
	// OnStart, if set, runs from the start of the measurement, which lasts until
	// Duration has elapsed and OnStart has returned. It may inject a fault.
	OnStart func(context.Context) error
	// OnEnd, if set, runs once every measured request has completed. It may end
	// the fault.
	OnEnd func(context.Context) error
	// Cooldown is the load that follows OnEnd, to observe the recovery.
	Cooldown time.Duration
	// IsSampled enables GetSamples.
	IsSampled bool
}

// measurement collects what is scheduled between startTime and endOffset.
type measurement struct {
	startTime     time.Time
	endOffset     atomic.Int64
	inFlightCount atomic.Int64

	requests                   [requestKindCount]latency.Series
	scheduleLag, watchDelivery latency.Series
	renewals                   latency.Histogram
	outage                     outageRecorder
	// sampler is nil without Phase.IsSampled.
	sampler *sampler

	commitCount, lastCommitOffset, longestCommitGap, hungStreamCount atomic.Int64
}

// getMeasurement returns the measurement whose interval contains instant, or nil.
func (g *Generator) getMeasurement(instant time.Time) *measurement {
	current := g.measurement.Load()
	if current == nil {
		return nil
	}
	if offset := instant.Sub(current.startTime); offset < 0 || int64(offset) >= current.endOffset.Load() {
		return nil
	}
	return current
}

func (g *Generator) recordCommit(now time.Time) {
	if current := g.getMeasurement(now); current != nil {
		current.recordCommit(now)
	}
}

func (m *measurement) recordCommit(now time.Time) {
	m.commitCount.Add(1)
	m.closeCommitGap(now.Sub(m.startTime))
}

func (m *measurement) closeCommitGap(offset time.Duration) {
	raiseTo(&m.longestCommitGap, int64(offset)-raiseTo(&m.lastCommitOffset, int64(offset)))
}

// checkpoint holds the cumulative figures at one instant.
type checkpoint struct {
	proxies                                                    ProxyCounters
	time                                                       time.Time
	usages                                                     []MemberUsage
	generatorCPU                                               time.Duration
	cpuTimes                                                   CPUTimes
	term                                                       uint64
	leaderChanges                                              []LeaderChange
	watchEvents, watchStreamRestarts, watchResyncs, lostLeases int64
	keepAliveStreamRestarts, handshakes, retries               int64
}

func (g *Generator) takeCheckpoint() checkpoint {
	c := checkpoint{
		time:                    time.Now(),
		cpuTimes:                ReadCPUTimes(),
		generatorCPU:            localcluster.ReadProcessUsage(os.Getpid()).CPU,
		watchEvents:             g.counters.watchEvents.Load(),
		watchStreamRestarts:     g.counters.watchStreamRestarts.Load(),
		watchResyncs:            g.counters.watchResyncs.Load(),
		lostLeases:              g.counters.lostLeases.Load(),
		keepAliveStreamRestarts: g.counters.keepAliveStreamRestarts.Load(),
		handshakes:              g.counters.handshakes.Load(),
		retries:                 g.counters.retries.Load(),
		usages:                  g.config.GetUsage(),
		proxies:                 g.proxies.readCounters(g.config.ProxyEndpoints),
	}
	c.term, c.leaderChanges = g.monitor.getHistory()
	return c
}

// RunPhase offers the load and measures it. Afterwards it resolves the writes
// with an unknown outcome and checks that the watches are complete and the
// leases alive. Wrong responses are counted in the result and detailed by VerifyKeys.
func (g *Generator) RunPhase(ctx context.Context, phase Phase) (*Result, error) {
	if phase.WriteRate <= 0 {
		phase.WriteRate = g.config.WriteRate
	}
	earlierWrongCount := g.wrongResponses.getCount()
	result := &Result{Name: phase.Name, OfferedWriteRate: phase.WriteRate, Compressibility: g.compressibility}
	g.Logf("phase %q: %.0f writes/s, warm-up %s, measurement %s", phase.Name, phase.WriteRate, phase.Warmup, phase.Duration)
	g.measurement.Store(nil)
	start, end, err := g.offerLoad(ctx, phase, result)
	if err != nil {
		return nil, fmt.Errorf("phase %q: %w", phase.Name, err)
	}
	for _, verify := range []func(context.Context) error{g.resolvePendingWrites, g.verifyWatches, g.verifyLeases} {
		if err := verify(ctx); err != nil {
			return nil, fmt.Errorf("verify phase %q: %w", phase.Name, err)
		}
	}
	result.addLatencies(g.measurement.Load())
	result.addCounters(start, end, g.takeCheckpoint(), g.config.Values.MeanBytes)
	result.WrongAnswers = g.wrongResponses.getCount() - earlierWrongCount
	result.Errors = g.requestErrors.getCounts()
	return result, nil
}

func (g *Generator) offerLoad(ctx context.Context, phase Phase, result *Result) (start, end checkpoint, err error) {
	g.recentWrites.Store(new(latency.Histogram))
	traffic := g.startTraffic(ctx, [...]float64{requestWrite: phase.WriteRate, requestRead: g.config.ReadRate, requestList: g.config.ListRate}, math.MaxInt64)
	defer traffic.stop()
	previous := g.takeCheckpoint()
	defer CallPeriodically(progressInterval, func() { previous = g.reportProgress(previous, result) })()
	current := &measurement{startTime: time.Now().Add(phase.Warmup)}
	if !phase.StartTime.IsZero() {
		current.startTime = time.Now().Add(time.Until(phase.StartTime)) // This adds a monotonic reading.
	}
	if phase.IsSampled {
		current.sampler = new(sampler)
	}
	current.endOffset.Store(math.MaxInt64)
	g.measurement.Store(current)
	if err := wait.Sleep(ctx, time.Until(current.startTime)); err != nil {
		return start, end, err
	}

	g.requestErrors.clearMessages()
	// Reading the members' usage must not delay the excess and OnStart.
	getStart := sync.OnceValue(g.takeCheckpoint)
	go getStart()
	defer func() { start = getStart() }()
	excess := g.startTraffic(ctx, [requestKindCount]float64{requestWrite: phase.ExcessRate, requestRead: phase.ExcessReadRate}, phase.ExcessDuration)
	defer excess.stop()
	if phase.DropLateExcess {
		defer time.AfterFunc(phase.ExcessDuration, excess.stopScheduling).Stop()
	}
	if phase.OnStart != nil {
		if err := phase.OnStart(ctx); err != nil {
			return start, end, err
		}
	}
	// Whole seconds give every one-second quantile the same number of samples.
	duration := max(phase.Duration, (time.Since(current.startTime) + time.Second).Truncate(time.Second))
	if !current.endOffset.CompareAndSwap(math.MaxInt64, int64(duration)) {
		duration = time.Duration(current.endOffset.Load())
	}
	if err := wait.Sleep(ctx, duration-time.Since(current.startTime)); err != nil {
		return start, end, err
	}
	current.closeCommitGap(duration)
	end = g.takeCheckpoint()

	err = wait.Until(ctx, g.config.RequestTimeout+retryTimeout, "the measured requests have completed", func() bool {
		endTime := current.startTime.Add(duration)
		return traffic.hasDispatchedUntil(endTime) && excess.hasDispatchedUntil(endTime) && current.inFlightCount.Load() == 0
	})
	if err == nil && phase.OnEnd != nil {
		err = phase.OnEnd(ctx)
	}
	if err == nil {
		err = wait.Sleep(ctx, phase.Cooldown)
	}
	return start, end, err
}

// SetPhaseDuration replaces Phase.Duration, however late OnStart returns. Only
// OnStart may call it, before duration has elapsed.
func (g *Generator) SetPhaseDuration(duration time.Duration) {
	g.measurement.Load().endOffset.Store(int64(duration))
}

// reportProgress prints the figures since previous, adds a resource sample to
// result, and returns the new checkpoint.
func (g *Generator) reportProgress(previous checkpoint, result *Result) checkpoint {
	writes, now := latency.Summarize(g.recentWrites.Swap(new(latency.Histogram))), g.takeCheckpoint()
	seconds := now.time.Sub(previous.time).Seconds()
	sample := newResourceSample(previous, now)
	state := "unmeasured"
	if current := g.getMeasurement(now.time); current != nil {
		state, sample.Second = "measuring", now.time.Sub(current.startTime).Seconds()
		result.Resources = append(result.Resources, sample)
	}
	g.Logf("%-10s %6.0f writes/s  p50 %s  p99 %s  max %s ms  failed %d  events/s %.0f  term %d  cores %.1f+%.1f  RSS %s  disk %s  wrong %d",
		state, float64(writes.Count-writes.FailedCount)/seconds, writes.P50, writes.P99, writes.Max, writes.FailedCount,
		float64(now.watchEvents-previous.watchEvents)/seconds, now.term, sample.ServerCores, sample.GeneratorCores,
		FormatBytes(sample.MaxResidentBytes), FormatBytes(sample.MaxDirectoryBytes), g.wrongResponses.getCount())
	return now
}
