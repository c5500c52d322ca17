package mvcc

import (
	"cmp"
	"unsafe"
)

// rankedKey is a key with the number by which it is sorted.
type rankedKey struct {
	rank  int64
	keyID uint32
}

const rankedKeyBytes = int64(unsafe.Sizeof(rankedKey{}))

// collectByRank is collectRange for a query with a numeric sort target and far more matches
// than its limit. Only one sort of all matches selects the same tied keys as etcd.
func (x *session) collectByRank(query *rangeQuery, revision int64) (items []item, count int64, err error) {
	var matches []rankedKey
	if count, err = x.countKeys(query.keys, revision); err == nil {
		err = x.runUnlocked(func() { matches, items = make([]rankedKey, 0, count), make([]item, 0, query.limit+1) })
	}
	if err == nil {
		err = x.scanKeys(query.keys, revision, func(keyID uint32, _ []byte) bool {
			if version := x.findLiveVersion(keyID, revision); version != nil && query.matches(version) {
				matches = append(matches, rankedKey{query.getSortNumber(version), keyID})
			}
			return true
		})
	}
	if err == nil {
		err = x.runUnlocked(func() {
			sortByOrder(matches, query.sortOrder, func(a, b rankedKey) int { return cmp.Compare(a.rank, b.rank) })
		})
	}
	// The session's pin keeps the key IDs valid.
	for i := 0; err == nil && i < min(len(matches), cap(items)); i++ {
		items = append(items, x.copyResponseItem(x.findLiveVersion(matches[i].keyID, revision), query.needsValues()))
		err = x.yieldIfDue()
	}
	return items, count, err
}
