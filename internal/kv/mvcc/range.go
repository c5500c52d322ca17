package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// maxSortExcess bounds the items beyond the limit that a sorted read holds.
	maxSortExcess = 1 << 16
	// maxPreallocatedItems bounds what a read allocates without counting the keys at its revision.
	maxPreallocatedItems = 1 << 14
)

// rangeQuery is a RangeRequest without the fields that the store ignores.
type rangeQuery struct {
	keys                                 keyrange.Range
	limit, revision                      int64
	minModRevision, maxModRevision       int64
	minCreateRevision, maxCreateRevision int64
	sortOrder                            pb.RangeRequest_SortOrder
	sortTarget                           pb.RangeRequest_SortTarget
	isKeysOnly, isCountOnly              bool
}

func makeRangeQuery(request *pb.RangeRequest) rangeQuery {
	return rangeQuery{
		keys:  keyrange.Range{Key: request.Key, End: request.RangeEnd},
		limit: request.Limit, revision: request.Revision,
		minModRevision: request.MinModRevision, maxModRevision: request.MaxModRevision,
		minCreateRevision: request.MinCreateRevision, maxCreateRevision: request.MaxCreateRevision,
		sortOrder: request.SortOrder, sortTarget: request.SortTarget,
		isKeysOnly: request.KeysOnly, isCountOnly: request.CountOnly,
	}
}

func (q *rangeQuery) hasFilters() bool {
	return q.minModRevision|q.maxModRevision|q.minCreateRevision|q.maxCreateRevision != 0
}

func (q *rangeQuery) isSorted() bool {
	return q.sortTarget != pb.RangeRequest_KEY || q.sortOrder == pb.RangeRequest_DESCEND
}

func (q *rangeQuery) isSortedByValue() bool { return q.sortTarget == pb.RangeRequest_VALUE }

func (q *rangeQuery) needsValues() bool { return !q.isKeysOnly || q.isSortedByValue() }

func (q *rangeQuery) matches(version *versionRecord) bool {
	return version.modRevision >= q.minModRevision && version.createRevision >= q.minCreateRevision &&
		(q.maxModRevision == 0 || version.modRevision <= q.maxModRevision) &&
		(q.maxCreateRevision == 0 || version.createRevision <= q.maxCreateRevision)
}

// getScanLimit returns the number of matches, in key order, that determine the
// result. Like etcd, a sort target without an order or filters sorts only the
// first limit+1 keys.
func (q *rangeQuery) getScanLimit() int64 {
	if q.limit <= 0 || q.limit == math.MaxInt64 || q.isSorted() && (q.sortOrder != pb.RangeRequest_NONE || q.hasFilters()) {
		return math.MaxInt64
	}
	return q.limit + 1
}

// getMaxItemCount returns the most items that collectRange holds at once.
func (q *rangeQuery) getMaxItemCount() int64 {
	if q.isSorted() && !q.isSortedByValue() && q.limit > 0 && q.limit < math.MaxInt32 {
		return min(q.getScanLimit(), 2*(q.limit+1+maxSortExcess))
	}
	return q.getScanLimit()
}

// sortByOrder uses the same unstable algorithm as etcd, so ties come out the same.
func sortByOrder[T any](elements []T, order pb.RangeRequest_SortOrder, compare func(a, b T) int) {
	if order == pb.RangeRequest_DESCEND {
		slices.SortFunc(elements, func(a, b T) int { return compare(b, a) })
	} else {
		slices.SortFunc(elements, compare)
	}
}

// sortItems sorts by a target other than the value and keeps limit+1 items.
func (q *rangeQuery) sortItems(items []item) []item {
	sortByOrder(items, q.sortOrder, func(a, b item) int {
		if q.sortTarget == pb.RangeRequest_KEY {
			return bytes.Compare(a.key, b.key)
		}
		return cmp.Compare(q.getSortNumber(&a.record), q.getSortNumber(&b.record))
	})
	if q.limit > 0 && int64(len(items)) > q.limit {
		return items[:q.limit+1]
	}
	return items
}

// checkRevision returns an error unless revision, which is positive, is
// readable when the store is at currentRevision.
func (x *session) checkRevision(revision, currentRevision int64) error {
	switch {
	case revision > currentRevision:
		return rpctypes.ErrGRPCFutureRev
	case x.isCompacted(revision):
		return rpctypes.ErrGRPCCompacted
	case !x.transfer.hasStateAt(revision):
		return ErrHistoryUnavailable
	}
	return nil
}

