package mvcc

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	defaultMaxChanges     = 4096
	defaultMaxChangeBytes = 4 << 20
	// maxListedKeys bounds the keys whose chains one query follows.
	maxListedKeys = 4096
	// maxVisitedKeys bounds ChangeQuery.MaxRangeKeys. A key without a change costs only its visit.
	maxVisitedKeys = 1 << 16
	// windowDivisor shortens the revisions of a query whose keys have too many changes.
	windowDivisor = 4
)

// ErrLargeRevision means that the first revision of a ChangeQuery exceeds its limits for one revision.
var ErrLargeRevision = errors.New("the revision has too many events for one read")

// ChangeQuery selects events for ReadChanges. The limits are checked between
// revisions; zero selects a default.
type ChangeQuery struct {
	FromRevision int64
	ToRevision   int64 // inclusive; 0 means the current revision
	MaxChanges   int   // scanned changes
	MaxBytes     int   // keys and values of returned events
	// The result ends before a revision whose events exceed MaxRevisionEvents or MaxRevisionBytes, unless that is zero.
	MaxRevisionEvents, MaxRevisionBytes int
	// Sequence, unless nil, makes the limits apply between changes. It is the position of the
	// first change in FromRevision, and is set to that of the next one in nextRevision.
	Sequence *uint32
	// Select may run under the store's read lock. It runs once per change in order, and
	// must not retain key or call the store. Nil selects all, without PrevKv.
	Select func(key []byte) (isSelected, needsPrevious bool)
	// Prefetch, unless nil, may receive up to PrefetchGroupKeys keys before Select does. It must not retain them.
	Prefetch func(keys [][]byte)
	// Ranges, which may overlap, is an optional promise that Select accepts only
	// keys in them. If they hold few keys, the changes of others are not scanned.
	Ranges []keyrange.Range
	// MaxRangeKeys, if positive, forbids a scan. If Ranges hold more keys, or
	// too many changed keys for one query, nextRevision is FromRevision.
	MaxRangeKeys int64
	// IncludesCompacted reads below the compact revision as long as that
	// history has not been discarded. See RetainHistory.
	IncludesCompacted bool
	// IsTail marks the queries of the one reader that follows the applier, and must not be combined with
	// Sequence. They take the newest revisions from the change ring, and free those below FromRevision in it.
	IsTail bool
	// WaitsForDisk waits for a slow disk if no peer supplies a value. Otherwise the query fails after FirstReadTimeout.
	WaitsForDisk bool
	// OnLostValue, unless nil, keeps a value that is corrupted on every member from
	// failing the query. It receives each such Kv or PrevKv, whose Value is unset.
	OnLostValue func(*mvccpb.KeyValue, *ValueError)
	// Buffer, unless nil, holds the events and the key of a ValueError, which are then
	// valid until its next use.
	Buffer *ChangeBuffer
}

// ReadChanges returns one event per selected change of the revisions
// [query.FromRevision, nextRevision). It fails with ErrGRPCCompacted if
// FromRevision is below the compact revision. It crosses a RevisionGap like one revision
// without a change, also from inside it.
func (s *Store) ReadChanges(query ChangeQuery) (events []*mvccpb.Event, nextRevision int64, err error) {
	reader := changeReader{
		ChangeBuffer: query.Buffer, selectKey: query.Select, splitsRevisions: query.Sequence != nil,
		maxRevisionEvents: cmp.Or(query.MaxRevisionEvents, math.MaxInt), maxRevisionBytes: cmp.Or(query.MaxRevisionBytes, math.MaxInt),
		nextRevision:     max(query.FromRevision, 1),
		remainingChanges: cmp.Or(query.MaxChanges, defaultMaxChanges),
		remainingBytes:   cmp.Or(query.MaxBytes, defaultMaxChangeBytes),
	}
	reader.maxBytes = reader.remainingBytes
	if reader.splitsRevisions {
		reader.nextSequence = *query.Sequence
	}
	if reader.ChangeBuffer == nil {
		reader.ChangeBuffer = &ChangeBuffer{}
	}
	if reader.selectKey == nil {
		reader.selectKey = func([]byte) (isSelected, needsPrevious bool) { return true, false }
	}
	reader.session = session{Store: s, buffer: byteBuffer{unused: reader.recycle()}}
	defer reader.end()
	reader.lastRevision = min(s.Revision(), cmp.Or(query.ToRevision, latestRevision))
	if !query.IsTail || !reader.collectFromRing(query.Prefetch) {
		err = reader.collect(&query)
	}
	if err == nil {
		reader.unlock()
		events, err = reader.makeEvents(query.WaitsForDisk, query.OnLostValue)
	}
	reader.usedBytes = reader.buffer.totalBytes
	if err != nil {
		return nil, query.FromRevision, err
	}
	if reader.splitsRevisions {
		*query.Sequence = reader.nextSequence
	} else if reader.isNextLarge && reader.nextRevision == query.FromRevision {
		return nil, query.FromRevision, ErrLargeRevision
	}
	return events, reader.nextRevision, nil
}

