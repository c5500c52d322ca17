package mvcc

import (
	"errors"
	"slices"
	"unsafe"

	"steadykv.example/steadykv/internal/base/pool"
)

// OrderBytesPerKey is the memory of a RevisionOrder for each key that existed before its compact revision.
const OrderBytesPerKey = int64(unsafe.Sizeof(changeID{}))

const (
	// A scan copies at most maxOrderStepItems versions, and about orderStepBytes of keys and values, at a time.
	maxOrderStepItems = 256
	orderStepBytes    = 256 << 10
)

// RevisionOrder scans the versions of a View by revision and then sequence. It is safe for concurrent use.
type RevisionOrder struct {
	view            *View
	compactRevision int64
	// compacted has the retained versions below compactRevision, ascending. The timeline yields the others.
	compacted    []changeID
	versionCount int
}

// OrderByRevision orders the versions that are retained at compactRevision, which must be at least the view's.
// It calls pace between steps, with no lock held, and fails with its error.
func (v *View) OrderByRevision(compactRevision int64, pace func() error) (*RevisionOrder, error) {
	if !v.transfer.hasChangesFrom(compactRevision) {
		return nil, ErrHistoryUnavailable
	}
	order := &RevisionOrder{view: v, compactRevision: compactRevision}
	if compactRevision > 0 {
		order.compacted = make([]changeID, 0, v.store.Stats().Keys)
	}
	var cursor scanCursor
	for isDone := false; !isDone; {
		order.compacted = slices.Grow(order.compacted, v.store.config.BatchKeys)
		x, err := v.beginSession(modeRead)
		if limit := order.versionCount + x.config.BatchKeys; err == nil {
			isDone, err = x.scanVersions(&cursor, v.revision, compactRevision, func(_ []byte, version *versionRecord) bool {
				if version.modRevision < compactRevision {
					order.compacted = append(order.compacted, version.getChangeID())
				}
				order.versionCount++
				return order.versionCount < limit
			})
		}
		x.end()
		if err == nil {
			err = pace()
		}
		if err != nil {
			return nil, err
		}
	}
	return order, sortChanges(order.compacted, pace)
}

// Len returns the number of versions.
func (o *RevisionOrder) Len() int { return o.versionCount }

// ScanLengths calls visit, with no lock held, for all versions, without their values. It reads
// only the values whose length the index lacks. The version is valid during the call.
func (o *RevisionOrder) ScanLengths(visit func(version *Version, valueLength int) error) error {
	var version Version
	return o.scanItems(changeID{}, o.versionCount, false, func(items []item, _ *byteBuffer) error {
		if err := o.view.store.fetcher.measureValues(items); err != nil {
			return err
		}
		for i := range items {
			version = items[i].makeVersion(nil)
			if err := visit(&version, items[i].estimateValueBytes()); err != nil {
				return err
			}
		}
		return nil
	})
}

// measureValues reads the values of the items that lack valueBytes, one step at a time, and sets it.
func (f *valueFetcher) measureValues(items []item) error {
	var unmeasured []item
	var indexes []int
	for i := range items {
		if items[i].valueBytes == 0 && items[i].needsFetch() {
			unmeasured, indexes = append(unmeasured, items[i]), append(indexes, i)
		}
	}
	for len(unmeasured) > 0 {
		count := f.countStepItems(unmeasured)
		if err := f.fetchValues(unmeasured[:count]); err != nil {
			return err
		}
		for i := range count {
			items[indexes[i]].valueBytes = uint32(unmeasured[i].estimateValueBytes())
		}
		clear(unmeasured[:count])
		unmeasured, indexes = unmeasured[count:], indexes[count:]
	}
	return nil
}

// Scan calls visit, with no lock held, for count versions from the one with revision and sequence on.
// The version is valid during the call.
func (o *RevisionOrder) Scan(revision int64, sequence uint32, count int, visit func(version *Version) error) error {
	var visited Version
	return o.scanItems(changeID{revision, sequence}, count, true, func(items []item, buffer *byteBuffer) error {
		return o.view.store.fetcher.visitItems(items, buffer, func(version Version) error {
			visited = version
			return visit(&visited)
		})
	})
}

