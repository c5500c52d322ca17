package mvcc

import (
	"cmp"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// responseItemBytes is about the memory of one key in a response, without its key and value.
	responseItemBytes = 384
	// sortItemBytes is the same for a key that is only sorted.
	sortItemBytes = int64(unsafe.Sizeof(item{}))
	// The work of copying, of also sorting, and of comparing the value of a key, besides that of visiting it.
	copyWork, sortWork, valueCompareWork = 2, 4, 8
	// MaxApplierBytes is the Cost.ApplierBytes above which a transaction must not be proposed.
	// It admits one compare of a million keys.
	MaxApplierBytes = 1 << 20 * bytesPerWork
)

// Cost is what a request needs, in the store's current state.
type Cost struct {
	// MemoryBytes estimates the memory of the sort and the response. A value that has not been
	// read since a restart counts with its stored size.
	MemoryBytes int64
	// ReadBytes is the memory of the compressed values that are read from the disk. They exist
	// once, however often the response is copied.
	ReadBytes int64
	// MinEncodedBytes is a lower bound of the encoded response.
	MinEncodedBytes int64
	// ApplierBytes is the work of the compares and ranges of a write, in bytes that take as long to copy.
	ApplierBytes int64
}

// GetTotalBytes returns the memory that the store itself allocates.
func (c Cost) GetTotalBytes() int64 { return c.MemoryBytes + c.ReadBytes }

// MeasureRange returns the cost of request without copying anything. It is zero for a request that fails
// for good. A future revision, which may exist by the time of the read, counts as the current one.
func (s *Store) MeasureRange(scratch *Scratch, request *pb.RangeRequest) Cost {
	m := meter{store: s, scratch: scratch}
	return m.measureRange(request)
}

// MeasureTxn returns the memory of the larger branch of request, and the applier's work
// for both. For a write it leaves out a branch with one operation on one key, which keeps
// ordinary writes from taking the lock. Result.MeasureResponse covers that one.
func (s *Store) MeasureTxn(scratch *Scratch, request *pb.TxnRequest) Cost {
	m := meter{store: s, scratch: scratch, isWrite: !IsReadOnly(request), request: request}
	cost := m.measureTxn(request, !m.isWrite)
	cost.ApplierBytes = m.work * bytesPerWork
	return cost
}

// MeasureDelete returns the cost of the previous values that request asks for.
func (s *Store) MeasureDelete(scratch *Scratch, request *pb.DeleteRangeRequest) Cost {
	if !request.GetPrevKv() {
		return Cost{}
	}
	return s.MeasureRange(scratch, &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd})
}

// meter measures one request.
type meter struct {
	store   *Store
	scratch *Scratch
	isWrite bool
	work    int64
	request *pb.TxnRequest
	// putKeys is nil until a range needs it.
	putKeys *putKeys
}

func (m *meter) isExcessive() bool { return m.isWrite && m.work*bytesPerWork > MaxApplierBytes }

func (m *meter) measureTxn(request *pb.TxnRequest, includesSingleKeys bool) Cost {
	for i := 0; i < len(request.Compare) && m.isWrite && !m.isExcessive(); i++ {
		m.measureCompare(request.Compare[i])
	}
	var sums [2]Cost
	for branchIndex, branch := range getBranches(request) {
		countsSingleKeys := includesSingleKeys || len(branch) > 1
		for i := 0; i < len(branch) && !m.isExcessive(); i++ {
			var part Cost
			switch variant := branch[i].GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				if countsSingleKeys || len(variant.RequestRange.GetRangeEnd()) > 0 {
					part = m.measureRange(variant.RequestRange)
				}
			case *pb.RequestOp_RequestDeleteRange:
				if countsSingleKeys || len(variant.RequestDeleteRange.GetRangeEnd()) > 0 {
					part = m.store.MeasureDelete(m.scratch, variant.RequestDeleteRange)
				}
			case *pb.RequestOp_RequestPut:
				m.work += m.store.MeasurePut(m.scratch, variant.RequestPut).ApplierBytes / bytesPerWork
				if countsSingleKeys && variant.RequestPut.GetPrevKv() {
					part = m.measureRange(&pb.RangeRequest{Key: variant.RequestPut.Key})
				}
			case *pb.RequestOp_RequestTxn:
				part = m.measureTxn(variant.RequestTxn, true)
			}
			sums[branchIndex].MemoryBytes += part.MemoryBytes
			sums[branchIndex].ReadBytes += part.ReadBytes
			sums[branchIndex].MinEncodedBytes += part.MinEncodedBytes
		}
	}
	if len(request.Compare) == 0 {
		return sums[0]
	}
	return Cost{
		MemoryBytes: max(sums[0].MemoryBytes, sums[1].MemoryBytes), ReadBytes: max(sums[0].ReadBytes, sums[1].ReadBytes),
		MinEncodedBytes: min(sums[0].MinEncodedBytes, sums[1].MinEncodedBytes),
	}
}

