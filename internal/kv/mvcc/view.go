package mvcc

import (
	"bytes"
	"cmp"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// View is the store's content at one revision. It keeps TrimStep from freeing
// that content, so it must be closed.
type View struct {
	store           *Store
	revision        int64
	compactRevision int64
	hash, epoch     uint64
	transfer        transferState
	gaps            RevisionGaps
	isClosed        atomic.Bool
	// changesOpenTime is zero unless the view is that of a ChangeSeries.
	changesOpenTime time.Time
}

// OpenView returns a view of the current revision in constant time. Call it
// between applies to pair it with a log position.
func (s *Store) OpenView() *View {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	view := &View{store: s, revision: s.Revision(), compactRevision: s.CompactRevision(), hash: s.publishedHash, epoch: s.epoch, transfer: s.transfer.transferState, gaps: s.RevisionGaps()}
	s.retention.addPin(view.compactRevision)
	s.retention.setRevocable(view, true)
	return view
}

// Revision returns the store's revision when the view was opened.
func (v *View) Revision() int64 { return v.revision }

// CompactRevision returns the store's compact revision when the view was opened.
func (v *View) CompactRevision() int64 { return v.compactRevision }

// Hash returns the store's hash when the view was opened.
func (v *View) Hash() uint64 { return v.hash }

// Close releases the view. It may be called more than once.
func (v *View) Close() {
	if !v.isClosed.Swap(true) {
		v.store.retention.removePin(v.compactRevision)
		v.store.retention.setRevocable(v, false)
	}
}

// beginSession is Store.beginSession at the view's revision.
func (v *View) beginSession(mode sessionMode) (session, error) {
	x, _ := v.store.beginSession(mode)
	x.baseRevision, x.baseCompactRevision, x.baseEpoch = v.revision, v.compactRevision, v.epoch
	if mode == modeRead && v.transfer.isImporting {
		return x, ErrImporting
	}
	// The view may be closed at any moment, so the session's own pin precedes the check.
	x.pin()
	if v.isClosed.Load() {
		return x, ErrViewRevoked
	}
	return x, x.checkStore()
}

// scanCursor is a position in a scan of versions by key and then newest first. The
// zero value is the start.
type scanCursor struct {
	// key is the next key, or the current one if newer is set.
	key []byte
	// newer is the last version of key that the scan has passed.
	newer changeID
}

func (c scanCursor) isEqual(other scanCursor) bool {
	return bytes.Equal(c.key, other.key) && c.newer == other.newer
}

// getFirstVersion returns the first version of keyID that follows cursor and
// is at or below revision, or nil.
func (x *session) getFirstVersion(cursor *scanCursor, keyID uint32, revision, compactRevision int64) *versionRecord {
	if cursor.newer == (changeID{}) || !bytes.Equal(x.getKey(keyID), cursor.key) {
		return x.seekRevision(x.getLatest(keyID), revision)
	}
	if newer := x.findChange(cursor.newer); newer != nil && newer.modRevision >= compactRevision {
		return x.getPrevious(newer)
	}
	return nil
}

// scanVersions calls visit for the versions up to revision that are retained at
// compactRevision, until it returns false. It advances cursor and reports
// whether it reached the end. It can yield in the middle of a long chain.
func (x *session) scanVersions(cursor *scanCursor, revision, compactRevision int64, visit func(key []byte, version *versionRecord) bool) (isDone bool, err error) {
	for {
		isStopped := false
		isDone = x.tree.ascend(cursor.key, func(keyID uint32) bool {
			key := x.getKey(keyID)
			for version := x.getFirstVersion(cursor, keyID, revision, compactRevision); version != nil; version = x.getPrevious(version) {
				x.verifyVersion(version)
				isCompacted := version.modRevision < compactRevision
				if isCompacted && version.isTombstone() {
					break
				}
				isStopped = !visit(key, version)
				if isStopped || x.addWork() {
					*cursor = scanCursor{key: bytes.Clone(key), newer: version.getChangeID()}
					return false
				}
				if isCompacted {
					break
				}
			}
			if x.addWork() {
				*cursor = scanCursor{key: appendSuccessor(nil, key)}
				return false
			}
			return true
		})
		if isDone || isStopped {
			return isDone, nil
		}
		if err := x.yield(); err != nil {
			return false, err
		}
	}
}

// Version is one put or delete of a key. A tombstone has only Key,
// ModRevision and Sequence.
type Version struct {
	Key, Value                                  []byte
	CreateRevision, ModRevision, Version, Lease int64
	Sequence                                    uint32 // order within ModRevision
	IsTombstone                                 bool
}

// ScanVersions calls visit, with no lock held, for the view's versions ordered
// by key and then revision: all retained ones if includeHistory, or else the
// live keys. visit may keep the slices.
func (v *View) ScanVersions(includeHistory bool, visit func(Version) error) error {
	if includeHistory {
		return v.ScanVersionsFrom(v.compactRevision, visit)
	}
	return v.ScanVersionsFrom(v.revision+1, visit)
}

// GetHistoryStart returns the compact revision or, if a backfill is pending, the
// revision from which the view's history is complete. That can be Revision()+1.
func (v *View) GetHistoryStart() int64 {
	if v.transfer.hasChangesFrom(v.compactRevision) {
		return v.compactRevision
	}
	return v.transfer.cutoverRevision + 1
}

// FindReadableHistoryStart is GetHistoryStart, raised past each superseded value that
// is known to be corrupted and that no peer supplies. It may block on the peers.
// lostValues are the current values that are known to be corrupted on every member, in key order.
func (v *View) FindReadableHistoryStart() (start int64, lostValues []*ValueError, err error) {
	var cursor scanCursor
	start = v.GetHistoryStart()
	for isDone := v.store.corruptedCount.Load() == 0; !isDone; {
		var items []item
		x, err := v.beginSession(modeRead)
		if size := 0; err == nil {
			isDone, err = x.scanVersions(&cursor, v.revision, start, func(_ []byte, version *versionRecord) bool {
				if version.isMissing() {
					items, size = append(items, x.copyItem(version, false)), size+int(version.length)
				}
				return size < x.config.StepBytes
			})
		}
		x.end()
		if err == nil {
			err = v.store.fetcher.fetchAvailableValues(items, &byteBuffer{})
		}
		if err != nil {
			return 0, nil, err
		}
		for i := range items {
			if !items[i].needsFetch() {
				continue
			}
			if value := v.store.fetcher.newValueError(&items[i], ErrCorrupted); value.SupersededAt != 0 && value.SupersededAt <= v.revision {
				start = max(start, value.SupersededAt+1)
			} else if value.IsLost {
				lostValues = append(lostValues, value)
			}
		}
	}
	return start, lostValues, nil
}

// countStepItems returns how many of items, at least one, make up one step.
func (f *valueFetcher) countStepItems(items []item) (count int) {
	for size := 0; count < len(items) && size < f.store.config.StepBytes; count++ {
		size += int(items[count].record.length)
	}
	return count
}

// HistoryHash is the result of HashKV.
type HistoryHash struct {
	Hash                                    uint32
	HashRevision, CompactRevision, Revision int64
}

// HashKV hashes the retained history up to revision; 0 means the current one.
// It reads no values: their digests are in the index.
func (s *Store) HashKV(revision int64) (HistoryHash, error) { return s.HashKVInto(nil, revision) }

// HashKVInto is HashKV under the Governor of scratch.
func (s *Store) HashKVInto(scratch *Scratch, revision int64) (HistoryHash, error) {
	x, err := s.beginRead(scratch)
	defer x.end()
	revision = cmp.Or(revision, x.baseRevision)
	switch {
	case err != nil:
		return HistoryHash{}, err
	case revision > 0 && x.isCompacted(revision):
		return HistoryHash{}, rpctypes.ErrGRPCCompacted
	case revision > x.baseRevision:
		return HistoryHash{}, rpctypes.ErrGRPCFutureRev
	case !s.transfer.hasChangesFrom(x.baseCompactRevision):
		return HistoryHash{}, ErrHistoryUnavailable
	}
	var sum uint64
	_, err = x.scanVersions(&scanCursor{}, revision, x.baseCompactRevision, func(key []byte, version *versionRecord) bool {
		sum += version.computeHash(key)
		return true
	})
	return HistoryHash{Hash: uint32(sum ^ sum>>32), HashRevision: revision, CompactRevision: x.baseCompactRevision, Revision: x.baseRevision}, err
}
