package member

import (
	"hash/maphash"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
)

const (
	// A ledger refills its size in reserveRefillDuration, and holds the tokens of reserveBurstDuration.
	reserveRefillDuration = 40 * time.Second
	reserveBurstDuration  = 10 * time.Second
	// shareWindow is the period in which the use of each flow is compared with its share.
	shareWindow = 2 * time.Second
	// A flow is light if its share of the remaining room lasts for minLightDuration at its present demand.
	minLightDuration = 160 * time.Second
	// maxLevelFlows bounds the flows of each level that one window records.
	maxLevelFlows = 1 << 14
	// flowLevelCount is the depth of the tree of flows: the user, and then each prefix.
	flowLevelCount = 1 + fairness.PrefixDepth
)

var flowSeed = maphash.MakeSeed()

// reserveFlow is a path in the tree of users and their prefixes. Each element is a hash of one level and those above it.
type reserveFlow [flowLevelCount]uint64

func newReserveFlow(user, key []byte) (flow reserveFlow) {
	flow[0] = maphash.Bytes(flowSeed, user)
	for depth := 1; depth < flowLevelCount; depth++ {
		flow[depth] = maphash.Comparable(flowSeed, [2]uint64{flow[depth-1], maphash.Bytes(flowSeed, fairness.GetPrefix(key, depth))})
	}
	return flow
}

// flowUse is what a node of the tree of flows has used in one window.
type flowUse struct {
	cost       float64
	childCount int
}

// shareTree is the use of all flows in one window. The root has the ID 0.
type shareTree struct {
	nodes       map[uint64]flowUse
	levelCounts [flowLevelCount]int
}

// reserveLedger divides the rate of a reserve. The caller serializes all calls.
//
// Each node of the tree of flows divides its share equally among its active children. The load of a write is the lowest
// ratio of use to share on its path. The lower its load, the further
// it may drain the bucket. So a flood stops at a level of the bucket at which every lighter flow still passes.
type reserveLedger struct {
	bucket            tokenBucket
	current, previous shareTree
	windowIndex       time.Duration
}

func newReserveLedger() reserveLedger {
	return reserveLedger{current: shareTree{nodes: map[uint64]flowUse{}}}
}

// setSize sets the bytes of the reserve. The first call fills the bucket.
func (l *reserveLedger) setSize(sizeBytes int64) {
	rate := float64(sizeBytes) / reserveRefillDuration.Seconds()
	capacity := rate * reserveBurstDuration.Seconds()
	if l.bucket.capacity == 0 {
		l.bucket.tokens = capacity
	}
	l.bucket.tokensPerSecond, l.bucket.capacity, l.bucket.maxDebt = rate, capacity, capacity
}

func (l *reserveLedger) advanceWindow(now time.Duration) {
	index := now / shareWindow
	if index > l.windowIndex+1 {
		l.current = shareTree{}
	}
	if index > l.windowIndex {
		l.previous, l.current, l.windowIndex = l.current, shareTree{nodes: map[uint64]flowUse{}}, index
	}
}

// isLight takes the remaining room in units of the reserve's size. It must be under minLightDuration/reserveRefillDuration.
func (l *reserveLedger) isLight(now time.Duration, flow *reserveFlow, cost, room float64) bool {
	l.advanceWindow(now)
	return l.computeLoad(flow, cost) < room*reserveRefillDuration.Seconds()/minLightDuration.Seconds()
}

// permitsWrite reports whether the bucket lets flow spend cost.
func (l *reserveLedger) permitsWrite(now time.Duration, flow *reserveFlow, cost float64) bool {
	l.advanceWindow(now)
	load := l.computeLoad(flow, cost)
	minTokens := load*l.bucket.capacity/2 - (1-load)*l.bucket.maxDebt
	return l.bucket.getTokens(now)-cost >= minTokens
}

// computeLoad returns at most 1. It covers both windows, so the start of one favors no flood.
func (l *reserveLedger) computeLoad(flow *reserveFlow, cost float64) float64 {
	load, share, parentID := 1.0, l.bucket.tokensPerSecond*2*shareWindow.Seconds(), uint64(0)
	for level, id := range flow {
		use, isActive := l.current.nodes[id]
		siblingCount := l.current.nodes[parentID].childCount
		if !isActive && l.current.levelCounts[level] >= maxLevelFlows {
			break
		} else if !isActive {
			siblingCount++
		}
		share /= float64(max(siblingCount, l.previous.nodes[parentID].childCount))
		load, parentID = min(load, (l.previous.nodes[id].cost+use.cost+cost)/share), id
	}
	return load
}

func (l *reserveLedger) recordWrite(now time.Duration, flow *reserveFlow, cost float64) {
	l.bucket.takeTokens(now, cost)
	l.recordDemand(now, flow, cost)
}

// recordDemand adds cost to the load of flow, and takes no tokens.
func (l *reserveLedger) recordDemand(now time.Duration, flow *reserveFlow, cost float64) {
	l.advanceWindow(now)
	tree, parentID := &l.current, uint64(0)
	for level, id := range flow {
		use, isActive := tree.nodes[id]
		if !isActive && tree.levelCounts[level] >= maxLevelFlows {
			return
		} else if !isActive {
			parent := tree.nodes[parentID]
			parent.childCount++
			tree.nodes[parentID] = parent
			tree.levelCounts[level]++
		}
		use.cost += cost
		tree.nodes[id], parentID = use, id
	}
}