// resolveRevision returns the revision that a request for revision reads.
func (x *session) resolveRevision(revision, currentRevision int64) (int64, error) {
	if revision <= 0 {
		return currentRevision, nil
	}
	return revision, x.checkRevision(revision, currentRevision)
}

// collectRange copies the items of a query: one more than the limit, if there
// are more, and all of them if they are to be sorted by value.
func (x *session) collectRange(query *rangeQuery, currentRevision int64) (items []item, count int64, err error) {
	revision, err := x.resolveRevision(query.revision, currentRevision)
	if err != nil {
		return nil, 0, err
	}
	if query.isCountOnly {
		count, err = x.countKeys(query.keys, revision)
		return nil, count, err
	}
	if query.selectsExtremum() {
		if items, count, isTied, err := x.collectExtremum(query, revision); err != nil || !isTied {
			return items, count, err
		}
		if err := x.reserveSort(query, revision); err != nil {
			return nil, 0, err
		}
	}
	scanLimit := query.getScanLimit()
	sortsItems := query.isSorted() && !query.isSortedByValue()
	includeValues := query.needsValues() && (!sortsItems || query.keys.IsSingleKey())
	if query.needsValues() && !includeValues {
		x.hasUncopiedValues = true
		x.pin()
	}
	if query.keys.IsSingleKey() {
		items = itemArrays.allocate(x.buffer.scratch, 1)[:0]
	} else if !query.hasFilters() {
		if items, err = x.allocateItems(query, revision); err != nil {
			return nil, 0, err
		}
	}
	for keys, matchCount := query.keys, int64(0); ; {
		hasExcess := false
		err = x.scanKeys(keys, revision, func(keyID uint32, _ []byte) bool {
			version := x.findLiveVersion(keyID, revision)
			if version == nil {
				return true
			}
			count++
			if query.matches(version) {
				items = append(items, x.copyResponseItem(version, includeValues))
				matchCount++
				hasExcess = sortsItems && query.limit > 0 && int64(len(items))/2-maxSortExcess > query.limit
			}
			return matchCount < scanLimit && !hasExcess
		})
		if err == nil && matchCount == scanLimit {
			count, err = x.countKeys(query.keys, revision)
		}
		if err == nil && hasExcess && query.sortTarget != pb.RangeRequest_KEY {
			return x.collectByRank(query, revision)
		}
		if hasExcess {
			keys.Key = appendSuccessor(nil, items[len(items)-1].key)
		}
		if err == nil && sortsItems && len(items) > 1 {
			err = x.runUnlocked(func() { items = query.sortItems(items) })
		}
		if err != nil || !hasExcess {
			return items, count, err
		}
	}
}

// allocateItems returns room for the items of a query without filters. Growing a large
// slice would hold the lock, and delay every goroutine at the start of a collection.
func (x *session) allocateItems(query *rangeQuery, revision int64) (items []item, err error) {
	count := min(query.getMaxItemCount(), x.countLatest(query.keys))
	if count <= maxPreallocatedItems {
		return itemArrays.allocate(x.buffer.scratch, int(count))[:0], nil
	}
	if count, err = x.countKeys(query.keys, revision); err == nil {
		err = x.runUnlocked(func() { items = make([]item, 0, min(query.getMaxItemCount(), count)) })
	}
	return items, err
}

// dropExcess returns the items of collectRange whose values the response needs.
func (q *rangeQuery) dropExcess(items []item) []item {
	if q.limit > 0 && int64(len(items)) > q.limit && !q.isSortedByValue() {
		return items[:q.limit]
	}
	return items
}

// rangeResponseParts holds a RangeResponse in one allocation.
type rangeResponseParts struct {
	response pb.RangeResponse
	header   pb.ResponseHeader
}

// makeRangeResponse converts the result of collectRange. The caller holds no lock.
func (f *valueFetcher) makeRangeResponse(scratch *Scratch, query *rangeQuery, items []item, count, revision int64) (*pb.RangeResponse, error) {
	allocation := &rangeResponseArrays.allocate(scratch, 1)[0]
	response := &allocation.response
	allocation.header.Revision = revision
	response.Header, response.Count = &allocation.header, count
	response.More = query.limit > 0 && int64(len(items)) > query.limit
	keyValues, err := f.makeKeyValuesInto(scratch, query.dropExcess(items), query.needsValues())
	if err != nil {
		return nil, err
	}
	if query.isSortedByValue() {
		sortByOrder(keyValues, query.sortOrder, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Value, b.Value) })
		if response.More {
			keyValues = keyValues[:query.limit]
		}
	}
	if query.isKeysOnly && query.isSortedByValue() {
		for _, keyValue := range keyValues {
			keyValue.Value = nil
		}
	}
	response.Kvs = keyValues
	return response, nil
}