// changeReader collects the items of one ChangeQuery.
type changeReader struct {
	session
	*ChangeBuffer
	gaps                                RevisionGaps
	selectKey                           func(key []byte) (isSelected, needsPrevious bool)
	nextRevision, lastRevision          int64
	remainingChanges, remainingBytes    int
	maxBytes                            int
	nextSequence                        uint32
	splitsRevisions, isNextLarge        bool
	maxRevisionEvents, maxRevisionBytes int
	// start is the state before the first change of the current revision.
	start revisionStart
}

type revisionStart struct {
	revision                              int64
	itemCount, eventCount, remainingBytes int
}

// collect reads the index. It returns with the store locked.
func (r *changeReader) collect(query *ChangeQuery) (err error) {
	buffer := r.buffer
	if query.MaxRangeKeys > 0 { // Resumed watches make thousands of such short reads.
		r.session, err = r.beginIdleRead()
	} else {
		r.session, err = r.beginSession(modeRead)
	}
	if err != nil {
		return err
	}
	r.buffer, r.gaps = buffer, r.RevisionGaps()
	isComplete := r.transfer.hasChangesFrom(r.nextRevision)
	if r.nextRevision < r.baseCompactRevision {
		if !query.IncludesCompacted || !isComplete || r.nextRevision < r.retention.bumpedRevision.Load() {
			return rpctypes.ErrGRPCCompacted
		}
		r.baseCompactRevision, r.isPinned = r.nextRevision, true
		if !r.retention.addPin(r.nextRevision) {
			return rpctypes.ErrGRPCCompacted
		}
	}
	if !isComplete {
		return ErrHistoryUnavailable
	}
	maxKeys := cmp.Or(query.MaxRangeKeys, min(r.gaps.CountRevisions(r.nextRevision, r.lastRevision), maxListedKeys))
	if r.splitsRevisions && r.findChange(changeID{r.nextRevision, maxListedKeys}) != nil {
		maxKeys = maxListedKeys
	}
	newestVersions, isListed, err := r.listNewestVersions(query.Ranges, maxKeys)
	switch {
	case isListed:
		return r.collectListed(newestVersions)
	case err != nil || query.MaxRangeKeys > 0:
		return err
	}
	for ; r.nextRevision <= r.lastRevision && r.remainingChanges > 0 && r.remainingBytes > 0; r.nextRevision, r.nextSequence = r.nextRevision+1, 0 {
		r.nextRevision = min(r.gaps.RoundUp(r.nextRevision), r.lastRevision)
		if r.nextRevision%PrefetchGroupKeys == 0 {
			r.prefetchRevisions(r.nextRevision, min(r.nextRevision+PrefetchGroupKeys-1, r.lastRevision))
		}
		if isComplete, err := r.scanChanges(changeID{r.nextRevision, r.nextSequence}, r.visitChange); !isComplete {
			return err
		}
		r.remainingChanges--
	}
	return nil
}

// listNewestVersions returns the newest version from nextRevision to lastRevision
// of each key in ranges, unless they hold more than maxKeys keys. The session's pin
// keeps these versions valid across yields.
func (r *changeReader) listNewestVersions(ranges []keyrange.Range, maxKeys int64) (versions []*versionRecord, isListed bool, err error) {
	remainingKeys := min(maxKeys, maxVisitedKeys)
	if len(ranges) == 0 || int64(len(ranges)) > remainingKeys || r.lastRevision < r.nextRevision {
		return nil, false, nil
	}
	for _, keys := range ranges {
		// A count takes two descents of the tree, so it waits until the range has shown several keys.
		countedAtKeys := remainingKeys - maxProbedKeys
		err := r.scanKeys(keys, r.nextRevision-1, func(keyID uint32, _ []byte) bool {
			if remainingKeys == countedAtKeys && r.countLatest(keys) > remainingKeys+maxProbedKeys {
				remainingKeys = 0
			}
			if version := r.seekRevision(r.getLatest(keyID), r.lastRevision); version != nil && version.modRevision >= r.nextRevision {
				versions = append(versions, version)
			}
			remainingKeys--
			return remainingKeys >= 0 && len(versions) <= maxListedKeys
		})
		if err != nil || remainingKeys < 0 || len(versions) > maxListedKeys {
			return nil, false, err
		}
	}
	return versions, true, nil
}

