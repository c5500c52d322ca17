package fairness

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// maxQueueDelay is the wait after which a call is rejected. It grows by windowGrowthRounds latencies,
	// and does not count a stall, because an election is no overload.
	maxQueueDelay      = 1500 * time.Millisecond
	windowGrowthRounds = 4
	// maxBurstDelay replaces maxQueueDelay until the queue overflows, or is expected to. A burst ends by itself, and
	// the window needs seconds to follow a restart or a fault of all members. It is etcd's request timeout.
	maxBurstDelay = 7 * time.Second
	// lastingQueueDelay and one latency replace it for the calls of a flood, once calls have been rejected for that long.
	// A longer queue would serve no more of them, and the calls after the overload would wait behind it.
	lastingQueueDelay = 500 * time.Millisecond
	// maxWaitingCalls bounds the queue. Beyond it the oldest call is rejected.
	maxWaitingCalls = 1 << 15
	// These bound Gate.overflowCount.
	minOverflowCalls, maxOverflowCalls = 16, 2048
	// A gate has stalled if no call has left it for minStallDuration and two latencies.
	minStallDuration = 50 * time.Millisecond
	// After maxStallDuration more it admits all calls, which then share the fate of those in flight.
	maxStallDuration = 6 * time.Second
	sweepInterval    = 20 * time.Millisecond
	// targetPeriod is that of selectTarget.
	targetPeriod = 200 * time.Millisecond
	// The history stands still while calls wait, and for contentionHoldTime after one has waited for minContendedWait.
	minContendedWait   = 100 * time.Millisecond
	contentionHoldTime = time.Second
	// maxRestDuration bounds the time for which a call that exceeds the window keeps it after its end.
	maxRestDuration = time.Second
	// maxPacedRoundDuration bounds window.pacingInterval.
	maxPacedRoundDuration = 300 * time.Millisecond
)

// Cluster is what lies behind a Gate. Its methods must not block.
type Cluster interface {
	// CheckStall is called while the Gate has stalled. Its error ends all waiting calls.
	CheckStall() error
	GetDelays() Delays
}

// Delays is what a Cluster measures besides the latency of calls.
type Delays struct {
	// Lag is that of the slowest healthy member. It counts as a queueing delay.
	Lag time.Duration
	// Commit is the latency that the round trips and syncs explain.
	Commit time.Duration
	// Sync is the time that a quorum's disks need, or have needed for the syncs in progress.
	Sync time.Duration
	// Steal is the delay that the recent pauses of the process explain. A smaller window would not lower it.
	Steal time.Duration
	// TierSize is the number of members for a replica, and 0 for a voter.
	TierSize int
}

// Call is a request and its passage through a Gate.
type Call struct {
	Class
	Source *Source
	// startTime is the admission, and occupiedCost what the call then took of the window.
	startTime    time.Time
	occupiedCost int64
	// deadline is zero for a call without one.
	deadline time.Time
}

// RestartLatency excludes the time since the admission from the latency that sizes the window.
func (c *Call) RestartLatency() { c.startTime = time.Now() }

// Gate admits calls at the rate that the cluster can serve without a long queue behind it. It is safe for concurrent use.
//
//   - A call within the usual load of its user, prefix or connection always passes. See history.
//   - The others share a window of cost in flight, which is sized by their delay. See window.
//   - Those that do not fit wait in a fair queue. A rejected call has had no effect.
//
// See journal/fairness.md.
type Gate struct {
	cluster   Cluster
	startTime time.Time
	// waitingCount and waitingSourceCount are written under mutex.
	waitingCount, waitingSourceCount atomic.Int64
	// congestedUntil is an offset from startTime.
	congestedUntil atomic.Int64
	// peakSourceCount is the highest waitingSourceCount of the last sweeps. It is written under mutex.
	peakSourceCount atomic.Int64
	// overflowCount is the length of the queue from which ShouldReject applies. It is written under mutex.
	overflowCount atomic.Int64
	// unqueuedCount is the sum of that of all sources, since the last arrival of a call.
	unqueuedCount atomic.Int64
	// rejectedAt is the time of the last rejection, or of the last timeout after a long wait, as an offset from startTime, or 0.
	rejectedAt atomic.Int64
	// firstRejectedAt is the start of the last series of rejections.
	firstRejectedAt atomic.Int64

	// entryMutex precedes mutex in Enter while calls wait, or each Leave would wait behind all arrivals of a flood.
	entryMutex sync.Mutex
	// entrantCount is the number of calls that hold entryMutex or wait for it.
	entrantCount atomic.Int32

	mutex        sync.Mutex
	window       window
	occupiedCost int64
	history      history
	queue        queue
	// arrivals has each *waiter, oldest first.
	arrivals list.List
	// activeTime is the time in which calls have waited and the gate has not stalled.
	activeTime                              time.Duration
	contendedAt, learnedAt, leftAt, sweptAt time.Time
	isSweeping                              bool
	// servedCount counts the calls that were admitted from the queue.
	servedCount int64
	// usualCost is that of the calls that have bypassed the window since targetSetAt, which is an activeTime.
	usualCost   int64
	targetSetAt time.Duration
}

