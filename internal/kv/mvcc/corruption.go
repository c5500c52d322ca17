package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/base/shell"
)

// maxListedValues bounds the values that ListUnavailableValues returns.
const maxListedValues = 8

// ErrCorrupted says that the local copy of a value is permanently unreadable.
var ErrCorrupted = errors.New("the stored value is damaged")

var (
	errChecksumMismatch = fmt.Errorf("%w: checksum mismatch", ErrCorrupted)
	errPlaceholder      = fmt.Errorf("%w: the source of a catch-up did not have it", ErrCorrupted)
)

// valueCondition is what this process knows about the stored copy of a value.
type valueCondition uint8

const (
	conditionIntact valueCondition = iota
	// conditionCorrupted values wait for a Relocator to rewrite them.
	conditionCorrupted
	// conditionUnavailable values are corrupted, and the last fetch found no copy.
	conditionUnavailable
	// conditionLost values were corrupted on every member at the last fetch.
	conditionLost
)

// ValueError (returned as a pointer) reports a value that this member can
// neither read nor fetch. Unlike a request error it is local to a member.
type ValueError struct {
	Key      []byte
	Revision int64
	// SupersededAt is the revision of the key's next version, or 0.
	SupersededAt int64
	// IsLost is true if every member has answered that its copy is corrupted.
	IsLost bool
	// Cause matches ErrCorrupted unless the error is transient.
	Cause error
}

func (e *ValueError) Error() string {
	subject := fmt.Sprintf("the value of key %q at revision %d", e.Key, e.Revision)
	switch {
	case e.IsLost:
		return subject + " is damaged on every member; " + e.describeRemedy()
	case errors.Is(e.Cause, ErrCorrupted):
		return subject + " is damaged, and no reachable member supplies it; start or upgrade the other members, and check their links and disks; only if their data is gone, " + e.describeRemedy()
	}
	return fmt.Sprintf("read %s: %v", subject, e.Cause)
}

func (e *ValueError) Unwrap() error { return e.Cause }

func (e *ValueError) describeRemedy() string {
	if e.SupersededAt == 0 {
		return describeKeyReplacement(string(e.Key))
	}
	// A compaction at SupersededAt retains the value, as the previous one of that event.
	return fmt.Sprintf("discard it with `etcdctl compaction %d`, after a write has reached that revision", e.SupersededAt+1)
}

func describeKeyReplacement(key string) string {
	if strings.Contains(key, "\x00") {
		return "put or delete that key with a client library, because no argument of etcdctl can have its NUL byte"
	}
	argument := shell.Quote(key)
	if strings.HasPrefix(key, "-") {
		argument = "-- " + argument
	}
	return fmt.Sprintf("replace it with `etcdctl put %s VALUE` or `etcdctl del %s`", argument, argument)
}

// IsLocalFailure reports whether err is particular to this member's copy of the data.
func IsLocalFailure(err error) bool {
	_, isValueError := errors.AsType[*ValueError](err)
	return isValueError || errors.Is(err, ErrHistoryUnavailable) || errors.Is(err, ErrViewRevoked)
}

// setCondition changes the condition of version and the counts that depend on it.
func (x *index) setCondition(version *versionRecord, condition valueCondition) {
	// HasUnloadedValues reads the count without the lock, so it must not pass through 0.
	x.countCondition(condition, 1)
	x.countCondition(version.condition, -1)
	version.condition = condition
	switch position := slices.Index(x.listedValues, version.getChangeID()); {
	case position >= 0 && condition < conditionUnavailable:
		x.listedValues = slices.Delete(x.listedValues, position, position+1)
	case position < 0 && condition >= conditionUnavailable && len(x.listedValues) < maxListedValues:
		x.listedValues = append(x.listedValues, version.getChangeID())
	}
}

func (x *index) countCondition(condition valueCondition, delta int64) {
	if condition != conditionIntact {
		x.corruptedCounter.Add(delta)
	}
	if condition >= conditionUnavailable {
		x.stats.UnavailableValues += delta
	}
}

// recordConditions copies the conditions of corrupted to their versions, unless
// those were rewritten meanwhile. The caller holds no lock.
func (f *valueFetcher) recordConditions(corrupted []*item) {
	x, err := f.store.beginSession(modeMaintain)
	defer x.end()
	for i := 0; i < len(corrupted) && err == nil; i++ {
		record := &corrupted[i].record
		if version := x.findChange(record.getChangeID()); version != nil && version.address == record.address {
			x.setCondition(version, record.condition)
			if latest := x.getLatest(version.keyID); latest.sharesValue(version) {
				x.setCondition(latest, record.condition)
			}
		}
		err = x.yieldIfDue()
	}
}

