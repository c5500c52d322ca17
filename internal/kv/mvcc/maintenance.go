package mvcc

// recordsPerWork is the number of version records that a sequential scan reads
// in about the time of one random access.
const recordsPerWork = 16

// scanTable calls visit for the allocated versions from *nextID on, in memory
// order, until the batch is complete or visit returns false. That version is
// then visited again by the next call. It reports whether it reached the end.
func (x *session) scanTable(nextID *uint32, visit func(id uint32, version *versionRecord) bool) (isDone bool) {
	for *nextID < x.versions.length {
		if version := x.versions.get(*nextID); version.keyID != 0 && !visit(*nextID, version) {
			return false
		}
		*nextID++
		if *nextID%recordsPerWork == 0 && x.addWork() {
			return false
		}
	}
	return true
}

// trimmer is the position of a pass over the version table.
type trimmer struct {
	// isRequested forces a pass although the compact revision is unchanged.
	isRequested bool
	floor       int64
	nextID      uint32
	// prefetchedID is the first version that prefetchTrim has not covered.
	prefetchedID uint32
	// boundaryBytes and boundaryIndexBytes go to Stats at the end of the pass.
	boundaryBytes, boundaryIndexBytes int64
}

// countBoundary adds what the next compaction frees of version, which is at the floor.
func (t *trimmer) countBoundary(x *index, version *versionRecord) {
	if previous := x.getPrevious(version); previous != nil {
		t.boundaryBytes += x.getVersionBytes(previous)
		t.boundaryIndexBytes += versionIndexBytes
	}
	if version.isTombstone() && x.getLatest(version.keyID) == version {
		t.boundaryBytes += x.getVersionBytes(version)
		t.boundaryIndexBytes += versionIndexBytes + x.getKeyIndexBytes(version.keyID)
	}
}

// TrimStep frees one batch of compacted history and reports whether it did work.
func (s *Store) TrimStep() bool {
	if !s.NeedsTrim() {
		return false
	}
	s.markMutex.Lock()
	x, err := s.beginSession(modeMaintain)
	s.markMutex.Unlock()
	defer x.end()
	if err != nil {
		return false
	}
	pass := &s.trimmer
	if !s.isTrimming.Swap(true) {
		*pass = trimmer{floor: s.retention.claimFloor(s.CompactRevision())}
	}
	isDone := x.scanTable(&pass.nextID, func(id uint32, version *versionRecord) bool {
		if version.modRevision == pass.floor {
			pass.countBoundary(&s.index, version)
		}
		if version.modRevision >= pass.floor {
			return true
		}
		if version.previousID != 0 && id >= pass.prefetchedID {
			pass.prefetchedID = min(id+trimGroupVersions, x.versions.length)
			x.prefetchTrim(id, pass.prefetchedID, pass.floor)
		}
		for version.previousID != 0 {
			x.removePrevious(version)
			if x.addWork() {
				return false
			}
		}
		// A tombstone below a newer version stays until that one is compacted.
		if version.isTombstone() && x.keys.get(version.keyID).latestID.getID() == id {
			x.removeKey(version.keyID)
			return !x.addWork()
		}
		return true
	})
	if isDone {
		s.isTrimming.Store(false)
		s.versionCount.Store(s.stats.Versions)
		s.stats.BoundaryBytes, s.stats.BoundaryIndexBytes = pass.boundaryBytes, pass.boundaryIndexBytes
		s.stats.TrimmedRevision = max(s.stats.TrimmedRevision, pass.floor)
	}
	return true
}

// NeedsTrim reports whether TrimStep has work.
func (s *Store) NeedsTrim() (needsTrim bool) {
	if s.isTrimming.Load() {
		return true
	}
	s.mutex.runShortRead(func() {
		needsTrim = s.trimmer.isRequested || s.retention.claimFloor(s.CompactRevision()) > s.stats.TrimmedRevision
	})
	return needsTrim
}

// Relocator moves values out of the segments that the cleaner frees, and rewrites
// every value that is known to be corrupted. One that no peer supplies stays in place.
type Relocator struct {
	store      *Store
	shouldMove func(address uint64) bool
	write      ValueWriter
	nextID     uint32
	isScanned  bool
	// A put with ignore_value copies an old address into a new record, possibly
	// behind nextID. So the revisions from nextRevision on are checked last.
	nextRevision int64
	// items is scratch space.
	items []item
}

// NewRelocator returns a scan that copies every value whose address shouldMove
// accepts through write. shouldMove runs under the read lock, write under none.
func (s *Store) NewRelocator(shouldMove func(address uint64) bool, write ValueWriter) *Relocator {
	return &Relocator{store: s, shouldMove: shouldMove, write: write, nextRevision: s.Revision() + 1}
}

// Step relocates one batch. After an error it may be called again.
func (r *Relocator) Step() (isDone bool, err error) {
	s := r.store
	scratch, buffer := s.getStepBuffer() // It may allocate megabytes, so it precedes the lock.
	defer scratch.Release()
	x, err := s.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return false, err
	}
	x.buffer = buffer
	items, size, next := r.items[:0], 0, *r
	collect := func(version *versionRecord) {
		if version.length > 0 && (version.condition != conditionIntact || r.shouldMove(version.address)) {
			items = append(items, x.copyItem(version, true))
			size += int(version.length)
		}
	}
	if !r.isScanned {
		next.isScanned = x.scanTable(&next.nextID, func(_ uint32, version *versionRecord) bool {
			if size >= s.config.StepBytes {
				return false
			}
			collect(version)
			return true
		})
	} else {
		// A cutover can skip any number of revisions. A value that this misses only keeps its segment.
		next.nextRevision = s.RevisionGaps().RoundUp(max(r.nextRevision, s.CompactRevision()))
		for limit := next.nextRevision + int64(recordsPerWork*s.config.BatchKeys); next.nextRevision <= min(s.Revision(), limit); next.nextRevision++ {
			if err := x.scanRevision(next.nextRevision, collect); err != nil {
				return false, err
			}
		}
		isDone = len(items) == 0 && next.nextRevision > s.Revision() && s.pendingChanges == 0
	}
	x.end()
	next.items = items
	if len(items) == 0 {
		*r = next
		return isDone, nil
	}
	return false, ignoreTrimmedVersion(s.loader.updateVersions(items, &x.buffer, maintenanceReadTimeouts, func(it *item) (err error) {
		it.record.address, err = r.write(it.stored)
		return err
	}, s.moveValue, func() { *r = next }))
}

// moveValue points version to the copy of its value at it.record.address.
func (x *index) moveValue(version *versionRecord, it *item) {
	if version.condition != conditionIntact {
		x.installValue(version, it)
		x.setCondition(version, conditionIntact)
		x.stats.RepairedValues++
	}
	version.address = it.record.address
}
