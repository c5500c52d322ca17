package fairness

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// rejectEarly does what a poller does, and gives call the Source of its connection.
func (c *testCluster) rejectEarly(gate *Gate, call *Call) (isRejected bool) {
	c.update(func() {
		if c.sources == nil {
			return
		}
		connection := testConnection{gate, call.Connection}
		call.Source = cmp.Or(c.sources[connection], call.Source)
		c.sources[connection] = call.Source
		isRejected = gate.CountWaiting() > 0 && gate.ShouldReject(call.Source, time.Now(), PressureCongested)
		if isRejected {
			c.earlyRejectionCount++
		}
	})
	return isRejected
}

// Few calls of each connection reach the gate, at a rate that it had before.
func TestFloodOfEstablishedConnectionsIsRejectedEarlyAndNotUsual(t *testing.T) {
	const duration = 5 * time.Second
	for name, cost := range map[string]int64{"small calls": CallCost, "expensive calls": 32 * CallCost} {
		runCluster(t, name, func(c *testCluster) {
			c.capacity, c.sources = 4*testCapacity, map[testConnection]*Source{}
			protected := testLoad{prefix: "/registry/", connectionCount: 8, cost: CallCost, costRate: c.capacity / 10}
			flood := testLoad{prefix: "/flood/", connectionCount: int(640 * CallCost / cost), cost: cost, costRate: c.capacity * 0.7}
			c.offer(protected, duration)
			c.offer(flood, duration)
			c.calls.Wait()
			flood.costRate = 5 * c.capacity
			flooded, warmup := c.offer(flood, 2*duration), c.offer(protected, duration)
			time.Sleep(duration)
			result := c.offer(protected, duration)
			c.calls.Wait()
			utilization := (flooded.servedCost + warmup.servedCost + result.servedCost) / (2 * duration).Seconds() / c.capacity
			if rejectedCount := warmup.rejectedCount + result.rejectedCount; rejectedCount > 0 || result.getP99() > 100*time.Millisecond || utilization < 0.9 {
				c.t.Errorf("%d refused calls, p99=%v and utilization=%.2f, expected none, at most 100ms and at least 0.9", rejectedCount, result.getP99(), utilization)
			}
			if c.earlyRejectionCount < flooded.rejectedCount*3/4 {
				c.t.Errorf("%d of %d refusals preceded the request, expected three quarters", c.earlyRejectionCount, flooded.rejectedCount)
			}
		})
	}
}

func TestBacklogInALightFlowIsNoFlood(t *testing.T) {
	gate := NewGate(nil)
	now := time.Now().Add(time.Millisecond)
	addCall := func(key string, connection int, source *Source) {
		call := &Call{Class: Class{Key: []byte(key), Connection: uint64(connection), Cost: CallCost}, Source: source}
		added := newWaiter(call.Cost)
		added.call = call
		gate.queue.add(new(NewFlow(call.Class)), added)
		gate.countWaiting(source, 1)
		gate.detectFlood(added, now)
	}
	var flooding [maxOverflowCalls / 4]Source
	for index := range maxOverflowCalls {
		addCall("/flood/key", 1+index%len(flooding), &flooding[index%len(flooding)])
	}
	var protected Source
	for range 100 {
		addCall("/registry/key", 0, &protected)
	}
	if gate.ShouldReject(&protected, now, PressureCongested) || !gate.ShouldReject(&flooding[0], now, PressureCongested) {
		t.Error("expected a refusal of the connection with 4 calls of the flood, and none of that with 100 calls of another prefix")
	}
}

