package fairness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// testCapacity is 2,000 small calls a second.
const testCapacity = 2000 * CallCost

// testCluster is a FIFO bottleneck behind the gates of several members, in simulated time.
type testCluster struct {
	t     *testing.T
	gates []*Gate
	calls sync.WaitGroup

	mutex       sync.Mutex
	capacity    float64
	baseLatency time.Duration
	// jitter bounds a delay that is drawn every 100 ms, as that of lost packets.
	jitter time.Duration
	// unexplainedLatency is in no field of Delays.
	unexplainedLatency time.Duration
	// syncWait is the wait for the sync that is in progress.
	syncWait   time.Duration
	busyUntil  time.Time
	stallError error
	// failsLateCalls ends a call at its deadline, as a member does.
	failsLateCalls bool
	// Each call passes the stages of arrivalPauses before its gate, and those of resultPauses after the bottleneck.
	arrivalPauses, resultPauses []pauseSchedule
	stealDelay                  time.Duration
	tierSize                    int
	// sources is nil unless calls are rejected before their requests are read. earlyRejectionCount counts those.
	sources             map[testConnection]*Source
	earlyRejectionCount int
}

type testConnection struct {
	gate *Gate
	id   uint64
}

// GetDelays explains neither jitter nor syncWait.
func (c *testCluster) GetDelays() (delays Delays) {
	c.update(func() {
		delays.Commit, delays.Steal, delays.TierSize = c.baseLatency, c.stealDelay, c.tierSize
		if c.syncWait > 0 {
			delays.Sync = c.baseLatency
		}
	})
	return delays
}

func (c *testCluster) CheckStall() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stallError
}

func (c *testCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func runCluster(t *testing.T, name string, run func(*testCluster)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := &testCluster{t: t, capacity: testCapacity, baseLatency: 3 * time.Millisecond}
			c.gates = []*Gate{NewGate(c), NewGate(c)}
			run(c)
			c.calls.Wait()
			time.Sleep(maxRestDuration)
			for _, gate := range c.gates {
				gate.mutex.Lock()
				if gate.occupiedCost != 0 || gate.CountWaiting() != 0 || gate.waitingSourceCount.Load() != 0 || len(gate.queue.nodes) != 0 {
					t.Errorf("occupiedCost=%d, %d waiting calls and %d nodes remain, expected none", gate.occupiedCost, gate.CountWaiting(), len(gate.queue.nodes))
				}
				gate.mutex.Unlock()
			}
		})
	})
}

func (c *testCluster) call(ctx context.Context, gate *Gate, class Class) error {
	class.Kind = KindWrite
	call := &Call{Class: class, Source: new(Source)}
	var arrivalTime time.Time
	c.update(func() { arrivalTime = skipPauses(c.arrivalPauses, time.Now()) })
	time.Sleep(time.Until(arrivalTime))
	if c.rejectEarly(gate, call) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	if err := gate.Enter(ctx, call, func() string { return class.User }, func() {}); err != nil {
		return err
	}
	var endTime time.Time
	var err error
	c.update(func() {
		c.busyUntil = time.Now().Add(max(time.Until(c.busyUntil), 0) + time.Duration(float64(class.Cost)/c.capacity*float64(time.Second)))
		endTime = c.busyUntil.Add(c.baseLatency + c.syncWait + c.unexplainedLatency)
		random := rand.New(rand.NewPCG(1, uint64(time.Now().UnixMilli()/100)))
		endTime = endTime.Add(time.Duration(random.Float64() * float64(c.jitter)))
		endTime = skipPauses(c.resultPauses, endTime)
		if deadline, _ := ctx.Deadline(); c.failsLateCalls && deadline.Before(endTime) {
			endTime, err = deadline, context.DeadlineExceeded
		}
	})
	time.Sleep(time.Until(endTime))
	gate.Leave(call, err == nil)
	return err
}

// testLoad offers calls at a constant rate. Each count is that of the distinct values, or 0 for one.
type testLoad struct {
	user, prefix                 string
	prefixCount, connectionCount int
	cost                         int64
	costRate                     float64
	// timeout is 0 for an hour.
	timeout time.Duration
}

