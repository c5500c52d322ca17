package load

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/testing/bench/payload"
)

const keyDigits = 9

// keyVersion is a committed state of one key.
type keyVersion struct {
	// revision is the mod_revision if the key exists, and otherwise 0.
	revision int64
	// sequence counts the key's changes, deletes included. Values embed it.
	sequence uint32
	// version is etcd's count of puts since the key's creation.
	version uint32
}

func (v keyVersion) exists() bool { return v.revision != 0 }

// getSuccessor returns the state after a put at revision, or after a delete if
// revision is 0.
func (v keyVersion) getSuccessor(revision int64) keyVersion {
	if revision == 0 {
		return keyVersion{sequence: v.sequence + 1}
	}
	return keyVersion{revision: revision, sequence: v.sequence + 1, version: v.version + 1}
}

// keyState is what the generator knows about one key.
type keyState struct {
	// keyVersion is the latest acknowledged state.
	keyVersion
	// deleteCount counts the deletes that were sent.
	deleteCount uint32
	// isPutPending and isDeletePending mean that a successor of keyVersion is in
	// flight or has an unknown outcome. All such writes compare the same revision,
	// so at most one of them commits.
	isPutPending, isDeletePending bool
	isClaimed                     bool
	// hasFailedWrite forbids further deletes. A create that timed out compares
	// revision 0, and could otherwise commit long after its successors.
	hasFailedWrite bool
}

func (s keyState) hasPendingWrite() bool { return s.isPutPending || s.isDeletePending }

type lockedKeyState struct {
	mutex sync.Mutex
	state keyState
}

// model holds the expected state of the key space and checks answers against it.
// It is safe for concurrent use.
type model struct {
	keyPrefix string
	values    *payload.Source
	// keys has no pointers, so the garbage collector does not scan it.
	keys []lockedKeyState
	// observedRevision is the highest revision in any completed response. A request
	// that starts later must not see an older one.
	observedRevision atomic.Int64
}

func newModel(keyPrefix string, keyCount int, values *payload.Source) *model {
	return &model{keyPrefix: keyPrefix, values: values, keys: make([]lockedKeyState, keyCount)}
}

func (m *model) formatKey(index int) string { return string(m.appendKey(make([]byte, 0, 64), index)) }

func (m *model) appendKey(destination []byte, index int) []byte {
	// A leading 1 pads the index with zeros.
	var digits [keyDigits + 1]byte
	return append(append(destination, m.keyPrefix...), strconv.AppendInt(digits[:0], int64(index)+maxKeyCount+1, 10)[1:]...)
}

// parseKey returns the index of key, which must be in [firstIndex, endIndex).
func (m *model) parseKey(key []byte, firstIndex, endIndex int) (int, error) {
	digits, hasPrefix := bytes.CutPrefix(key, []byte(m.keyPrefix))
	index, err := strconv.ParseUint(string(digits), 10, 31)
	if !hasPrefix || len(digits) != keyDigits || err != nil || int(index) < firstIndex || int(index) >= endIndex {
		return 0, fmt.Errorf("key %q is outside the expected range [%q, %q)", key, m.formatKey(firstIndex), m.formatKey(endIndex))
	}
	return int(index), nil
}

func (m *model) getState(index int) keyState {
	key := &m.keys[index]
	key.mutex.Lock()
	defer key.mutex.Unlock()
	return key.state
}

func (m *model) updateState(index int, update func(*keyState)) {
	key := &m.keys[index]
	key.mutex.Lock()
	defer key.mutex.Unlock()
	update(&key.state)
}

// decodeVersion verifies the name and value of a returned key.
func (m *model) decodeVersion(index int, keyValue *mvccpb.KeyValue) (keyVersion, payload.Header, error) {
	if _, err := m.parseKey(keyValue.GetKey(), index, index+1); err != nil {
		return keyVersion{}, payload.Header{}, err
	}
	header, err := m.values.VerifyValue(index, keyValue.Value)
	isCreate := keyValue.CreateRevision == keyValue.ModRevision
	if err == nil && (keyValue.CreateRevision < 1 || keyValue.CreateRevision > keyValue.ModRevision || isCreate != (keyValue.Version == 1)) {
		err = fmt.Errorf("create_revision=%d, mod_revision=%d and version=%d are inconsistent",
			keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version)
	}
	return keyVersion{revision: keyValue.ModRevision, sequence: header.Sequence, version: uint32(keyValue.Version)}, header, err
}

// checkRevision checks the header revision of a request that started when
// minRevision was the lowest acceptable one.
func (m *model) checkRevision(revision, minRevision int64) error {
	if revision < minRevision {
		return fmt.Errorf("stale response: header revision=%d, expected at least %d", revision, minRevision)
	}
	raiseTo(&m.observedRevision, revision)
	return nil
}

// checkKey checks the result of reading key index at readRevision. keyValue is
// nil if the key was absent, and before is its state when the read started.
func (m *model) checkKey(index int, before keyState, keyValue *mvccpb.KeyValue, readRevision int64) error {
	after := m.getState(index)
	isAfterVisible := after.exists() && after.revision <= readRevision
	if keyValue == nil {
		mayBeDeleted := !before.exists() || before.isDeletePending || after.deleteCount != before.deleteCount
		if !mayBeDeleted || isAfterVisible && !after.isDeletePending {
			return fmt.Errorf("key %q is missing at revision=%d, expected %+v", m.formatKey(index), readRevision, after.keyVersion)
		}
		return nil
	}
	actual, _, err := m.decodeVersion(index, keyValue)
	switch {
	case err != nil:
	case actual.revision > readRevision:
		err = errors.New("newer than the revision of the read")
	case actual.sequence < before.sequence || isAfterVisible && actual.sequence < after.sequence:
		err = errors.New("stale read")
	case actual.sequence > after.sequence && (!after.isPutPending || actual != after.getSuccessor(actual.revision)):
		err = errors.New("never written")
	case actual.sequence == before.sequence && actual != before.keyVersion,
		actual.sequence == after.sequence && actual != after.keyVersion:
		err = errors.New("differs from the acknowledged write")
	default:
		return nil
	}
	return fmt.Errorf("key %q at revision=%d is %+v; acknowledged were %+v before the read and %+v after it: %w",
		m.formatKey(index), readRevision, actual, before.keyVersion, after.keyVersion, err)
}
