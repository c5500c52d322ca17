package mvcc

import (
	"fmt"
	"math"
)

// The hashes cover each value's digest, so they describe the values only while those
// match their digests. A value is verified whenever it enters memory: from an entry, a
// catch-up, a peer or the disk. A Verifier covers the time that it then spends there.

var errDamagedInMemory = fmt.Errorf("%w: checksum mismatch in memory", ErrDamaged)

// Verifier is the position of a scan of the resident values.
type Verifier struct{ nextID uint32 }

// Step verifies about maxBytes of store's resident values, and returns how many were wrong.
// It evicts those, and leaves them to a Relocator. After the last value, the next call starts over.
func (v *Verifier) Step(store *Store, maxBytes int) (wrongCount int) {
	var wrong []changeID
	x, err := store.beginSession(modeInspect)
	for err == nil && maxBytes > 0 {
		isBatchComplete := false
		isDone := x.scanTable(&v.nextID, func(_ uint32, version *versionRecord) bool {
			if maxBytes <= 0 || isBatchComplete {
				return false
			}
			if x.hasWrongResidentValue(version) {
				wrong = append(wrong, version.getChangeID())
			}
			if maxBytes -= bytesPerWork / recordsPerWork; version.isResident() {
				maxBytes -= int(version.length)
				x.work += int(version.length) / bytesPerWork
				isBatchComplete = x.addWork()
			}
			return true
		})
		if isDone {
			v.nextID = 0
			break
		}
		err = x.yield()
	}
	x.end()
	for _, change := range wrong {
		store.evictWrongValue(change)
	}
	return len(wrong)
}

// VerifyResidentValues is a Verifier's complete scan.
func (s *Store) VerifyResidentValues() (wrongCount int) { return new(Verifier).Step(s, math.MaxInt) }

func (x *index) hasWrongResidentValue(version *versionRecord) bool {
	return version.isResident() && !isStoredValueValid(x.getResidentValue(version), version.digest)
}

func (s *Store) evictWrongValue(change changeID) {
	x, _ := s.beginSession(modeMaintain) // A closed store has no versions.
	defer x.end()
	if version := x.findChange(change); version != nil && x.hasWrongResidentValue(version) {
		x.evictValue(version)
		x.setCondition(version, conditionDamaged)
		address := version.address
		if x.unlock(); s.config.OnDamage != nil {
			s.config.OnDamage(address, errDamagedInMemory)
		}
	}
}