type loadResult struct {
	// latencies is sorted, and servedCost counts the calls that ended while the load lasted.
	latencies     []time.Duration
	rejectedCount int
	servedCost    float64
}

func (r *loadResult) getP99() time.Duration { return r.latencies[len(r.latencies)*99/100] }

// offer returns at once. Its result is valid after calls.Wait.
func (c *testCluster) offer(load testLoad, duration time.Duration) *loadResult {
	result, endTime := new(loadResult), time.Now().Add(duration)
	c.calls.Go(func() {
		var calls sync.WaitGroup
		for index := 0; time.Now().Before(endTime); index++ {
			turn := index / len(c.gates)
			class := Class{User: load.user, Key: []byte(load.prefix + "key"), Connection: uint64(load.connectionCount + turn%max(load.connectionCount, 1)), Cost: load.cost}
			if load.prefixCount > 0 {
				class.Key = fmt.Appendf(nil, "%s%d/key", load.prefix, turn%load.prefixCount)
			}
			calls.Go(func() {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(c.t.Context(), cmp.Or(load.timeout, time.Hour))
				defer cancel()
				err := c.call(ctx, c.gates[index%len(c.gates)], class)
				c.update(func() {
					if err != nil {
						result.rejectedCount++
						return
					}
					result.latencies = append(result.latencies, time.Since(startTime))
					if time.Now().Before(endTime) {
						result.servedCost += float64(load.cost)
					}
				})
			})
			time.Sleep(time.Duration(float64(load.cost) / load.costRate * float64(time.Second)))
		}
		calls.Wait()
		slices.Sort(result.latencies)
	})
	return result
}

func TestHeavyClientIsProtectedFromFloods(t *testing.T) {
	const duration = 5 * time.Second
	protected := testLoad{user: "kubernetes", prefix: "/registry/pods/", connectionCount: 8, cost: CallCost}
	for name, test := range map[string]struct {
		flood testLoad
		// Without a history, only the tree of flows protects the client.
		hasHistory bool
	}{
		"another user with new prefixes": {testLoad{user: "other", prefix: "/", prefixCount: 1000, connectionCount: 2000, cost: CallCost}, false},
		"another prefix":                 {testLoad{user: "kubernetes", prefix: "/registry/events/", prefixCount: 1000, connectionCount: 2000, cost: CallCost}, false},
		"expensive calls":                {testLoad{user: "kubernetes", prefix: "/flood/", connectionCount: 5, cost: 16 * CallCost}, false},
		"new top-level prefixes":         {testLoad{user: "kubernetes", prefix: "/", prefixCount: 1000, connectionCount: 2000, cost: CallCost}, true},
		"the same prefix":                {testLoad{user: "kubernetes", prefix: "/registry/pods/", connectionCount: 2000, cost: CallCost}, true},
	} {
		runCluster(t, name, func(c *testCluster) {
			// Its fair share is half of each member's window, and those differ by up to a third.
			protected := protected
			protected.costRate = 0.3 * testCapacity
			c.offer(testLoad{user: "monitor", cost: CallCost, costRate: 10 * CallCost}, time.Second)
			if test.hasHistory {
				protected.costRate = 0.45 * testCapacity
				c.offer(protected, duration)
			}
			c.calls.Wait()
			test.flood.costRate = 5 * testCapacity
			// The capacity is so low that the idle windows alone take 250 ms. The first second drains them.
			flood, warmup := c.offer(test.flood, time.Second+duration), c.offer(protected, time.Second)
			time.Sleep(time.Second)
			result := c.offer(protected, duration)
			c.calls.Wait()
			utilization := (flood.servedCost + warmup.servedCost + result.servedCost) / (time.Second + duration).Seconds() / testCapacity
			if rejectedCount := warmup.rejectedCount + result.rejectedCount; rejectedCount > 0 || result.getP99() > 100*time.Millisecond || utilization < 0.9 {
				c.t.Errorf("%d refused calls, p99=%v and utilization=%.2f, expected none, at most 100ms and at least 0.9", rejectedCount, result.getP99(), utilization)
			}
		})
	}
}

