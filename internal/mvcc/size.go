package mvcc

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// responseItemBytes is about the memory of one key in a response, without its key and value.
const responseItemBytes = 256

// RangeSize is the size of the response to a RangeRequest.
type RangeSize struct {
	// MemoryBytes estimates the memory that Range needs. A value that is not
	// resident counts with its stored size.
	MemoryBytes int64
	// MinEncodedBytes is a lower bound of the encoded response.
	MinEncodedBytes int64
}

// MeasureRange returns the size of the response to request without copying
// anything. The size is zero for a request that fails.
func (s *Store) MeasureRange(request *pb.RangeRequest) (size RangeSize) {
	if request.CountOnly {
		return size
	}
	x, err := s.beginSession(modeRead)
	defer x.end()
	if err != nil {
		return size
	}
	query := makeRangeQuery(request)
	revision, err := x.resolveRevision(query.revision, x.baseRevision)
	if err != nil {
		return size
	}
	isTruncatedAfterSort := query.isSorted() && query.limit > 0
	scanLimit := query.getScanLimit()
	// Any key is as good an estimate for an extremum as the mean, which would need a scan.
	if !query.isSorted() && scanLimit != math.MaxInt64 || query.selectsExtremum() {
		scanLimit = query.limit
	}
	var count, keyBytes, valueBytes int64
	err = x.scanKeys(query.keys, func(keyID uint32, key []byte) bool {
		if version := x.findLiveVersion(keyID, revision); version != nil && query.matches(version) {
			count, keyBytes = count+1, keyBytes+int64(len(key))
			if query.needsValues() {
				measured := item{record: *version, stored: x.getResidentValue(version)}
				valueBytes += int64(measured.estimateValueBytes())
			}
		}
		return count < scanLimit
	})
	if err != nil || count == 0 {
		return size
	}
	if !isTruncatedAfterSort && !query.isKeysOnly {
		size.MinEncodedBytes = keyBytes + valueBytes - count*storedHeaderBytes
	}
	size.MemoryBytes = keyBytes + valueBytes + count*responseItemBytes
	if isTruncatedAfterSort && !query.isSortedByValue() && query.limit < count {
		size.MemoryBytes = size.MemoryBytes / count * query.limit
	}
	return size
}
