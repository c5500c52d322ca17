package mvcc

import "fmt"

// A value is verified against its digest whenever it enters or leaves the arena. The
// hashes cover the digests, so they describe every value that a read can return.

var errCorruptedInMemory = fmt.Errorf("%w: checksum mismatch in memory", ErrCorrupted)

// dropWrongValue unsets it.stored if it fails its checksum. A fetch then reads the disk.
func (it *item) dropWrongValue() {
	if !isStoredValueValid(it.stored, it.record.digest) {
		it.stored = nil
	}
}

// evictWrongValue leaves a resident value that fails its checksum to a Relocator. The caller holds no lock.
func (f *valueFetcher) evictWrongValue(change changeID) {
	x, _ := f.store.beginSession(modeMaintain) // A closed store has no versions.
	defer x.end()
	if version := x.findChange(change); version != nil && version.isResident() && !isStoredValueValid(x.getResidentValue(version), version.digest) {
		x.evictValue(version)
		x.setCondition(version, conditionCorrupted)
		address := version.address
		x.unlock()
		if f.store.config.OnCorruption != nil {
			f.store.config.OnCorruption(address, errCorruptedInMemory)
		}
	}
}

// ValueScanner reads each retained value that is only on the disk, so that Stats counts the corrupted ones.
type ValueScanner struct {
	nextID uint32
	isDone bool
}

// Step reads one batch of the values of s. After an error it may be called again.
func (v *ValueScanner) Step(s *Store) (isDone bool, err error) {
	if v.isDone {
		return true, nil
	}
	x, err := s.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return false, err
	}
	var items []item
	size, next := 0, *v
	next.isDone = x.scanTable(&next.nextID, func(_ uint32, version *versionRecord) bool {
		if size >= s.config.StepBytes {
			return false
		}
		if version.needsLoad() {
			items, size = append(items, item{record: *version}), size+int(version.length)
		}
		return true
	})
	x.end()
	scratch, buffer := s.getStepBuffer()
	defer scratch.Release()
	corrupted, _, err := s.fetcher.readLocalValues(items, &buffer, noReadTimeout)
	if err != nil {
		return false, ignoreTrimmedVersion(err)
	}
	s.fetcher.recordConditions(corrupted)
	*v = next
	return v.isDone, nil
}