func TestSparseConnectionsBeginAFloodWithFewUsualCalls(t *testing.T) {
	const connectionCount, callsPerConnection, maxUsualCount = 2000, 8, 200
	h, now, waiting := history{entries: map[uint64]*usage{}}, time.Now(), new(queue)
	protected := NewFlow(Class{Key: []byte("/registry/key")})
	h.addSample(&protected, 4000*CallCost)
	flows := make([]Flow, connectionCount)
	for index := range flows {
		flows[index] = NewFlow(Class{Key: []byte("/flood/key"), Connection: uint64(1 + index)})
		h.addSample(&flows[index], CallCost/4)
	}
	h.clock += minUsualAge
	usualCount := 0
	for index := range connectionCount * callsPerConnection {
		if h.checkUsual(&flows[index%connectionCount], CallCost, now, waiting) {
			usualCount++
		}
	}
	if usualCount > maxUsualCount {
		t.Errorf("%d calls of the flood were usual, expected at most %d", usualCount, maxUsualCount)
	}
	if !h.checkUsual(&protected, CallCost, now, waiting) {
		t.Error("the call of another prefix was not usual")
	}
	if !h.checkUsual(&flows[0], CallCost, now.Add(time.Second), waiting) {
		t.Error("the next call of a sparse connection, a second later, was not usual")
	}
}

func TestOnlyALongSeriesOfRejectionsIsALastingFlood(t *testing.T) {
	const interval = 10 * time.Millisecond
	gate, source := NewGate(nil), new(Source)
	now := time.Now()
	rejectFor := func(duration time.Duration) {
		for range duration / interval {
			now = now.Add(interval)
			gate.recordRejection(source, now)
		}
	}
	for range 5 {
		rejectFor(minLastingFloodDuration / 2)
		if gate.IsInLastingFlood(source, now) {
			t.Fatal("the backlogs of repeated pauses counted as a lasting flood")
		}
		now = now.Add(2 * maxRejectionGap)
	}
	rejectFor(2 * minLastingFloodDuration)
	if !gate.IsInLastingFlood(source, now) || gate.IsInLastingFlood(new(Source), now) || gate.IsInLastingFlood(source, now.Add(2*maxQueueDelay)) {
		t.Error("expected a lasting flood only of the refused source, and only until its refusals are old")
	}
	source.mixedAt.Store(int64(now.Sub(gate.startTime)))
	if gate.IsInLastingFlood(source, now) {
		t.Error("a source with usual load was in a lasting flood")
	}
}

// startFloodBesideUsualLoad returns a gate with a full window and a long queue, and a function that adds a call of the protected prefix.
func startFloodBesideUsualLoad(t *testing.T) (gate *Gate, addProtectedCall func(*Source) (isWaiting bool)) {
	gate = NewGate(nil)
	gate.startTime = gate.startTime.Add(-time.Second)
	gate.occupiedCost, gate.isSweeping = maxWindowCost, true
	addCall := func(key string, source *Source) bool {
		call := &Call{Class: Class{Key: []byte(key), Cost: CallCost}, Source: source}
		return gate.admitOrQueue(call, new(NewFlow(call.Class)), time.Now()) != nil
	}
	gate.history.addSample(new(NewFlow(Class{Key: []byte("/registry/key")})), 2000*CallCost*historyPeriod.Seconds())
	gate.history.clock += minUsualAge
	flooding := new(Source)
	for range 2 * maxOverflowCalls {
		addCall("/flood/key", flooding)
	}
	if !gate.ShouldReject(flooding, time.Now(), PressureCongested) {
		t.Fatal("the flood was not refused")
	}
	return gate, func(source *Source) bool { return addCall("/registry/key", source) }
}

func TestUsualCallEndsTheSuspicionOfAFlood(t *testing.T) {
	gate, addProtectedCall := startFloodBesideUsualLoad(t)
	suspected := new(Source)
	gate.recordRejection(suspected, time.Now())
	if addProtectedCall(suspected) {
		t.Fatal("the call waits, expected it to be usual")
	}
	for index := range maxOverflowCalls {
		if gate.ShouldReject(suspected, time.Now(), PressureCongested) {
			t.Fatalf("call %d of the next read was refused", index)
		}
	}
}