func TestHighBaseLatencyRejectsNothingAndKeepsTheThroughput(t *testing.T) {
	const duration = 10 * time.Second
	load := testLoad{prefix: "/a/", cost: 4 * CallCost, costRate: testCapacity}
	for _, latency := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
		for name, earlierShare := range map[string]float64{"usual load": 1, "new load": 0.02} {
			runCluster(t, fmt.Sprint(name, " at ", latency), func(c *testCluster) {
				c.capacity *= 4
				earlier := load
				earlier.costRate *= earlierShare
				c.offer(earlier, duration/2)
				c.calls.Wait()
				c.update(func() { c.baseLatency = latency })
				first := c.offer(load, duration)
				time.Sleep(duration)
				second := c.offer(load, duration/2)
				c.calls.Wait()
				maxLatency := latency + latency/4
				if first.rejectedCount+second.rejectedCount > 0 || second.getP99() > maxLatency || earlierShare == 1 && first.getP99() > maxLatency {
					c.t.Errorf("%d refused calls, p99=%v at first and %v later, expected none and at most %v", first.rejectedCount+second.rejectedCount, first.getP99(), second.getP99(), maxLatency)
				}
			})
		}
	}
}

func TestHeavyLoadThatStartsAtOnceBecomesUsual(t *testing.T) {
	runCluster(t, "step", func(c *testCluster) {
		c.capacity, c.baseLatency = 100*testCapacity, 9*time.Millisecond
		load := testLoad{prefix: "/a/", cost: 32 * CallCost, costRate: c.capacity / 2}
		c.offer(load, 5*time.Second)
		time.Sleep(3 * time.Second)
		result := c.offer(testLoad{prefix: "/a/", cost: CallCost, costRate: 200 * CallCost}, 2*time.Second)
		c.calls.Wait()
		if learnedRate := c.gates[0].history.total.rate; learnedRate < load.costRate/4 || result.getP99() > c.baseLatency+time.Millisecond {
			c.t.Errorf("learnedRate=%.0f and p99=%v, expected over half of %.0f and no wait", learnedRate, result.getP99(), load.costRate/2)
		}
	})
}

func TestErraticLatencyDoesNotThrottleNewLoad(t *testing.T) {
	runCluster(t, "jitter", func(c *testCluster) {
		c.capacity *= 4
		c.offer(testLoad{user: "monitor", cost: CallCost, costRate: 10 * CallCost}, time.Second)
		c.calls.Wait()
		c.update(func() { c.jitter = 300 * time.Millisecond })
		load := testLoad{prefix: "/a/", cost: 2 * CallCost, costRate: testCapacity}
		c.offer(load, 10*time.Second)
		time.Sleep(10 * time.Second)
		result := c.offer(load, 30*time.Second)
		c.calls.Wait()
		if result.rejectedCount > 0 {
			c.t.Errorf("%d calls were refused, expected none; p99=%v", result.rejectedCount, result.getP99())
		}
	})
}

func TestFloodOnLongLinksUsesTheCapacityWithABoundedDelay(t *testing.T) {
	const latency, duration = 100 * time.Millisecond, 20 * time.Second
	runCluster(t, "flood", func(c *testCluster) {
		c.baseLatency, c.capacity = latency, 8*testCapacity
		flood := c.offer(testLoad{prefix: "/flood/", cost: 32 * CallCost, costRate: 5 * c.capacity}, duration)
		probe := c.offer(testLoad{prefix: "/probe/", cost: CallCost, costRate: 50 * CallCost}, duration)
		c.calls.Wait()
		if utilization := flood.servedCost / duration.Seconds() / c.capacity; utilization < 0.9 || probe.getP99() > 4*latency {
			c.t.Errorf("utilization=%.2f and p99=%v, expected at least 0.9 and at most %v", utilization, probe.getP99(), 4*latency)
		}
	})
}