func (it *item) makeVersion(value []byte) Version {
	return Version{
		Key: it.key, Value: value, CreateRevision: it.record.createRevision, ModRevision: it.record.modRevision,
		Version: it.record.version, Lease: it.record.lease, Sequence: it.record.sequence, IsTombstone: it.record.isTombstone(),
	}
}

// orderCursor is the next version of a scan: compacted[index] or, after those, the first one from change on.
type orderCursor struct {
	index          int
	change         changeID
	includesValues bool
}

// scanItems passes copies of count versions from first on to visit, in batches. Their memory, and
// that of the buffer for further values, is valid during the call.
func (o *RevisionOrder) scanItems(first changeID, count int, includesValues bool, visit func([]item, *byteBuffer) error) error {
	cursor := orderCursor{change: first, includesValues: includesValues}
	cursor.index, _ = slices.BinarySearchFunc(o.compacted, first, changeID.compare)
	if first.revision < o.compactRevision {
		cursor.change = changeID{revision: o.compactRevision}
	}
	scratch := pool.Get(2 * orderStepBytes)
	defer scratch.Release()
	items := make([]item, 0, min(count, o.view.store.config.BatchKeys, maxOrderStepItems))
	for ; count > 0; count -= len(items) {
		buffer := byteBuffer{unused: scratch.Data[:cap(scratch.Data)]}
		var err error
		if items, err = o.copyBatch(&cursor, items[:0], min(count, cap(items)), &buffer); err == nil {
			err = visit(items, &buffer)
		}
		if err != nil {
			return o.view.explainError(err)
		}
	}
	return nil
}

// copyBatch appends at most count versions to items. buffer receives their keys and resident values.
func (o *RevisionOrder) copyBatch(cursor *orderCursor, items []item, count int, buffer *byteBuffer) ([]item, error) {
	x, err := o.view.beginSession(modeRead)
	defer x.end()
	x.buffer = *buffer
	for byteCount := 0; err == nil && len(items) < count && byteCount < orderStepBytes; err = x.yieldIfDue() {
		version, err := o.findNext(&x, cursor)
		if err != nil {
			return nil, err
		}
		it := x.copyItem(version, cursor.includesValues)
		// The length of a missing value can be that of its placeholder.
		if !version.isMissing() && version.getValueLength() < minRoundedLength {
			it.valueBytes = version.getValueLength()
		}
		items = append(items, it)
		byteCount += len(it.key)
		if cursor.includesValues {
			byteCount += int(version.length)
		}
	}
	*buffer = x.buffer
	return items, err
}

var errTimelineIncomplete = errors.New("mvcc: a retained version is not in the timeline")

// findNext returns the version at cursor, and advances it.
func (o *RevisionOrder) findNext(x *session, cursor *orderCursor) (*versionRecord, error) {
	if cursor.index < len(o.compacted) {
		if next := o.compacted[cursor.index:]; cursor.index%PrefetchGroupKeys == 0 {
			x.prefetchContents(next[:min(len(next), PrefetchGroupKeys)], true, cursor.includesValues)
		}
		version := x.findChange(o.compacted[cursor.index])
		if version == nil {
			return nil, errTimelineIncomplete
		}
		cursor.index++
		return version, nil
	}
	for cursor.change.revision <= o.view.revision {
		x.prefetchSuccessors(cursor.change, cursor.includesValues)
		if version := x.findChange(cursor.change); version != nil {
			cursor.change.sequence++
			return version, nil
		}
		cursor.change = changeID{revision: o.view.gaps.RoundUp(cursor.change.revision + 1)}
		if err := x.yieldIfDue(); err != nil {
			return nil, err
		}
	}
	return nil, errTimelineIncomplete
}
