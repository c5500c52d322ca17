package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"runtime"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// minBatchWork is the work that a scan does before it yields to the applier.
	minBatchWork = 16
	// A scan that has yielded lets the applier hold the lock for maxDeferredRevisions, but at most maxDeferredHolds
	// times. Its next batch is larger by one unit of work for each of those revisions.
	maxDeferredRevisions = 128
	maxDeferredHolds     = 16
	// maintenanceWorkFactor raises that for background work, relative to the applier's
	// latest batch. Trimming must keep up with an applier that has large entries, and
	// an applier that takes the lock for each small entry must not wait long for it.
	maintenanceWorkFactor = 2
	// bytesPerWork converts copied bytes to units of work, one of which is
	// about the cost of visiting a key.
	bytesPerWork = 1024
	// maxApplyCopyBytes and maxReadCopyBytes bound the values that the applier and
	// a reader copy for one response. makeKeyValues fetches the others.
	maxApplyCopyBytes = 1 << 20
	maxReadCopyBytes  = 32 << 10

	latestRevision = math.MaxInt64
)

// sessionMode selects a session's lock and what it tolerates.
type sessionMode uint8

const (
	// modeRead holds the read lock and fails during an import.
	modeRead sessionMode = iota
	// modeApply holds the write lock, with priority, and fails during an import.
	modeApply
	// modeInspect holds the read lock and works during an import.
	modeInspect
	// modeMaintain holds Store.layoutMutex and the write lock, and works during an import.
	modeMaintain
)

// session is one operation's hold on the store. It releases the lock between
// batches, and then pins what was readable when it began.
type session struct {
	*Store
	mode sessionMode
	// baseRevision, baseCompactRevision and baseEpoch are the store's at the start.
	baseRevision        int64
	baseCompactRevision int64
	baseEpoch           uint64
	isLocked, isPinned  bool
	work                int
	buffer              byteBuffer
	// earlierWork is the work of the holds of the lock before the latest.
	earlierWork int64
	// deferredRevisions were applied during the last yield.
	deferredRevisions int
	// isPoint marks the session of a pointRead, which does not own the lock and never yields.
	isPoint bool
	// hasUncopiedValues is set once the session has left a value to makeKeyValues.
	hasUncopiedValues bool
	// firstHidden, unless it is zero, hides that change and the later ones of its revision.
	firstHidden changeID
	// foundKeyID is the last result of findKeyAgain. The key may have been freed since.
	foundKeyID uint32
}

// beginSession locks the store. The caller must call end, even after an error.
func (s *Store) beginSession(mode sessionMode) (session, error) {
	x := session{Store: s, mode: mode}
	x.lock()
	err := x.captureBase()
	return x, err
}

func (x *session) captureBase() error {
	x.baseRevision, x.baseCompactRevision, x.baseEpoch = x.GetAppliedRevision(), x.CompactRevision(), x.epoch
	return x.checkStore()
}

func (x *session) checkStore() error {
	if x.isClosed {
		return rpctypes.ErrGRPCStopped
	}
	if x.mode <= modeApply && (x.transfer.isImporting || x.epoch != x.baseEpoch) {
		return ErrImporting
	}
	return nil
}

func (x *session) lock() {
	switch x.mode {
	case modeRead, modeInspect:
		x.mutex.RLock()
	case modeMaintain:
		x.layoutMutex.Lock()
		// Writers are not served in order, so this one could starve the applier.
		for x.isApplyWaiting.Load() {
			runtime.Gosched()
		}
		x.mutex.Lock()
	case modeApply:
		if x.keptLockWork > 0 {
			x.isLocked, x.work, x.keptLockWork = true, x.keptLockWork, 0
			return
		}
		if !x.mutex.TryLock() {
			x.isApplyWaiting.Store(true)
			x.mutex.Lock()
			x.isApplyWaiting.Store(false)
		}
	}
	x.isLocked, x.earlierWork, x.work = true, x.getTotalWork(), 0
}

func (x *session) getTotalWork() int64 { return x.earlierWork + int64(x.work) }

