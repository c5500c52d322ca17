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
// Each node of the tree of flows divides its share equally among its active children. A write is light if any node
// on its path is within its share. The highest such nodes are disjoint, so light writes together stay near the
// rate. The other writes get only the upper half of the bucket, so they cannot starve a light one.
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
	if index := now / shareWindow; index > l.windowIndex {
		l.previous, l.current, l.windowIndex = l.current, shareTree{nodes: map[uint64]flowUse{}}, index
	}
}

// permitsWrite reports whether flow may spend cost. Unless hasSpareSpace, only a light write may.
func (l *reserveLedger) permitsWrite(now time.Duration, flow *reserveFlow, cost float64, hasSpareSpace bool) bool {
	l.advanceWindow(now)
	remainingTokens := l.bucket.getTokens(now) - cost
	if hasSpareSpace && remainingTokens >= l.bucket.capacity/2 {
		return true
	}
	return remainingTokens >= -l.bucket.maxDebt && l.isLight(flow, cost)
}

func (l *reserveLedger) isLight(flow *reserveFlow, cost float64) bool {
	share, parentID := l.bucket.tokensPerSecond*shareWindow.Seconds(), uint64(0)
	for level, id := range flow {
		use, isActive := l.current.nodes[id]
		siblingCount := l.current.nodes[parentID].childCount
		if !isActive && l.current.levelCounts[level] >= maxLevelFlows {
			return false
		} else if !isActive {
			siblingCount++
		}
		share /= float64(max(siblingCount, l.previous.nodes[parentID].childCount))
		if use.cost+cost <= share {
			return true
		}
		parentID = id
	}
	return false
}

func (l *reserveLedger) recordWrite(now time.Duration, flow *reserveFlow, cost float64) {
	l.advanceWindow(now)
	l.bucket.takeTokens(now, cost)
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
