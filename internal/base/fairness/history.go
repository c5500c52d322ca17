package fairness

import (
	"maps"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// historyPeriod is the time constant of the rates, and historyLifetime the time after which an idle flow is forgotten.
	historyPeriod   = 4 * time.Second
	historyLifetime = 30 * time.Second
	// maxHistoryEntries bounds the memory. Upper levels come first, and cover the flows below them.
	maxHistoryEntries = 8192
	// samplesPerSecond is about the most calls that are classified without an overload.
	samplesPerSecond = 500

	// A flow is usual up to usualFactor times its rate, and minUsualRate. It may exceed that by
	// usualBurstDuration of it, and minUsualBurst.
	usualFactor        = 2
	minUsualRate       = 2 * CallCost
	usualBurstDuration = 50 * time.Millisecond
	minUsualBurst      = 8 * CallCost
	// The flows below a node that are usual only by those minimums share its usual rate,
	// and may exceed that by sharedBurstDuration of it, and minSharedBurst.
	sharedBurstDuration = 100 * time.Millisecond
	minSharedBurst      = 64 * CallCost
	// maxBacklogDuration bounds the stall whose backlog is no flood.
	maxBacklogDuration = 2 * time.Second
	// minUsualAge excludes the flows of a flood's first calls, which precede its detection.
	minUsualAge = time.Second
)

// history has the load of each node of the tree of flows before an overload. Only that tells one heavy client from
// a flood that uses a thousand prefixes or connections, and the delay of a fault from that of new load.
type history struct {
	// clock is the time for which the history has learned. It stands still during an overload.
	clock, prunedAt time.Duration
	total           usage
	entries         map[uint64]*usage
}

// usage is the load of one node. Rates are in cost per second.
type usage struct {
	rate float64
	// createdAt, sampledAt and decayedAt are on history.clock. rate is that at decayedAt.
	createdAt, sampledAt, decayedAt time.Duration
	// offered has all calls below the node, and shared those that have passed by the minimums of a descendant.
	offered, shared leakyBucket
	// backlogCost is the usual cost of the last long gap between calls, less that of the calls since.
	backlogCost float64
}

// leakyBucket has the cost beyond a rate, as of updatedAt.
type leakyBucket struct {
	cost      float64
	updatedAt time.Time
}

// drain returns the cost that remains at now.
func (b *leakyBucket) drain(now time.Time, rate float64) float64 {
	// A call that has waited for the mutex has an earlier time than its predecessor.
	if now.After(b.updatedAt) {
		b.cost, b.updatedAt = max(b.cost-rate*now.Sub(b.updatedAt).Seconds(), 0), now
	}
	return b.cost
}

// getRate computes nothing in an overload, when the clock stands still.
func (u *usage) getRate(clock time.Duration) float64 {
	if clock != u.decayedAt {
		u.rate *= math.Exp(float64(u.decayedAt-clock) / float64(historyPeriod))
		u.decayedAt = clock
	}
	return u.rate
}

func (u *usage) addSample(clock time.Duration, cost float64) {
	u.rate, u.sampledAt = u.getRate(clock)+cost/historyPeriod.Seconds(), clock
}

// spend reports whether a call is within the usual rate. It counts the other calls too, so a flood has no usual part.
func (u *usage) spend(clock time.Duration, now time.Time, cost float64) bool {
	rate := u.getUsualRate(clock)
	burst := rate*usualBurstDuration.Seconds() + minUsualBurst
	if gap := now.Sub(u.offered.updatedAt); gap > usualBurstDuration && gap <= maxBacklogDuration {
		u.backlogCost = max(u.backlogCost, rate*gap.Seconds())
	}
	u.backlogCost -= cost
	u.offered.cost = min(u.offered.drain(now, rate)+cost, 2*burst)
	return u.offered.cost <= burst
}

func (u *usage) getUsualRate(clock time.Duration) float64 {
	return max(usualFactor*u.getRate(clock), minUsualRate)
}