func TestFurtherConnectionOfAFloodIsKnownAfterOneCall(t *testing.T) {
	gate, _ := startFloodBesideUsualLoad(t)
	const connectionCount = 2000
	sources := make([]Source, connectionCount)
	for index := range sources {
		source := &sources[index]
		if gate.ShouldReject(source, time.Now(), PressureCongested) || !gate.ShouldPause(source, time.Now()) {
			t.Fatalf("the first call of connection %d was rejected, or its input was not paused", index)
		}
		call := &Call{Class: Class{Key: []byte("/flood/key"), Connection: uint64(1 + index), Cost: CallCost}, Source: source}
		gate.admitOrQueue(call, new(NewFlow(call.Class)), time.Now())
	}
	if !gate.ShouldReject(&sources[connectionCount-1], time.Now(), PressureCongested) {
		t.Error("the second call of the last connection was not rejected")
	}
	if other, now := new(Source), time.Now(); !gate.ShouldPause(other, now) || gate.ShouldPause(other, now) {
		t.Error("expected exactly one pause of another connection")
	}
}

func TestQueuedCallOfADisplacedPrefixEndsTheSuspicionOfAFlood(t *testing.T) {
	gate, addProtectedCall := startFloodBesideUsualLoad(t)
	suspected := new(Source)
	gate.recordRejection(suspected, time.Now())
	suspected.CountRejections(100_000)
	if !addProtectedCall(suspected) {
		t.Fatal("the call was usual despite its rejections, expected it to wait")
	}
	for index := range 2 * maxOverflowCalls {
		if gate.ShouldReject(suspected, time.Now(), PressureCongested) {
			t.Fatalf("call %d of the next read was rejected", index)
		}
	}
}

func TestBacklogAfterAStallIsNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for callCount, expected := range map[int]bool{3000: false, 8000: true} {
			gate, addProtectedCall := startFloodBesideUsualLoad(t)
			source := new(Source)
			addProtectedCall(source)
			time.Sleep(time.Second)
			for range callCount {
				addProtectedCall(source)
			}
			if actual := gate.ShouldReject(source, time.Now(), PressureCongested); actual != expected {
				t.Errorf("ShouldRefuse returned %t after %d calls that followed a stall of 1s, expected %t", actual, callCount, expected)
			}
		}
	})
}

// The protected load needs over half of the capacity, and a stall has put its calls into the queue.
func TestUsualLoadRecoversFromABacklogBesideAFlood(t *testing.T) {
	const duration = 10 * time.Second
	runCluster(t, "backlog", func(c *testCluster) {
		c.capacity, c.sources = 4*testCapacity, map[testConnection]*Source{}
		protected := testLoad{prefix: "/registry/", connectionCount: 8, cost: CallCost, costRate: 0.55 * c.capacity}
		c.offer(protected, duration)
		c.calls.Wait()
		c.offer(testLoad{prefix: "/flood/", connectionCount: 100, cost: CallCost, costRate: 5 * c.capacity}, duration)
		backlog := protected
		backlog.costRate *= 100
		results := []*loadResult{c.offer(backlog, 4*time.Millisecond), c.offer(protected, duration/2)}
		time.Sleep(duration / 2)
		results = append(results, c.offer(protected, duration/2))
		c.calls.Wait()
		if rejectedCount := results[0].rejectedCount + results[1].rejectedCount + results[2].rejectedCount; rejectedCount > 0 || results[2].getP99() > 100*time.Millisecond {
			c.t.Errorf("rejectedCount=%d and p99=%v, expected 0 and at most 100ms", rejectedCount, results[2].getP99())
		}
	})
}

// Each call passes a queue of 2,000 calls from 400 connections.
func BenchmarkQueuedCall(b *testing.B) {
	const connectionCount, queueLength = 400, 2000
	gate, sources := NewGate(&testCluster{}), make([]Source, connectionCount)
	gate.occupiedCost, gate.isSweeping = maxWindowCost, true
	calls := make([]Call, connectionCount)
	for index := range calls {
		calls[index] = Call{Class: Class{Key: []byte("/flood/key"), Connection: uint64(index), Kind: KindWrite, Cost: CallCost}, Source: &sources[index]}
		gate.history.addSample(new(NewFlow(calls[index].Class)), 1)
	}
	gate.history.clock += minUsualAge
	b.ReportAllocs()
	for b.Loop() {
		gate.enterBehindQueue(&calls[rand.N(connectionCount)], func() string { return "" })
		if gate.CountWaiting() > queueLength {
			next := gate.queue.getNext()
			gate.queue.serveNext()
			gate.finishWait(next, nil)
		}
	}
}