// listChanges returns the changes from nextRevision to lastRevision in the chains
// that start at newestVersions. A chain leads from new to old, so the oldest changes
// are found by lowering lastRevision whenever there are more than remainingChanges.
func (r *changeReader) listChanges(newestVersions []*versionRecord) (changes []changeID, err error) {
	firstRevision := r.gaps.RoundUp(r.nextRevision)
	for _, version := range newestVersions {
		for ; ; version = r.getPrevious(version) {
			version = r.seekRevision(version, r.lastRevision)
			if version == nil || version.modRevision < r.nextRevision {
				break
			}
			changes = append(changes, version.getChangeID())
			for len(changes) > r.remainingChanges && r.lastRevision > firstRevision {
				r.lastRevision = r.gaps.AddRevisions(firstRevision, r.gaps.CountRevisions(firstRevision, r.lastRevision)/windowDivisor)
				changes = slices.DeleteFunc(changes, func(change changeID) bool { return change.revision > r.lastRevision })
			}
			if err := r.yieldIfDue(); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(changes, changeID.compare)
	return slices.Compact(changes), nil
}

func (r *changeReader) collectListed(newestVersions []*versionRecord) error {
	changes, err := r.listChanges(newestVersions)
	if err != nil {
		return err
	}
	firstIndex, _ := slices.BinarySearchFunc(changes, changeID{r.nextRevision, r.nextSequence}, changeID.compare)
	for _, change := range changes[firstIndex:] {
		if !r.visitChange(r.findChange(change)) {
			return nil
		}
		if err := r.yieldIfDue(); err != nil {
			return err
		}
	}
	r.nextRevision, r.nextSequence = r.lastRevision+1, 0
	return nil
}

// visitChange adds the next change. At a limit, it sets the position of the next query instead, and returns false.
func (r *changeReader) visitChange(version *versionRecord) bool {
	if !r.beginChange(version) {
		return false
	}
	r.addChange(version)
	return r.endChange(version)
}

// beginChange applies the limits of the query before a change is added.
func (r *changeReader) beginChange(version *versionRecord) bool {
	isNewRevision := version.modRevision != r.start.revision
	if r.splitsRevisions && r.remainingChanges <= 0 || (r.splitsRevisions || isNewRevision) && r.remainingBytes <= 0 {
		r.nextRevision, r.nextSequence = version.modRevision, version.sequence
		return false
	}
	if isNewRevision {
		r.start = revisionStart{version.modRevision, len(r.items), len(r.hasPrevious), r.remainingBytes}
	}
	return true
}

// endChange removes the revision of the added change if that exceeds the limits for one revision.
func (r *changeReader) endChange(version *versionRecord) bool {
	r.isNextLarge = !r.splitsRevisions && (len(r.hasPrevious)-r.start.eventCount > r.maxRevisionEvents || r.start.remainingBytes-r.remainingBytes > r.maxRevisionBytes)
	if r.isNextLarge {
		r.items, r.hasPrevious = slices.Delete(r.items, r.start.itemCount, len(r.items)), r.hasPrevious[:r.start.eventCount]
		r.nextRevision = version.modRevision
	}
	return !r.isNextLarge
}

func (r *changeReader) addChange(version *versionRecord) {
	if version.sequence > 0 {
		r.remainingChanges--
	}
	isSelected, needsPrevious := r.selectKey(r.getKey(version.keyID))
	if !isSelected {
		r.verifyVersion(version)
		return
	}
	r.addItem(r.copyItem(version, true))
	var previous *versionRecord
	if needsPrevious {
		previous = r.findEventPrevious(version)
	}
	r.hasPrevious = append(r.hasPrevious, previous != nil)
	if previous != nil {
		r.addItem(r.copyItem(previous, true))
	}
}

// findEventPrevious returns the PrevKv of the event of version, or nil. As in etcd, it is the value before the whole revision.
func (x *index) findEventPrevious(version *versionRecord) *versionRecord {
	if version.version == 1 {
		return nil
	}
	previous := x.seekRevision(version, version.modRevision-1)
	if previous == nil || previous.isTombstone() {
		return nil
	}
	return previous
}

func (r *changeReader) addItem(added item) {
	r.items = append(r.items, added)
	r.remainingBytes -= len(added.key) + added.estimateValueBytes()
}