// Range executes request. The header carries only the revision.
func (s *Store) Range(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return s.RangeInto(nil, request)
}

// RangeInto is Range with the response in the memory of scratch.
func (s *Store) RangeInto(scratch *Scratch, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	query := makeRangeQuery(request)
	if query.isPoint() {
		read := s.readPoint(scratch, &query, false)
		defer read.release()
		if read.err != nil {
			return nil, read.err
		}
		return s.fetcher.makeRangeResponse(scratch, &query, read.items, read.count, read.baseRevision)
	}
	x, err := s.beginRead(scratch)
	defer x.end()
	if err != nil {
		return nil, err
	}
	items, count, err := x.collectRange(&query, x.baseRevision)
	if err != nil {
		return nil, err
	}
	x.unlock()
	return s.fetcher.makeRangeResponse(scratch, &query, items, count, x.baseRevision)
}

// RangeStream sends the result of request in chunks, all of one revision. Only
// the last chunk has Header, Count and More. Nothing is pinned while send
// blocks, so a compaction can fail the stream, as in etcd.
// keyrange.IsSingleChunk(request) must be false.
func (s *Store) RangeStream(request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	return s.RangeStreamInto(func() *Scratch { return nil }, request, send)
}

// RangeStreamInto is RangeStream with each chunk in the memory of one result of getScratch.
func (s *Store) RangeStreamInto(getScratch func() *Scratch, request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	stream := rangeStream{query: makeRangeQuery(request)}
	for {
		chunk, err := s.readStreamChunk(getScratch(), &stream)
		if err != nil {
			return err
		}
		isLast := chunk.Header != nil
		if err := send(chunk); err != nil || isLast {
			return err
		}
	}
}

// rangeStream's query advances over the keys and fixes its revision.
type rangeStream struct {
	query          rangeQuery
	headerRevision int64
	sentCount      int64
	// maxChunkKeys is the length of the longest chunk so far.
	maxChunkKeys int
}

func (s *Store) readStreamChunk(scratch *Scratch, stream *rangeStream) (*pb.RangeResponse, error) {
	x, err := s.beginRead(scratch)
	defer x.end()
	if err != nil {
		return nil, err
	}
	query := &stream.query
	stream.headerRevision = cmp.Or(stream.headerRevision, x.baseRevision)
	if query.revision, err = x.resolveRevision(query.revision, x.baseRevision); err != nil {
		return nil, err
	}
	items := itemArrays.allocate(scratch, stream.maxChunkKeys)[:0]
	chunkBytes, hasMore := 0, false
	isAtLimit := func() bool { return query.limit > 0 && stream.sentCount == query.limit }
	err = x.scanKeys(query.keys, query.revision, func(keyID uint32, key []byte) bool {
		version := x.findLiveVersion(keyID, query.revision)
		if version == nil {
			return true
		}
		hasMore = chunkBytes >= s.config.StepBytes || isAtLimit()
		if hasMore {
			query.keys.Key = bytes.Clone(key)
			return false
		}
		items = append(items, x.copyResponseItem(version, !query.isKeysOnly))
		stream.sentCount++
		chunkBytes += len(key) + versionOverheadBytes
		if !query.isKeysOnly {
			chunkBytes += items[len(items)-1].estimateValueBytes()
		}
		return true
	})
	chunk := &pb.RangeResponse{}
	if err == nil && hasMore && isAtLimit() {
		chunk.More = true
		chunk.Count, err = x.countKeys(query.keys, query.revision)
	}
	if err != nil {
		return nil, err
	}
	if !hasMore || chunk.More {
		chunk.Header = &pb.ResponseHeader{Revision: stream.headerRevision}
		chunk.Count += stream.sentCount
	}
	x.unlock()
	if !query.isKeysOnly {
		if err := s.fetcher.fetchValueLengths(items, scratch); err != nil {
			return nil, err
		}
		if count := s.countChunkItems(items); count < len(items) {
			query.keys.Key, stream.sentCount = bytes.Clone(items[count].key), stream.sentCount-int64(len(items)-count)
			items, chunk = items[:count], &pb.RangeResponse{}
		}
	}
	stream.maxChunkKeys = max(stream.maxChunkKeys, len(items))
	chunk.Kvs, err = s.fetcher.makeKeyValuesInto(scratch, items, !query.isKeysOnly)
	return chunk, err
}
