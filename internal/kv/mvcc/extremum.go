package mvcc

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// selectsExtremum reports whether q asks for the one key with the lowest or highest
// revision or version, as every lock and election does.
func (q *rangeQuery) selectsExtremum() bool {
	return q.limit == 1 && q.sortTarget != pb.RangeRequest_KEY && !q.isSortedByValue() && q.getScanLimit() == math.MaxInt64
}

// getSortNumber returns the field of version that a numeric sort target names.
func (q *rangeQuery) getSortNumber(version *versionRecord) int64 {
	switch q.sortTarget {
	case pb.RangeRequest_VERSION:
		return version.version
	case pb.RangeRequest_CREATE:
		return version.createRevision
	default:
		return version.modRevision
	}
}

// collectExtremum is collectRange for a query that selectsExtremum, and copies only
// that key. If isTied, it returns no items, because only the sort picks the key that etcd picks.
func (x *session) collectExtremum(query *rangeQuery, revision int64) (items []item, count int64, isTied bool, err error) {
	var firstKeyID uint32
	var firstRank, matchCount int64
	err = x.scanKeys(query.keys, revision, func(keyID uint32, _ []byte) bool {
		version := x.findLiveVersion(keyID, revision)
		if version == nil {
			return true
		}
		count++
		if !query.matches(version) {
			return true
		}
		rank := query.getSortNumber(version)
		if query.sortOrder == pb.RangeRequest_DESCEND {
			rank = -rank
		}
		matchCount++
		if matchCount == 1 || rank < firstRank {
			firstKeyID, firstRank, isTied = keyID, rank, false
		} else if rank == firstRank {
			isTied = true
		}
		return true
	})
	if err != nil || matchCount == 0 || isTied {
		return nil, count, isTied, err
	}
	// The session's pin keeps firstKeyID valid. A second item only signals that there are more.
	items = itemArrays.allocate(x.buffer.scratch, int(min(matchCount, 2)))
	items[0] = x.copyResponseItem(x.findLiveVersion(firstKeyID, revision), query.needsValues())
	return items, count, false, nil
}