// measureCompare counts the keys up to the first that fails a compare of numbers, and all keys for one of values.
func (m *meter) measureCompare(request *pb.Compare) {
	comparesValues := request.Target == pb.Compare_VALUE
	if len(request.RangeEnd) == 0 && !comparesValues {
		return
	}
	x, err := m.store.beginRead(m.scratch)
	defer x.end()
	if err != nil {
		return
	}
	compare := comparison{result: request.Result, target: request.Target, number: getCompareNumber(request)}
	_ = x.scanKeys(keyrange.Range{Key: request.Key, End: request.RangeEnd}, x.baseRevision, func(keyID uint32, key []byte) bool {
		m.work += getVisitWork(key)
		version := x.findLiveVersion(keyID, x.baseRevision)
		if version != nil && comparesValues {
			m.work += valueCompareWork + version.estimateValueBytes()/bytesPerWork
		}
		return !m.isExcessive() && (version == nil || comparesValues || compare.acceptsVersion(version))
	})
}

func (v *versionRecord) estimateValueBytes() int64 {
	return int64(cmp.Or(v.getValueLength(), v.length))
}

func (v *versionRecord) countReadBytes() int64 { return int64((&item{record: *v}).countReadBytes()) }

func (m *meter) measureRange(request *pb.RangeRequest) Cost {
	if request.CountOnly && !m.isWrite {
		return Cost{}
	}
	query := makeRangeQuery(request)
	if query.isPoint() && !m.isWrite {
		read := m.store.readPoint(m.scratch, &query, true)
		defer read.release()
		return read.cost
	}
	x, err := m.store.beginRead(m.scratch)
	defer x.end()
	if err != nil {
		return Cost{}
	}
	revision, err := x.resolveRevision(min(query.revision, x.baseRevision), x.baseRevision)
	if err != nil {
		return Cost{}
	}
	// A read reserves the sort that a tie needs once it has found the tie. The applier cannot wait.
	needsSort := query.isSorted() && !query.selectsExtremum()
	if m.isWrite && query.revision > 0 {
		// The count of an earlier revision also visits the keys that have been deleted since.
		_ = x.scanKeys(query.keys, revision, func(_ uint32, key []byte) bool {
			m.work += getVisitWork(key)
			return !m.isExcessive()
		})
	} else if m.isWrite && query.selectsExtremum() {
		m.work += x.countLatest(query.keys)
	}
	if query.isCountOnly {
		return Cost{}
	}
	if m.isWrite && query.selectsExtremum() {
		_, _, needsSort, _ = x.collectExtremum(&query, revision)
	}
	cost, _ := x.measureQuery(&query, revision, needsSort)
	m.work += cost.ApplierBytes / bytesPerWork
	if query.selectsExtremum() && !needsSort {
		cost.MemoryBytes = x.findMaxItemBytes(&query, revision)
		cost.ReadBytes = min(cost.ReadBytes, cost.MemoryBytes)
	}
	if m.isWrite && !query.keys.IsSingleKey() {
		cost.MemoryBytes += m.measureOwnPuts(query.keys)
	}
	return cost
}