// The capacity is that of a leader with a link of 1 Gbit/s and four followers.
func TestLargeWritesOfFiveMembersArePaced(t *testing.T) {
	const duration = 30 * time.Second
	runCluster(t, "flood", func(c *testCluster) {
		c.capacity, c.gates = 30<<20, append(c.gates, NewGate(c), NewGate(c), NewGate(c))
		protected := testLoad{prefix: "/registry/", cost: CallCost, costRate: 500 * CallCost}
		c.offer(protected, 3*time.Second)
		c.calls.Wait()
		flood, result := c.offer(testLoad{prefix: "/flood/", cost: 1 << 20, costRate: 5 * c.capacity}, duration), c.offer(protected, duration)
		c.calls.Wait()
		utilization := (flood.servedCost + result.servedCost) / duration.Seconds() / c.capacity
		if utilization < 0.8 || result.getP99() > 170*time.Millisecond {
			c.t.Errorf("utilization=%.2f and p99=%v, expected at least 0.8 and at most one write of each member", utilization, result.getP99())
		}
	})
}

func TestBurstWaitsLongerThanAFlood(t *testing.T) {
	load := testLoad{prefix: "/a/", cost: 16 * CallCost, costRate: 5 * testCapacity}
	runCluster(t, "burst", func(c *testCluster) {
		result := c.offer(load, time.Second)
		c.calls.Wait()
		if result.rejectedCount > 0 {
			c.t.Errorf("%d calls of a burst that takes 5 s were refused, expected none", result.rejectedCount)
		}
	})
	for name, test := range map[string]struct {
		factor                 float64
		timeout, detectionTime time.Duration
	}{"flood": {5, time.Hour, 2 * time.Second}, "mild flood with a short timeout": {2, 2 * time.Second, 6 * time.Second}} {
		runCluster(t, name, func(c *testCluster) {
			load := testLoad{prefix: load.prefix, cost: load.cost, costRate: test.factor * testCapacity, timeout: test.timeout}
			c.offer(load, 15*time.Second)
			time.Sleep(test.detectionTime)
			result := c.offer(load, 2*time.Second)
			c.calls.Wait()
			if len(result.latencies) == 0 || result.getP99() > maxQueueDelay*5/4 {
				c.t.Errorf("latencies=%v, expected some, and a p99 of about %v", result.latencies, maxQueueDelay)
			}
		})
	}
}

// offerBurstOnSlowDisks lets the gates measure fast disks first, and waits for the end of load.
func (c *testCluster) offerBurstOnSlowDisks(load testLoad, syncDuration time.Duration) *loadResult {
	c.capacity *= 100
	c.offer(testLoad{cost: load.cost, costRate: 10 * float64(load.cost)}, time.Second/2)
	c.calls.Wait()
	c.update(func() { c.baseLatency, c.syncWait = syncDuration, syncDuration*9/10 })
	result := c.offer(load, 100*time.Millisecond)
	c.calls.Wait()
	return result
}

func TestBurstOnDisksThatHaveJustSlowedDownIsNotThrottled(t *testing.T) {
	for name, load := range map[string]testLoad{
		"small writes": {cost: CallCost, costRate: 50 * testCapacity}, "large writes": {cost: 1 << 20, costRate: 100 * testCapacity},
	} {
		runCluster(t, name, func(c *testCluster) {
			result := c.offerBurstOnSlowDisks(load, 100*time.Millisecond)
			if result.rejectedCount > 0 || result.getP99() > 3*time.Second {
				c.t.Errorf("%d refused calls and p99=%v, expected none and at most 3s", result.rejectedCount, result.getP99())
			}
		})
	}
}

func TestBurstOnDisksThatHaveJustSlowedDownTakesFewCommits(t *testing.T) {
	const syncDuration = 300 * time.Millisecond
	runCluster(t, "burst", func(c *testCluster) {
		if result := c.offerBurstOnSlowDisks(testLoad{cost: CallCost, costRate: 15 * testCapacity}, syncDuration); result.getP99() > 4*syncDuration {
			c.t.Errorf("p99=%v, expected at most four syncs", result.getP99())
		}
	})
}