func (x *session) unlock() {
	if !x.isLocked {
		return
	}
	x.isLocked = false
	switch x.mode {
	case modeRead, modeInspect:
		x.mutex.RUnlock()
	case modeMaintain:
		x.mutex.Unlock()
		x.layoutMutex.Unlock()
	case modeApply:
		x.publishApplied()
		x.mutex.Unlock()
	}
}

func (x *session) end() {
	x.unlock()
	if x.isPinned {
		x.isPinned = false
		x.retention.removePin(x.baseCompactRevision)
	}
}

func (x *session) pin() {
	if !x.isPinned {
		x.isPinned = true
		x.retention.addPin(x.baseCompactRevision)
	}
}

// runUnlocked calls function with the lock released.
func (x *session) runUnlocked(function func()) error {
	x.pin()
	x.unlock()
	function()
	x.lock()
	return x.checkStore()
}

// addWork counts one unit of work and reports whether the batch is complete.
func (x *session) addWork() (isBatchComplete bool) {
	x.work++
	minWork := minBatchWork + x.deferredRevisions
	if x.mode >= modeInspect {
		minWork = max(minWork, maintenanceWorkFactor*max(x.lastApplyWork, 2*x.deferredRevisions))
	}
	return x.work >= x.config.BatchKeys || x.work >= minWork && x.isApplyWaiting.Load()
}

// yield lets other goroutines take the lock, and the Governor delay or end the session.
func (x *session) yield() (err error) {
	startRevision := x.Revision()
	lockErr := x.runUnlocked(func() {
		if governor := x.getGovernor(); governor != nil {
			err = governor.PaceScan(x.work)
		}
		if x.mode == modeRead || x.mode == modeInspect {
			x.deferToApplier(startRevision)
		}
	})
	x.deferredRevisions = int(min(max(x.Revision()-startRevision, 0), maxDeferredRevisions))
	return cmp.Or(lockErr, err)
}

// deferToApplier returns once the lock is free or the store has advanced by maxDeferredRevisions. Each turn of a
// reader costs the applier two waits for the scheduler, which exceeded the time of a small entry.
func (s *Store) deferToApplier(startRevision int64) {
	for i := 0; i < maxDeferredHolds && s.Revision()-startRevision < maxDeferredRevisions; i++ {
		if s.mutex.TryRLock() {
			s.mutex.RUnlock()
			return
		}
		s.mutex.runShortRead(func() {})
	}
}

// yieldIfDue counts one unit of work and yields if the batch is complete.
func (x *session) yieldIfDue() error {
	if x.addWork() && !x.isPoint {
		return x.yield()
	}
	return nil
}

// findKeyAgain is findKey, and needs no lookup for the key of its last call, as in a compare-and-swap.
func (x *session) findKeyAgain(key []byte) uint32 {
	if id := x.foundKeyID; id == 0 || x.isClosed || x.keys.get(id).latestID == 0 || !bytes.Equal(x.getKey(id), key) {
		x.foundKeyID = x.findKey(key)
	}
	return x.foundKeyID
}

// scanKeys calls visit for the keys in keys, live or not, until it returns false. It omits most of those
// whose latest version is a tombstone at or below revision. visit must not yield or change the tree.
func (x *session) scanKeys(keys keyrange.Range, revision int64, visit func(keyID uint32, key []byte) bool) error {
	if keys.IsSingleKey() {
		if keyID := x.findKeyAgain(keys.Key); keyID != 0 {
			visit(keyID, keys.Key)
		}
		return x.yieldIfDue()
	}
	if revision == x.firstHidden.revision {
		revision-- // A tombstone of that revision may be hidden.
	}
	start, isUnbounded := keys.Key, keys.IsUnbounded()
	var resumeKey []byte
	for {
		isPaused := false
		x.tree.ascendBelow(&x.tree.root, start, revision, func(keyID uint32) bool {
			key := x.getKey(keyID)
			if !isUnbounded && bytes.Compare(key, keys.End) >= 0 {
				x.verifyComparedKey(keyID, len(keys.End))
				return false
			}
			x.verifyKey(keyID)
			x.work += len(key) / bytesPerWork
			if !visit(keyID, key) {
				return false
			}
			isPaused = x.addWork()
			if isPaused {
				resumeKey = appendSuccessor(resumeKey[:0], key)
			}
			return !isPaused
		})
		if !isPaused {
			return nil
		}
		if err := x.yield(); err != nil {
			return err
		}
		start = resumeKey
	}
}