// findMaxItemBytes returns the memory of the largest key that query can return.
func (x *session) findMaxItemBytes(query *rangeQuery, revision int64) (maxBytes int64) {
	_ = x.scanKeys(query.keys, revision, func(keyID uint32, key []byte) bool {
		if version := x.findLiveVersion(keyID, revision); version != nil && query.matches(version) {
			itemBytes := int64(len(key) + responseItemBytes)
			if query.needsValues() {
				itemBytes += version.estimateValueBytes()
			}
			maxBytes = max(maxBytes, itemBytes)
		}
		return true
	})
	return maxBytes
}

func (x *session) measureQuery(query *rangeQuery, revision int64, needsSort bool) (cost Cost, err error) {
	scanLimit := query.getScanLimit()
	if !needsSort && query.limit > 0 {
		scanLimit = query.limit
	}
	// The read continues to one more match, which filters can put at the end of the range.
	needsNextMatch := query.hasFilters() && scanLimit < query.getScanLimit()
	var work, count, keyBytes, valueBytes, readBytes, maxItemBytes int64
	err = x.scanKeys(query.keys, revision, func(keyID uint32, key []byte) bool {
		work += getVisitWork(key)
		if version := x.findLiveVersion(keyID, revision); version != nil && query.matches(version) {
			if count == scanLimit {
				return false
			}
			var length int64
			if query.needsValues() {
				length, readBytes = version.estimateValueBytes(), readBytes+version.countReadBytes()
			}
			count, keyBytes, valueBytes = count+1, keyBytes+int64(len(key)), valueBytes+length
			maxItemBytes = max(maxItemBytes, length+responseItemBytes)
		}
		return count < scanLimit || needsNextMatch
	})
	if err != nil {
		return cost, err
	}
	work += count * copyWork
	if needsSort {
		work += count * sortWork
	}
	isTruncatedAfterSort := query.isSorted() && query.limit > 0
	if !isTruncatedAfterSort && !query.isKeysOnly {
		cost.MinEncodedBytes = keyBytes + valueBytes - count*storedHeaderBytes
	}
	cost.MemoryBytes, cost.ReadBytes, cost.ApplierBytes = keyBytes+valueBytes+count*responseItemBytes, readBytes, work*bytesPerWork
	if isTruncatedAfterSort && !query.isSortedByValue() && query.limit < count {
		cost.MemoryBytes = min(cost.MemoryBytes, keyBytes+min(count, query.getMaxItemCount())*sortItemBytes+query.limit*maxItemBytes)
		cost.ReadBytes = min(cost.ReadBytes, query.limit*maxItemBytes)
		if count >= query.getMaxItemCount() && query.sortTarget != pb.RangeRequest_KEY {
			cost.MemoryBytes += count * rankedKeyBytes
		}
	}
	return cost, nil
}

// MeasureResponse returns the memory cost of Response, which must not have been called.
func (r *Result) MeasureResponse() (cost Cost) {
	r.evaluateRepeated()
	for i := range r.steps {
		r.steps[i].measure(&cost, r.steps[i].items)
	}
	return cost
}

// measure adds the memory of items, which belong to s, to cost.
func (s *stepResult) measure(cost *Cost, items []item) {
	for i := range items {
		cost.MemoryBytes += int64(len(items[i].key) + responseItemBytes)
		if s.query == nil || s.query.needsValues() {
			cost.MemoryBytes += int64(items[i].estimateValueBytes())
			cost.ReadBytes += int64(items[i].countReadBytes())
		}
	}
}

// MeasureLeaseKeys returns the cost of GetLeaseKeys. It takes the mean length of a key from a sample.
func (s *Store) MeasureLeaseKeys(leaseID int64) (cost Cost) {
	x, _ := s.beginSession(modeInspect) // a closed store has no leases
	defer x.end()
	keyIDs := x.leases.lists[leaseID].keyIDs
	stride := len(keyIDs)/x.config.BatchKeys + 1
	for i := 0; i < len(keyIDs); i += stride {
		cost.MemoryBytes += int64(stride * (len(x.getKey(keyIDs[i])) + int(unsafe.Sizeof([]byte{}))))
	}
	return cost
}