// isSparse reports whether minUsualBurst is most of the burst of u.
func (u *usage) isSparse(clock time.Duration) bool {
	return u.getUsualRate(clock)*usualBurstDuration.Seconds() < minUsualBurst
}

// spendShared charges ancestors for a call of a sparse flow, unless one of them has no room for it.
// Otherwise 2,000 known connections could begin a flood with 16,000 usual calls.
func (h *history) spendShared(ancestors []*usage, now time.Time, cost float64) bool {
	for _, ancestor := range ancestors {
		rate := ancestor.getUsualRate(h.clock)
		if ancestor.shared.drain(now, rate)+cost > rate*sharedBurstDuration.Seconds()+minSharedBurst {
			return false
		}
	}
	for _, ancestor := range ancestors {
		ancestor.shared.cost += cost
	}
	return true
}

// drawSample returns the cost for which a call stands in the history, which is 0 for most.
func (h *history) drawSample(cost int64) float64 {
	sampleCost := max(h.total.rate/samplesPerSecond, float64(cost))
	if rand.Float64()*sampleCost >= float64(cost) {
		return 0
	}
	return sampleCost
}

// addSample takes a result of drawSample.
func (h *history) addSample(flow *Flow, cost float64) {
	if h.clock-h.prunedAt > historyPeriod {
		h.prunedAt = h.clock
		maps.DeleteFunc(h.entries, func(_ uint64, entry *usage) bool { return h.clock-entry.sampledAt > historyLifetime })
	}
	h.total.addSample(h.clock, cost)
	for level, id := range flow.ids {
		entry := h.entries[id]
		if entry == nil {
			if len(h.entries) >= maxHistoryEntries>>(level/2) {
				return
			}
			entry = &usage{createdAt: h.clock}
			h.entries[id] = entry
		}
		entry.addSample(h.clock, cost)
	}
}

// halveRates is for a usual load that exceeds the capacity.
func (h *history) halveRates() {
	h.total.rate /= 2
	for _, entry := range h.entries {
		entry.rate /= 2
	}
}

// findEstablished returns nil unless the node with id has had load for minUsualAge.
func (h *history) findEstablished(id uint64) *usage {
	if entry := h.entries[id]; entry != nil && h.clock-entry.createdAt >= minUsualAge {
		return entry
	}
	return nil
}

// setShares sets flow.shares.
func (h *history) setShares(flow *Flow) {
	parentRate := h.total.getRate(h.clock)
	for level, id := range flow.ids {
		entry := h.findEstablished(id)
		if entry == nil || parentRate == 0 {
			return
		}
		rate := entry.getRate(h.clock)
		flow.shares[level], parentRate = float32(rate/parentRate), rate
	}
}

// checkUsual counts a call, and reports whether some node on its path is within its usual rate and has no backlog.
// A client with a fixed number of calls in flight never exceeds the rate at which it is served, but it has a backlog.
// It sets flow.isUsual.
func (h *history) checkUsual(flow *Flow, cost int64, now time.Time, waiting *queue) bool {
	isUsual := h.total.spend(h.clock, now, float64(cost)) && waiting.getNext() == nil
	path := [1 + levelCount]*usage{&h.total}
	for level, id := range flow.ids {
		entry := h.findEstablished(id)
		if entry == nil {
			break
		}
		path[1+level] = entry
		isWithinRate := entry.spend(h.clock, now, float64(cost))
		flow.isUsual[level] = isWithinRate && !entry.isSparse(h.clock)
		if isWithinRate && !isUsual && !waiting.hasBacklog(id) {
			isUsual = flow.isUsual[level] || h.spendShared(path[:1+level], now, float64(cost))
		}
	}
	return isUsual
}

// isBacklog follows checkUsual, and reports whether its usual rate or a stall explains the recent calls of the longest prefix of flow that is not sparse.
func (h *history) isBacklog(flow *Flow) bool {
	for level := PrefixDepth; level > 0; level-- {
		entry := h.findEstablished(flow.ids[level])
		if entry == nil {
			return false
		}
		if !entry.isSparse(h.clock) {
			return flow.isUsual[level] || entry.backlogCost >= 0
		}
	}
	return false
}
