package mvcc

import (
	"cmp"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	defaultMaxChanges     = 4096
	defaultMaxChangeBytes = 4 << 20
)

// ChangeQuery selects events for ReadChanges. The limits are checked between
// revisions; zero selects a default.
type ChangeQuery struct {
	FromRevision int64
	ToRevision   int64 // inclusive; 0 means the current revision
	MaxChanges   int   // scanned changes
	MaxBytes     int   // keys and values of returned events
	// Select runs under the store's read lock, once per change in order, and
	// must not retain key or call the store. Nil selects all, without PrevKv.
	Select func(key []byte) (isSelected, needsPrevious bool)
}

// ReadChanges returns one event per selected change of the revisions
// [query.FromRevision, nextRevision). It fails with ErrGRPCCompacted if
// FromRevision is below the compact revision.
func (s *Store) ReadChanges(query ChangeQuery) (events []*mvccpb.Event, nextRevision int64, err error) {
	x, err := s.beginSession(modeRead)
	defer x.end()
	nextRevision = max(query.FromRevision, 1)
	switch {
	case err != nil:
		return nil, query.FromRevision, err
	case nextRevision < x.baseCompactRevision:
		return nil, query.FromRevision, rpctypes.ErrGRPCCompacted
	case !s.transfer.hasChangesFrom(nextRevision):
		return nil, query.FromRevision, ErrHistoryUnavailable
	}

	// An event's item is followed by the item of its previous value, if any.
	var items []item
	var hasPrevious []bool
	remainingChanges, remainingBytes := cmp.Or(query.MaxChanges, defaultMaxChanges), cmp.Or(query.MaxBytes, defaultMaxChangeBytes)
	addItem := func(version *versionRecord) {
		items = append(items, x.copyItem(version, true))
		remainingBytes -= len(items[len(items)-1].key) + items[len(items)-1].estimateValueBytes()
	}
	visit := func(version *versionRecord) {
		if version.sequence > 0 {
			remainingChanges--
		}
		isSelected, needsPrevious := true, false
		if query.Select != nil {
			isSelected, needsPrevious = query.Select(x.getKey(version.keyID))
		}
		if !isSelected {
			return
		}
		addItem(version)
		// As in etcd, the previous value is the one before the whole revision.
		var previous *versionRecord
		if needsPrevious && version.version != 1 {
			previous = x.seekRevision(version, version.modRevision-1)
		}
		hasPrevious = append(hasPrevious, previous != nil && !previous.isTombstone())
		if hasPrevious[len(hasPrevious)-1] {
			addItem(previous)
		}
	}
	lastRevision := min(x.baseRevision, cmp.Or(query.ToRevision, x.baseRevision))
	for ; nextRevision <= lastRevision && remainingChanges > 0 && remainingBytes > 0; nextRevision++ {
		remainingChanges--
		if err := x.scanRevision(nextRevision, math.MaxUint32, visit); err != nil {
			return nil, query.FromRevision, err
		}
	}
	x.unlock()

	keyValues, err := s.makeKeyValues(items, true)
	if err != nil {
		return nil, query.FromRevision, err
	}
	return makeEvents(keyValues, hasPrevious), nextRevision, nil
}

func makeEvents(keyValues []*mvccpb.KeyValue, hasPrevious []bool) []*mvccpb.Event {
	if len(hasPrevious) == 0 {
		return nil
	}
	messages := make([]mvccpb.Event, len(hasPrevious))
	events := make([]*mvccpb.Event, len(hasPrevious))
	for i := range messages {
		event := &messages[i]
		event.Kv, keyValues = keyValues[0], keyValues[1:]
		if event.Kv.Version == 0 {
			event.Type = mvccpb.Event_DELETE
		}
		if hasPrevious[i] {
			event.PrevKv, keyValues = keyValues[0], keyValues[1:]
		}
		events[i] = event
	}
	return events
}