func TestStallRejectsNothing(t *testing.T) {
	errRedirect := errors.New("redirect")
	for _, stallError := range []error{nil, errRedirect} {
		runCluster(t, fmt.Sprint(stallError), func(c *testCluster) {
			c.busyUntil, c.stallError = time.Now().Add(10*time.Second), stallError
			class := Class{Cost: idleWindowCost}
			c.calls.Go(func() { _ = c.call(c.t.Context(), c.gates[0], class) })
			synctest.Wait()
			if err := c.call(c.t.Context(), c.gates[0], class); !errors.Is(err, stallError) {
				c.t.Errorf("the waiting call ended with %v, expected %v", err, stallError)
			}
		})
	}
}

func TestAbandonedCallLeavesTheQueue(t *testing.T) {
	runCluster(t, "timeout", func(c *testCluster) {
		class := Class{Cost: idleWindowCost}
		c.calls.Go(func() { _ = c.call(c.t.Context(), c.gates[0], class) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Millisecond)
		defer cancel()
		if err := c.call(ctx, c.gates[0], class); !errors.Is(err, rpctypes.ErrGRPCTimeout) || c.gates[0].CountWaiting() != 0 {
			c.t.Errorf("error %v with %d waiting calls, expected a timeout and none", err, c.gates[0].CountWaiting())
		}
	})
}

func TestOnlyAFloodingConnectionIsRejectedEarly(t *testing.T) {
	gate, now := NewGate(nil), time.Now()
	flooding, mixed, light := new(Source), new(Source), new(Source)
	for range maxOverflowCalls {
		gate.countWaiting(flooding, 1)
		gate.countWaiting(mixed, 1)
	}
	gate.countWaiting(light, 1)
	mixed.mixedAt.Store(1)
	for _, source := range []*Source{flooding, mixed, light} {
		source.floodedAt.Store(1)
	}
	if gate.ShouldReject(flooding, now, PressureNone) {
		t.Error("a long queue alone caused a refusal")
	}
	for source, expected := range map[*Source]bool{flooding: true, mixed: false, light: false, new(Source): false} {
		if actual := gate.ShouldReject(source, now, PressureCongested); actual != expected {
			t.Errorf("ShouldRefuse returned %t for %d waiting calls, expected %t", actual, source.waitingCount.Load(), expected)
		}
	}
}

// A call that began to wait would escape the member's in-flight limits meanwhile.
func TestSampledCallDoesNotBeginToWait(t *testing.T) {
	gate, sampleCount := NewGate(&testCluster{}), 0
	call := &Call{Class: Class{Key: []byte("/key"), Kind: KindWrite, Cost: CallCost}, Source: new(Source)}
	getUser := func() string {
		sampleCount++
		return ""
	}
	for range 10000 {
		if err := gate.Enter(t.Context(), call, getUser, func() { t.Fatal("a call began to wait in an idle gate") }); err != nil {
			t.Fatal(err)
		}
		gate.Leave(call, true)
	}
	if sampleCount == 0 {
		t.Error("no call was sampled")
	}
}

func BenchmarkUncongestedCall(b *testing.B) {
	gate := NewGate(&testCluster{})
	call := &Call{Class: Class{Key: []byte("/registry/pods/default/name"), Kind: KindWrite, Cost: 2 * CallCost}, Source: new(Source)}
	for b.Loop() {
		_ = gate.Enter(b.Context(), call, func() string { return "" }, func() {})
		gate.Leave(call, true)
	}
}

// A call that began before the disks slowed down can end the first round, before a whole sync is known.
func TestWindowFollowsSlowSyncsOnlyInTheFirstRoundsOfABurst(t *testing.T) {
	now := time.Now()
	w := newWindow(now)
	for round, isFollowed := range []bool{true, true, false} {
		syncDuration := time.Duration(round+1) * 100 * time.Millisecond
		w.bases[0], w.isFull = time.Millisecond, true
		w.followSlowSyncs(now, syncDuration)
		if (w.bases[0] == 2*syncDuration) != isFollowed {
			t.Errorf("round=%d: base=%v with syncDuration=%v, expected isFollowed=%t", round, w.bases[0], syncDuration, isFollowed)
		}
		now = now.Add(syncDuration)
		w.addSample(now, 0, time.Millisecond, 0)
		w.endRound(now, Delays{})
	}
}
