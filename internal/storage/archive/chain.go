package archive

import (
	"fmt"
	"slices"
	"sort"
)

// chain is a full backup and later objects of its timeline, in the order of compareObjects. The state at the
// end of each can be restored from the elements alone, and so can each revision between the first and the last.
type chain []object

// findChains is the only definition of what can be restored. objects is of one timeline and in the order of
// compareObjects, and the caller omits those that it knows to be damaged. The chains are in the same order.
func findChains(objects []object) (chains []chain) {
	for _, next := range objects {
		// An increment continues every state from its start to its end, and so may join several chains.
		startIndex := next.startIndex
		if next.isFull() {
			startIndex = next.endIndex
		}
		first := sort.Search(len(chains), func(index int) bool { return chains[index].getLast().endIndex >= startIndex })
		if first == len(chains) {
			if next.isFull() {
				chains = append(chains, chain{next})
			}
			continue
		}
		for _, joined := range chains[first+1:] {
			chains[first] = append(chains[first], joined...)
		}
		chains = append(chains[:first], append(chains[first], next))
	}
	return chains
}

func (c chain) getLast() object { return c[len(c)-1] }

// linkObjects returns the last full backup of c, and the increments that lead from it to the end of c.
func (c chain) linkObjects() []object {
	baseIndex := len(c) - 1
	for !c[baseIndex].isFull() {
		baseIndex--
	}
	c = c[baseIndex:]
	findFirstEndingFrom := func(logIndex uint64) object {
		return c[sort.Search(len(c), func(index int) bool { return c[index].endIndex >= logIndex })]
	}
	linked := []object{findFirstEndingFrom(c.getLast().endIndex)}
	for last := linked[0]; !last.isFull(); linked = append(linked, last) {
		last = findFirstEndingFrom(last.startIndex)
	}
	slices.Reverse(linked)
	return linked
}

// checkSuccessor fails if objects shows that an increment after c was written, and is lost.
func (c chain) checkSuccessor(objects []object) error {
	index := slices.IndexFunc(objects, func(o object) bool { return o.startIndex > c.getLast().endIndex })
	if index < 0 {
		return nil
	}
	return fmt.Errorf("the increment before %s is missing, so the backups have a gap after %v", objects[index].getName(), c.getLast().getPoint())
}

// listFromFirstFull omits the increments that precede every full backup. They are expired, or were never restorable.
func listFromFirstFull(objects []object) []object {
	if index := slices.IndexFunc(objects, object.isFull); index >= 0 {
		return objects[index:]
	}
	return nil
}

// isLaterThan compares the states of two timelines. One that began later is also later if it has
// a higher revision, because the writer's clock may have gone back.
func (o object) isLaterThan(other object) bool {
	if o.timeline.getName() < other.timeline.getName() {
		return !other.isLaterThan(o)
	}
	if o.isParallelTo(other) {
		return compareObjects(o, other) > 0
	}
	return o.time.After(other.time) || o.revision > other.revision
}

// isParallelTo reports whether two Writers took o and earlier from one history, whose log indexes are a better order than the
// times of arrival. The timeline of earlier began first.
func (o object) isParallelTo(earlier object) bool {
	return o.timeline.clusterID == earlier.timeline.clusterID && earlier.time.After(o.timeline.startTime) && o.time.Sub(earlier.time).Abs() <= maxPointAge
}