type arrival struct {
	call *Call
	// arrivalElement is in Gate.arrivals.
	arrivalElement *list.Element
	activeTime     time.Duration
	servedCount    int64
	// isFlood is set for a call that joined the heavy part of a long queue.
	isFlood bool
}

// NewGate returns an idle Gate.
func NewGate(cluster Cluster) *Gate {
	now := time.Now()
	g := &Gate{
		cluster: cluster, startTime: now, learnedAt: now, window: newWindow(now),
		history: history{entries: map[uint64]*usage{}},
	}
	g.overflowCount.Store(maxOverflowCalls)
	return g
}

// Enter waits until call may start. Unless it fails, Leave must follow. It sets call.User to the result
// of getUser, but only for the calls that it must tell apart, which are few without an overload.
// It calls beginWait only if call joins the queue.
func (g *Gate) Enter(ctx context.Context, call *Call, getUser func() string, beginWait func()) error {
	call.deadline, _ = ctx.Deadline()
	var waiting *waiter
	if g.waitingCount.Load() > 0 {
		waiting = g.enterBehindQueue(call, getUser)
	} else {
		waiting = g.enterWithoutQueue(call, getUser)
	}
	if waiting == nil {
		return nil
	}
	beginWait()
	return g.waitForAdmission(ctx, waiting)
}

// enterBehindQueue returns nil if call need not wait.
func (g *Gate) enterBehindQueue(call *Call, getUser func() string) *waiter {
	call.User = getUser()
	flow := NewFlow(call.Class)
	g.entrantCount.Add(1)
	defer g.entrantCount.Add(-1)
	g.entryMutex.Lock()
	defer g.entryMutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.learnedAt = time.Now()
	return g.admitOrQueue(call, &flow, g.learnedAt)
}

// enterWithoutQueue returns nil if call need not wait.
func (g *Gate) enterWithoutQueue(call *Call, getUser func() string) (waiting *waiter) {
	now := time.Now()
	g.mutex.Lock()
	var sampleCost float64
	isContended := g.isContended(now)
	if !isContended && !g.window.isDelayed {
		g.history.clock += now.Sub(g.learnedAt)
		sampleCost = g.history.drawSample(call.Cost)
	}
	g.learnedAt = now
	isAdmitted := !isContended && g.tryAdmit(call, now)
	if isAdmitted {
		g.recordUnqueuedCall(call.Source, now)
	}
	g.mutex.Unlock()
	if isAdmitted && sampleCost == 0 {
		return nil
	}

	call.User = getUser()
	flow := NewFlow(call.Class)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !isAdmitted {
		waiting = g.admitOrQueue(call, &flow, now)
	}
	if waiting == nil && sampleCost > 0 {
		g.history.addSample(&flow, sampleCost)
	}
	return waiting
}

func (g *Gate) isContended(now time.Time) bool {
	return g.queue.getNext() != nil || now.Sub(g.contendedAt) < contentionHoldTime
}

// tryAdmit lets a call take at most three quarters of the window, so that small calls pass beside a large one.
func (g *Gate) tryAdmit(call *Call, now time.Time) bool {
	limit := g.window.getLimit()
	cost := min(call.Cost, limit*3/4)
	if g.occupiedCost+cost > limit {
		g.window.isFull = true
		return false
	}
	if g.occupiedCost == 0 {
		g.leftAt = now
	}
	g.occupiedCost += cost
	g.window.peakCost = max(g.window.peakCost, g.occupiedCost)
	call.startTime, call.occupiedCost = now, cost
	return true
}