// newValueError describes the value of it. The caller holds no lock.
func (f *valueFetcher) newValueError(it *item, cause error) *ValueError {
	f.store.mutex.RLock()
	defer f.store.mutex.RUnlock()
	valueError := &ValueError{Key: bytes.Clone(it.key), Revision: it.record.modRevision}
	if version := f.store.findChange(it.record.getChangeID()); version != nil {
		valueError = f.store.describeValue(version)
	}
	valueError.IsLost, valueError.Cause = it.record.condition == conditionLost && errors.Is(cause, ErrCorrupted), cause
	return valueError
}

func (x *index) describeValue(version *versionRecord) *ValueError {
	valueError := &ValueError{
		Key: bytes.Clone(x.getKey(version.keyID)), Revision: version.modRevision, IsLost: version.condition == conditionLost, Cause: ErrCorrupted,
	}
	for newer := x.getLatest(version.keyID); newer != version && newer != nil; newer = x.stepToward(newer, version.modRevision) {
		valueError.SupersededAt = newer.modRevision
	}
	return valueError
}

// ListUnavailableValues describes some of the values that Stats.UnavailableValues counts.
func (s *Store) ListUnavailableValues() (values []*ValueError) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, change := range s.listedValues {
		values = append(values, s.describeValue(s.findChange(change)))
	}
	return values
}

// fetchTransferValues is fetchValues for a catch-up chunk, in which a value that
// no peer supplies fails its checksum. See ChunkValueError.
func (f *valueFetcher) fetchTransferValues(items []item, buffer *byteBuffer) error {
	f.copyResidentValues(items, buffer, buffer)
	err := f.fetchAvailableValues(items, buffer)
	for i := 0; i < len(items) && err == nil; i++ {
		if it := &items[i]; it.needsFetch() {
			it.stored = make([]byte, it.record.length)
			fillPlaceholder(it.stored, ^it.record.digest)
		}
	}
	return err
}

// fillPlaceholder overwrites stored with a value of codecPlaceholder.
func fillPlaceholder(stored []byte, digest uint32) {
	clear(stored)
	if len(stored) > storedHeaderBytes {
		stored[checksumBytes] = codecPlaceholder
		littleEndian.PutUint32(stored, crc32.Update(digest, castagnoli, stored[checksumBytes:]))
	}
}

// ChunkValueError (returned as a pointer) rejects a catch-up chunk whose only fault
// is that values fail their checksums. If that recurs, the sources do not have those
// values, and the receiver continues with the result of InsertPlaceholders.
type ChunkValueError struct {
	values []rejectedValue
}

type rejectedValue struct {
	change         changeID
	length, digest uint32
	// trailingBytes is the length of the chunk after the value.
	trailingBytes int
}

func (e *ChunkValueError) Error() string {
	return fmt.Sprintf("mvcc: %d values of a catch-up chunk fail their checksums, the first at revision %d", len(e.values), e.values[0].change.revision)
}

// Repeats reports whether previous, which may be nil, began with the same value.
func (e *ChunkValueError) Repeats(previous *ChunkValueError) bool {
	return previous != nil && previous.values[0].change == e.values[0].change && previous.values[0].digest == e.values[0].digest
}

// InsertPlaceholders returns a copy of record, which ends with the rejected chunk,
// in which placeholders replace the rejected values.
func (e *ChunkValueError) InsertPlaceholders(record []byte) []byte {
	record = bytes.Clone(record)
	for _, value := range e.values {
		end := len(record) - value.trailingBytes
		fillPlaceholder(record[end-int(value.length):end], value.digest)
	}
	return record
}

// checkValue adds the received value of it to e if it fails its checksum, and
// marks a placeholder as corrupted.
func (e *ChunkValueError) checkValue(it *item, trailingBytes int) {
	switch record := &it.record; {
	case record.length == 0:
	case !isStoredValueValid(it.stored, record.digest):
		e.values = append(e.values, rejectedValue{record.getChangeID(), record.length, record.digest, trailingBytes})
	case it.stored[checksumBytes] == codecPlaceholder:
		it.stored, record.condition = nil, conditionCorrupted
	}
}