// appendSuccessor appends the smallest key that is greater than key.
func appendSuccessor(destination, key []byte) []byte {
	return append(append(destination, key...), 0)
}

// makeOpenRange selects every key from start on.
func makeOpenRange(start []byte) keyrange.Range { return keyrange.Range{Key: start, End: []byte{0}} }

// scanRevision calls visit for the changes of revision, in order. The
// revision's history must be complete.
func (x *session) scanRevision(revision int64, visit func(*versionRecord)) error {
	_, err := x.scanChanges(changeID{revision: revision}, func(version *versionRecord) bool {
		visit(version)
		return true
	})
	return err
}

// scanChanges is scanRevision from the change first on, until visit returns false.
func (x *session) scanChanges(first changeID, visit func(*versionRecord) bool) (isComplete bool, err error) {
	for change := first; ; change.sequence++ {
		if change.sequence > 0 && change.sequence%deleteGroupKeys == 0 {
			x.prefetchChangedKeys(change)
		}
		version := x.findChange(change)
		if version == nil || !visit(version) {
			return version == nil, nil
		}
		if err := x.yieldIfDue(); err != nil {
			return false, err
		}
	}
}

// byteBuffer hands out slices of chunks that double in size, so that a response
// takes few allocations and a small one wastes nothing.
type byteBuffer struct {
	unused     []byte
	totalBytes int
	// scratch supplies the chunks.
	scratch *Scratch
}

const maxBufferChunkBytes = 1 << 20

// reserve makes the next allocations, of size bytes in total, share a chunk.
func (b *byteBuffer) reserve(size int) {
	if len(b.unused) < size {
		b.unused = b.scratch.AllocateBytes(max(size, min(b.totalBytes, maxBufferChunkBytes)))
	}
}

func (b *byteBuffer) allocate(size int) []byte {
	b.reserve(size)
	allocation := b.unused[:size:size]
	b.unused = b.unused[size:]
	b.totalBytes += size
	return allocation
}

func (b *byteBuffer) clone(data []byte) []byte {
	allocation := b.allocate(len(data))
	copy(allocation, data)
	return allocation
}

// item is a copy of a version that is valid without the lock.
type item struct {
	record versionRecord
	key    []byte
	// stored is nil if the value is empty or has not been fetched.
	stored []byte
	// valueBytes is the uncompressed size if that is known exactly, as after decoding.
	valueBytes uint32
	// isDecoded means that the value is in a response. stored is then nil.
	isDecoded bool
}

// copyItem copies version, with its value if includeValue and it is resident and intact.
func (x *session) copyItem(version *versionRecord, includeValue bool) item {
	x.verifyVersion(version)
	key := x.getKey(version.keyID)
	if !includeValue || !version.isResident() {
		return item{record: *version, key: x.buffer.clone(key)}
	}
	x.work += int(version.length) / bytesPerWork
	x.buffer.reserve(len(key) + int(version.length))
	copied := item{record: *version, key: x.buffer.clone(key), stored: x.buffer.clone(x.getResidentValue(version))}
	copied.dropWrongValue()
	return copied
}

// copyResponseItem is copyItem for makeKeyValues, to which it leaves the values
// of a large response. A reader must end the session after that call.
func (x *session) copyResponseItem(version *versionRecord, includeValue bool) item {
	canCopy := x.buffer.totalBytes <= maxReadCopyBytes
	if x.mode == modeApply {
		canCopy = x.canCopyIntoResult(version)
	} else if x.isPoint {
		canCopy = version.length <= maxReadCopyBytes
	}
	result := x.copyItem(version, includeValue && canCopy)
	if !includeValue || !result.needsFetch() {
		return result
	}
	x.hasUncopiedValues = true
	if x.mode != modeApply {
		x.pin()
	}
	return result
}