// admitOrQueue returns nil if call need not wait.
func (g *Gate) admitOrQueue(call *Call, flow *Flow, now time.Time) *waiter {
	if g.history.checkUsual(flow, call.Cost*g.countOffered(call.Source), now, &g.queue) {
		call.startTime, call.occupiedCost = now, 0
		g.usualCost += call.Cost
		g.recordUsualCall(call.Source, now)
		return nil
	}
	if g.queue.getNext() == nil && g.tryAdmit(call, now) {
		return nil
	}
	added := newWaiter(call.Cost)
	added.arrival = arrival{call, g.arrivals.PushBack(added), g.activeTime, g.servedCount, false}
	g.history.setShares(flow)
	g.queue.add(flow, added)
	g.countWaiting(call.Source, 1)
	if !g.history.isBacklog(flow) {
		g.detectFlood(added, now)
	}
	if g.arrivals.Len() > maxWaitingCalls {
		g.rejectOldest(now)
	}
	g.admitWaiting(now)
	if !g.isSweeping {
		g.isSweeping, g.sweptAt = true, now
		time.AfterFunc(sweepInterval, g.sweep)
	}
	return added
}

func (g *Gate) countWaiting(source *Source, delta int32) {
	g.waitingCount.Add(int64(delta))
	if count := source.waitingCount.Add(delta); count == max(delta, 0) {
		g.waitingSourceCount.Add(int64(delta))
	}
}

func (g *Gate) waitForAdmission(ctx context.Context, waiting *waiter) error {
	select {
	case err := <-waiting.result:
		return err
	case <-ctx.Done():
	}
	g.mutex.Lock()
	if waiting.leaf != nil {
		// The next calls would be admitted with no time left.
		if g.activeTime-waiting.activeTime > g.getQueueDelayLimit(maxQueueDelay) {
			g.extendRejectionSeries(int64(time.Since(g.startTime)))
		}
		g.queue.remove(waiting)
		// clientv3 repeats a write that ends as canceled.
		g.finishWait(waiting, rpctypes.ErrGRPCTimeout)
		g.admitWaiting(time.Now())
	}
	g.mutex.Unlock()
	return <-waiting.result
}

// finishWait follows the removal of finished from the queue. Its caller may then reuse finished.call at once.
func (g *Gate) finishWait(finished *waiter, err error) {
	g.arrivals.Remove(finished.arrivalElement)
	g.countWaiting(finished.call.Source, -1)
	if g.arrivals.Len() == 0 {
		g.overflowCount.Store(min(2*g.overflowCount.Load(), maxOverflowCalls))
	}
	finished.result <- err
}

func (g *Gate) admitWaiting(now time.Time) {
	for next := g.queue.getNext(); next != nil; next = g.queue.getNext() {
		if g.expectsTimeout(next, now) {
			g.reject(next, now)
			continue
		}
		if !g.tryAdmit(next.call, now) {
			return
		}
		g.queue.serveNext()
		g.servedCount++
		g.finishWait(next, nil)
	}
}

// expectsTimeout reports whether the queue has left waiting too little time. Such calls would fill the window,
// and without a successful call it would never grow. The bound by the wait excludes the latency of a stall.
func (g *Gate) expectsTimeout(waiting *waiter, now time.Time) bool {
	deadline := waiting.call.deadline
	return !deadline.IsZero() && deadline.Sub(now) < min(g.window.latency*3/2, g.activeTime-waiting.activeTime)
}

// Leave ends a call that Enter has admitted. Only the latency of a successful call says something about the load.
func (g *Gate) Leave(call *Call, hasSucceeded bool) {
	now, delays := time.Now(), g.cluster.GetDelays()
	latency, occupiedCost := now.Sub(call.startTime), call.occupiedCost
	delays.Lag = max(delays.Lag, g.getCongestionDelay(now))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if hasSucceeded && g.window.addSample(now, getLatencyClass(call.Kind, call.Cost), latency, delays.Lag) && g.window.endRound(now, delays) {
		g.history.halveRates()
	}
	if hasSucceeded && occupiedCost > 0 && occupiedCost < call.Cost && g.queue.getNext() != nil {
		// The call takes less of the window than it costs, so it takes it for longer.
		rest := min(time.Duration(float64(latency)*(float64(call.Cost)/float64(occupiedCost)-1)), maxRestDuration)
		g.leftAt, g.window.pacingInterval = now.Add(rest), min(latency+rest, maxPacedRoundDuration)
		time.AfterFunc(rest, func() {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.release(occupiedCost, time.Now())
		})
		return
	}
	g.release(occupiedCost, now)
}

func (g *Gate) release(occupiedCost int64, now time.Time) {
	g.occupiedCost -= occupiedCost
	if occupiedCost > 0 && now.After(g.leftAt) {
		g.leftAt = now
	}
	g.admitWaiting(now)
}

