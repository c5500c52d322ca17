package watch

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxSelectedBuckets bounds the work of one read when many watched ranges overlap.
const maxSelectedBuckets = largeRevisionFactor * maxStepMatches

// keySelector selects the changes of one read, and keeps the buckets of each event.
type keySelector struct {
	index *index
	// The buckets of event i are buckets[offsets[i]:offsets[i+1]].
	buckets []bucketID
	offsets []int32
	// hasOmittedKeys means that the keys after the last event were not looked up.
	hasOmittedKeys bool
}

func (k *keySelector) reset(watched *index) {
	*k = keySelector{index: watched, buckets: k.buckets[:0], offsets: append(k.offsets[:0], 0)}
}

// selectKey implements mvcc.ChangeQuery.Select.
func (k *keySelector) selectKey(key []byte) (isSelected, needsPrevious bool) {
	start := len(k.buckets)
	if start > maxSelectedBuckets {
		k.hasOmittedKeys = true
		return false, false
	}
	k.buckets = k.index.appendMatches(k.buckets, key)
	if len(k.buckets) == start {
		return false, false
	}
	k.offsets = append(k.offsets, int32(len(k.buckets)))
	for _, id := range k.buckets[start:] {
		if k.index.buckets.get(id).previousCount > 0 {
			return true, true
		}
	}
	return true, false
}

func (k *keySelector) getBuckets(eventIndex int32) []bucketID {
	return k.buckets[k.offsets[eventIndex]:k.offsets[eventIndex+1]]
}

// truncatePage ends page, the result of the read, before the first revision that may have an omitted key.
func (k *keySelector) truncatePage(page *historyPage) {
	if !k.hasOmittedKeys || len(page.events) < len(k.offsets)-1 {
		return
	}
	page.nextRevision = page.events[len(page.events)-1].Kv.ModRevision
	page.events = slices.DeleteFunc(page.events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision == page.nextRevision })
	page.isNextLarge = len(page.events) == 0
}
