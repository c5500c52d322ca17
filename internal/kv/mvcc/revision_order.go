package mvcc

import (
	"errors"
	"slices"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// OrderBytesPerKey is the memory of a RevisionOrder for each key that existed before its compact revision.
const OrderBytesPerKey = int64(unsafe.Sizeof(changeID{}))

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
	slices.SortFunc(order.compacted, changeID.compare)
	return order, nil
}

// Len returns the number of versions.
func (o *RevisionOrder) Len() int { return o.versionCount }

// ScanLengths calls visit, with no lock held, for all versions, without their values. It reads
// only the values whose length the index lacks. The version is valid during the call.
func (o *RevisionOrder) ScanLengths(visit func(version *Version, valueLength int) error) error {
	return o.scanItems(changeID{}, o.versionCount, false, func(items []item) error {
		var version Version
		for i := range items {
			it := &items[i]
			if it.valueBytes == 0 && it.needsFetch() {
				// A value can be large, so only one is held at a time.
				if err := o.view.store.fetcher.fetchValues(items[i : i+1]); err != nil {
					return err
				}
			}
			version = it.makeVersion(nil)
			if err := visit(&version, it.estimateValueBytes()); err != nil {
				return err
			}
			it.stored = nil
		}
		return nil
	})
}

// Scan calls visit, with no lock held, for count versions from the one with revision and sequence on.
// It can hold all their values at once. The version is valid during the call.
func (o *RevisionOrder) Scan(revision int64, sequence uint32, count int, visit func(version *Version) error) error {
	return o.scanItems(changeID{revision, sequence}, count, true, func(items []item) error {
		if err := o.view.store.fetcher.fetchValues(items); err != nil {
			return err
		}
		var version Version
		var decoded []byte
		for i := range items {
			if items[i].isCompressed() {
				decoded = slices.Grow(decoded[:0], items[i].estimateValueBytes())
			}
			value, err := items[i].decodeValue(&byteBuffer{unused: decoded[:cap(decoded)]})
			if err != nil {
				return err
			}
			version = items[i].makeVersion(value)
			if err := visit(&version); err != nil {
				return err
			}
		}
		return nil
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
	index  int
	change changeID
}

// scanItems passes copies of count versions from first on to visit, in batches.
func (o *RevisionOrder) scanItems(first changeID, count int, includesValues bool, visit func([]item) error) error {
	cursor := orderCursor{change: first}
	cursor.index, _ = slices.BinarySearchFunc(o.compacted, first, changeID.compare)
	if first.revision < o.compactRevision {
		cursor.change = changeID{revision: o.compactRevision}
	}
	items := make([]item, 0, min(count, o.view.store.config.BatchKeys))
	for ; count > 0; count -= len(items) {
		var err error
		if items, err = o.copyBatch(&cursor, items[:0], min(count, cap(items)), includesValues); err == nil {
			err = visit(items)
		}
		if err != nil {
			return o.explainError(err)
		}
	}
	return nil
}

// explainError returns the cause of a failed scan.
func (o *RevisionOrder) explainError(err error) error {
	switch {
	case o.view.isClosed.Load():
		return ErrViewRevoked
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return ErrImporting // Only an import frees the values of an open view.
	}
	return err
}

func (o *RevisionOrder) copyBatch(cursor *orderCursor, items []item, count int, includesValues bool) ([]item, error) {
	x, err := o.view.beginSession(modeRead)
	defer x.end()
	for ; err == nil && len(items) < count; err = x.yieldIfDue() {
		version, err := o.findNext(&x, cursor)
		if err != nil {
			return nil, err
		}
		it := x.copyItem(version, includesValues)
		// The length of a missing value can be that of its placeholder.
		if !version.isMissing() && version.getValueLength() < minRoundedLength {
			it.valueBytes = version.getValueLength()
		}
		items = append(items, it)
	}
	return items, err
}

var errTimelineIncomplete = errors.New("mvcc: a retained version is not in the timeline")

// findNext returns the version at cursor, and advances it.
func (o *RevisionOrder) findNext(x *session, cursor *orderCursor) (*versionRecord, error) {
	if cursor.index < len(o.compacted) {
		version := x.findChange(o.compacted[cursor.index])
		if version == nil {
			return nil, errTimelineIncomplete
		}
		cursor.index++
		return version, nil
	}
	for cursor.change.revision <= o.view.revision {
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