// sweep runs periodically while calls wait, and ends those that have waited for too long.
func (g *Gate) sweep() {
	now, delays := time.Now(), g.cluster.GetDelays()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.window.followSlowSyncs(now, delays.Sync)
	if stallDuration := now.Sub(g.leftAt) - minStallDuration - 2*g.window.latency; stallDuration <= 0 {
		g.activeTime += now.Sub(g.sweptAt)
	} else if err := g.cluster.CheckStall(); err != nil || stallDuration > maxStallDuration {
		g.finishAll(now, err)
	}
	g.sweptAt = now
	g.selectTarget()
	g.peakSourceCount.Store(max(g.waitingSourceCount.Load(), g.peakSourceCount.Load()*31/32))
	maxDelay := maxBurstDelay
	if g.isRecent(g.rejectedAt.Load(), now) || g.expectsOverflow() {
		maxDelay = maxQueueDelay
	}
	maxWait := g.getQueueDelayLimit(maxDelay)
	maxFloodWait := maxWait
	if g.measureRejectionSeries(now) >= maxQueueDelay {
		maxFloodWait = lastingQueueDelay + max(g.window.target, g.window.latency)
	}
	for element := g.arrivals.Front(); element != nil; {
		oldest := element.Value.(*waiter)
		element = element.Next()
		waitDuration := g.activeTime - oldest.activeTime
		if waitDuration >= minContendedWait {
			g.contendedAt = now
		}
		if waitDuration <= maxFloodWait {
			break
		}
		if waitDuration <= maxWait && !oldest.isFlood {
			continue
		}
		// Expensive calls overflow a short queue, and a rejection before their requests saves the most.
		g.overflowCount.Store(min(max((g.servedCount-oldest.servedCount)/2, minOverflowCalls), maxOverflowCalls))
		g.reject(oldest, now)
	}
	g.admitWaiting(now)
	g.isSweeping = g.arrivals.Len() > 0
	if g.isSweeping {
		time.AfterFunc(sweepInterval, g.sweep)
	} else {
		g.window.minTarget, g.usualCost, g.targetSetAt = minDelayTarget, 0, g.activeTime
	}
}

// selectTarget trades latency for throughput while the usual load waits in the queue, and thus gains nothing from a short delay behind it.
func (g *Gate) selectTarget() {
	duration := g.activeTime - g.targetSetAt
	if duration < targetPeriod {
		return
	}
	g.window.minTarget = minDelayTarget
	if 8*float64(g.usualCost) < g.history.total.getRate(g.history.clock)*duration.Seconds() {
		g.window.minTarget = backlogDelayTarget
	}
	g.usualCost, g.targetSetAt = 0, g.activeTime
}

// expectsOverflow reports whether calls still arrive, and would wait for over maxBurstDelay at the recent rate of admissions.
// Waiting for that would let a flood's queue grow, and end most of it at once.
func (g *Gate) expectsOverflow() bool {
	if g.arrivals.Len() == 0 {
		return false
	}
	oldest, newest := g.arrivals.Front().Value.(*waiter), g.arrivals.Back().Value.(*waiter)
	return g.activeTime-newest.activeTime < minContendedWait &&
		(g.activeTime-oldest.activeTime)*time.Duration(g.arrivals.Len()) > maxBurstDelay*time.Duration(g.servedCount-oldest.servedCount)
}

func (g *Gate) getQueueDelayLimit(maxDelay time.Duration) time.Duration {
	return maxDelay + windowGrowthRounds*max(g.window.target, g.window.latency)
}

// finishAll ends each wait with err, which may be nil.
func (g *Gate) finishAll(now time.Time, err error) {
	for next := g.queue.getNext(); next != nil; next = g.queue.getNext() {
		next.call.startTime, next.call.occupiedCost = now, 0
		g.queue.remove(next)
		g.finishWait(next, err)
	}
}

func (g *Gate) rejectOldest(now time.Time) { g.reject(g.arrivals.Front().Value.(*waiter), now) }

func (g *Gate) reject(rejected *waiter, now time.Time) {
	g.queue.remove(rejected)
	g.recordRejection(rejected.call.Source, now)
	g.finishWait(rejected, rpctypes.ErrGRPCRequestTooManyRequests)
}

// GetFlow returns the Flow of class with its history.
func (g *Gate) GetFlow(class Class) Flow {
	flow := NewFlow(class)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.history.setShares(&flow)
	return flow
}

// CountWaiting returns the number of calls in the queue.
func (g *Gate) CountWaiting() int64 { return g.waitingCount.Load() }

// isRecent takes an offset from startTime, or 0 for never.
func (g *Gate) isRecent(offset int64, now time.Time) bool {
	return offset != 0 && now.Sub(g.startTime)-time.Duration(offset) < 2*maxQueueDelay
}
