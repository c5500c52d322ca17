package mvcc

import "fmt"

// A value is verified against its digest whenever it enters or leaves the arena. The
// hashes cover the digests, so they describe every value that a read can return.

var errDamagedInMemory = fmt.Errorf("%w: checksum mismatch in memory", ErrDamaged)

// dropWrongValue unsets it.stored if it fails its checksum. A fetch then reads the disk.
func (it *item) dropWrongValue() {
	if !isStoredValueValid(it.stored, it.record.digest) {
		it.stored = nil
	}
}

// evictWrongValue leaves a resident value that fails its checksum to a Relocator. The caller holds no lock.
func (s *Store) evictWrongValue(change changeID) {
	x, _ := s.beginSession(modeMaintain) // A closed store has no versions.
	defer x.end()
	if version := x.findChange(change); version != nil && version.isResident() && !isStoredValueValid(x.getResidentValue(version), version.digest) {
		x.evictValue(version)
		x.setCondition(version, conditionDamaged)
		address := version.address
		if x.unlock(); s.config.OnDamage != nil {
			s.config.OnDamage(address, errDamagedInMemory)
		}
	}
}
