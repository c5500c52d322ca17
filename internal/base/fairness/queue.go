package fairness

import (
	"container/heap"
	"container/list"
	"hash/maphash"
	"time"
)

// levelCount is the depth of the tree of flows: the user, each prefix and the connection.
const levelCount = PrefixDepth + 2

// criticalWeight is the weight of a user's critical calls relative to all its siblings. It is finite, so that a critical flood starves no other call.
const criticalWeight = 8

// usualWeight multiplies the weight of a node within its usual rate, which waits only because a stall has left a backlog.
// With an equal share, a load of half the capacity would never catch up. It is finite, because a closed loop is always within its rate.
const usualWeight = 4

var hashSeed = maphash.MakeSeed()

// Flow is the path of a Class in the tree of users, their prefixes and the connections that use those.
type Flow struct {
	// ids has a hash of each level and all above it.
	ids [levelCount]uint64
	// shares has the part of its parent's load that each level had before an overload, or 0.
	shares [levelCount]float32
	// isUsual is set for each level that is within its usual rate.
	isUsual [levelCount]bool
	// isCritical separates the first level from the same user's other calls.
	isCritical bool
}

// NewFlow returns the Flow of class, without a history.
func NewFlow(class Class) (flow Flow) {
	flow.ids[0] = maphash.String(hashSeed, class.User)
	if class.IsCritical {
		flow.ids[0], flow.isCritical = ^flow.ids[0], true
	}
	for depth := 1; depth <= PrefixDepth; depth++ {
		flow.ids[depth] = maphash.Comparable(hashSeed, [2]uint64{flow.ids[depth-1], maphash.Bytes(hashSeed, GetPrefix(class.Key, depth))})
	}
	flow.ids[levelCount-1] = maphash.Comparable(hashSeed, [2]uint64{flow.ids[levelCount-2], class.Connection})
	return flow
}

// waiter is a call in a queue.
type waiter struct {
	cost int64
	// isLeading puts the call before the others of its flow.
	isLeading bool
	// arrival is set by a Gate.
	arrival
	// result receives one value when the call leaves the queue, unless it has removed itself.
	result chan error
	// leaf is nil once the call has left the queue.
	leaf    *node
	element *list.Element
}

func newWaiter(cost int64) *waiter { return &waiter{cost: cost, result: make(chan error, 1)} }

// queue is hierarchical self-clocked fair queueing. The zero value is empty.
//
// Each node serves the child whose next call would finish first in the node's virtual time, so children with a backlog
// get equal cost, however many children those have, and a cheap call overtakes an expensive one. A leaf is FIFO.
// A node exists only while a call waits below it. An idle child loses nothing, because its last call finished
// at or before its parent's virtual time.
type queue struct {
	root  node
	nodes map[uint64]*node
}

type node struct {
	id       uint64
	parent   *node
	children nodeHeap
	// waiters is empty unless the node is a leaf.
	waiters    list.List
	heapIndex  int
	share      float32
	isCritical bool
	// isUsual is from the Flow of the latest call.
	isUsual bool
	// hasOverflowed is set by Turns on a leaf.
	hasOverflowed bool
	// overflowWait is the longest wait of a call that has set hasOverflowed.
	overflowWait time.Duration
	// waitingCost is that of all calls below this node.
	waitingCost int64
	// next is the call that this node would serve.
	next *waiter
	// start and finish are those of next in the parent's virtualTime.
	start, finish, virtualTime float64
}

// getNext returns the call to serve, or nil.
func (q *queue) getNext() *waiter { return q.root.next }

// hasBacklog reports whether a call waits below the node with id.
func (q *queue) hasBacklog(id uint64) bool { return q.nodes[id] != nil }

// findLeaf returns nil unless a call of flow waits.
func (q *queue) findLeaf(flow *Flow) *node { return q.nodes[flow.ids[levelCount-1]] }

func (q *queue) add(flow *Flow, added *waiter) {
	if q.nodes == nil {
		q.nodes = map[uint64]*node{}
	}
	parent := &q.root
	for level, id := range flow.ids {
		child := q.nodes[id]
		if child == nil {
			child = &node{id: id, parent: parent, share: flow.shares[level], isCritical: level == 0 && flow.isCritical, start: parent.virtualTime, finish: parent.virtualTime}
			q.nodes[id] = child
			heap.Push(&parent.children, child)
		}
		child.isUsual = flow.isUsual[level]
		parent = child
	}
	added.leaf, added.element = parent, parent.waiters.PushBack(added)
	if added.isLeading {
		parent.waiters.MoveToFront(added.element)
	}
	q.updatePath(parent, added.cost)
}

// serveNext removes the result of getNext, and charges its flow.
func (q *queue) serveNext() {
	served := q.getNext()
	for n := served.leaf; n.parent != nil; n = n.parent {
		n.start, n.parent.virtualTime = n.finish, max(n.parent.virtualTime, n.finish)
	}
	q.remove(served)
}

// remove charges nothing.
func (q *queue) remove(removed *waiter) {
	leaf := removed.leaf
	leaf.waiters.Remove(removed.element)
	removed.leaf = nil
	q.updatePath(leaf, -removed.cost)
}

func (q *queue) updatePath(leaf *node, addedCost int64) {
	q.root.waitingCost += addedCost
	leaf.next = nil
	if first := leaf.waiters.Front(); first != nil {
		leaf.next = first.Value.(*waiter)
	}
	for n := leaf; n.parent != nil; n = n.parent {
		n.waitingCost += addedCost
		siblings := &n.parent.children
		if n.next == nil {
			heap.Remove(siblings, n.heapIndex)
			delete(q.nodes, n.id)
		} else {
			n.finish = n.start + float64(n.next.cost)/n.getWeight()
			heap.Fix(siblings, n.heapIndex)
		}
		if len(*siblings) == 0 {
			n.parent.next, n.parent.virtualTime = nil, 0
		} else {
			n.parent.next = (*siblings)[0].next
		}
	}
}

// getWeight is 1 without a history. A node that had half of its parent's load weighs as much as all
// its siblings together, so a flood cannot dilute it with new prefixes or connections.
func (n *node) getWeight() float64 {
	if n.isCritical {
		return criticalWeight * max(1, float64(len(n.parent.children)-1))
	}
	weight := max(1, float64(len(n.parent.children)-1)*min(1, 2*float64(n.share)))
	if n.isUsual {
		return usualWeight * weight
	}
	return weight
}

// isLight reports whether n or an ancestor has under half of its part of its parent's backlog. That part is equal among siblings, or from the history.
// A leaf has only the latter, or a connection would not count as part of a flood until it had caught up with the others.
func (n *node) isLight() bool {
	for ; n.parent != nil; n = n.parent {
		part := float64(n.share)
		if len(n.children) > 0 {
			part = max(part, 1/float64(len(n.parent.children)))
		}
		if 2*float64(n.waitingCost) < part*float64(n.parent.waitingCost) {
			return true
		}
	}
	return false
}

// isDisplaced reports whether an ancestor of n had most of its parent's load before the overload, and has under a quarter of its backlog.
func (n *node) isDisplaced() bool {
	for ancestor := n.parent; ancestor.parent != nil; ancestor = ancestor.parent {
		if ancestor.share > 0.5 && 4*ancestor.waitingCost < ancestor.parent.waitingCost {
			return true
		}
	}
	return false
}

// nodeHeap implements heap.Interface, in the order of finish.
type nodeHeap []*node

func (h nodeHeap) Len() int           { return len(h) }
func (h nodeHeap) Less(i, j int) bool { return h[i].finish < h[j].finish }

func (h nodeHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *nodeHeap) Push(added any) {
	added.(*node).heapIndex = len(*h)
	*h = append(*h, added.(*node))
}

func (h *nodeHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
