package mvcc

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// Only a compare of values makes the result of a transaction depend on a value. A
// failed read must not interrupt an entry, so those values are made resident first.

// maxLoggedValueBytes bounds index.loggedValues.
const maxLoggedValueBytes = 64 << 20

// checksumResidue is the digest of every value that ends in its own CRC32C, so it identifies none.
const checksumResidue = 0x48674bc7

// HasUnloadedValues reports whether a current value may be missing from memory. If
// not, PrepareTxn and CheckTxn have no effect. It does not lock.
func (s *Store) HasUnloadedValues() bool {
	return s.loader.isLoading.Load() || s.corruptedCount.Load() > 0
}

// PrepareTxn loads the values that encoded may compare in any branch. Once it has
// succeeded, ApplyTxn with the same policy and hints reads nothing for encoded, even
// after other transactions, unless the values far exceed Config.MemoryBytes.
// It ignores a malformed encoding.
func (s *Store) PrepareTxn(encoded []byte, policy DigestPolicy, hints CompareHints) error {
	return s.loader.loadComparedValues(encoded, func(it *item, compare *comparison) bool {
		_, isDecided := s.loader.compareUnreadableItem(it, compare, policy)
		_, hasHint := hints.findHint(&it.record, compare)
		return hasHint || isDecided && it.record.condition == conditionLost
	})
}

// CheckTxn returns a *ValueError if encoded may compare a value that is unavailable,
// or if it would now copy or return one. Such a transaction must not be proposed.
func (s *Store) CheckTxn(encoded []byte) error {
	if err := s.loader.loadComparedValues(encoded, nil); err != nil || s.corruptedCount.Load() == 0 {
		return err
	}
	x, err := s.beginSession(modeRead)
	t := transaction{session: x}
	defer t.end()
	if err == nil {
		err = t.planTxn(readTxnVersion(wire.NewReader(encoded)), true, 0)
	}
	if err != nil {
		return err
	}
	var corrupted []item
	for i := range t.steps {
		step := &t.steps[i]
		if query := &step.query; step.kind == kindRange && query.needsValues() || step.flags&(flagPreviousValue|flagIgnoreValue) != 0 {
			items, _, _ := t.collectRange(query, t.baseRevision) // Applying reports an invalid revision.
			corrupted = append(corrupted, slices.DeleteFunc(query.dropExcess(items), func(it item) bool { return !it.record.isMissing() })...)
		}
	}
	t.unlock()
	return s.fetcher.fetchValues(corrupted)
}

// loadComparedValues fails at the first unavailable value that isOptional, unless nil, rejects.
// It visits each key once, however many compares cover it.
func (l *valueLoader) loadComparedValues(encoded []byte, isOptional func(*item, *comparison) bool) error {
	compares := appendValueCompares(nil, readTxnVersion(wire.NewReader(encoded)), 0)
	isRequired := func(it *item) bool {
		return isOptional == nil || slices.ContainsFunc(compares, func(compare comparison) bool {
			return compare.keys.Contains(it.key) && !isOptional(it, &compare)
		})
	}
	for _, keys := range mergeComparedKeys(compares) {
		items, err := l.listUnloadedValues(keys)
		for len(items) > 0 && err == nil {
			batch := items[:l.store.fetcher.countStepItems(items)]
			items, err = items[len(batch):], l.updateVersions(batch, &byteBuffer{}, clientReadTimeouts, nil, l.installValueIfFits, func() {})
			for j := 0; j < len(batch) && err == nil; j++ {
				if it := &batch[j]; it.needsFetch() && isRequired(it) {
					err = l.store.fetcher.newValueError(it, ErrCorrupted)
				}
			}
			clear(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeComparedKeys returns disjoint ranges, in key order, with the keys of compares.
func mergeComparedKeys(compares []comparison) (merged []keyrange.Range) {
	slices.SortFunc(compares, func(a, b comparison) int { return bytes.Compare(a.keys.Key, b.keys.Key) })
	for i := range compares {
		keys := compares[i].keys
		if len(merged) == 0 || !merged[len(merged)-1].Contains(keys.Key) {
			if !keys.IsEmpty() {
				merged = append(merged, keys)
			}
		} else if last := &merged[len(merged)-1]; !last.IsUnbounded() && !keys.IsEmpty() && (keys.IsUnbounded() || bytes.Compare(keys.End, last.End) > 0) {
			last.End = keys.End
		}
	}
	return merged
}

func appendValueCompares(compares []comparison, reader *wire.Reader, depth int) []comparison {
	for range reader.Count() {
		if compare := readComparison(reader); compare.target == pb.Compare_VALUE && reader.Err() == nil {
			compares = append(compares, compare)
		}
	}
	for range 2 {
		for range reader.Count() {
			var step operation
			step.read(reader)
			if step.kind == kindTxn && depth < maxTxnDepth {
				compares = appendValueCompares(compares, reader, depth+1)
			}
		}
	}
	return compares
}

func (l *valueLoader) listUnloadedValues(keys keyrange.Range) (items []item, err error) {
	x, err := l.store.beginSession(modeRead)
	defer x.end()
	if err != nil {
		return nil, err
	}
	err = x.scanKeys(keys, x.baseRevision, func(keyID uint32, key []byte) bool {
		if latest := x.getLatest(keyID); latest.needsLoad() {
			items = append(items, item{record: *latest, key: x.buffer.clone(key)})
		}
		return true
	})
	return items, err
}

// compareWithoutValue evaluates compare for a committed transaction whose value every
// member has lost since it was proposed. The result is that of a member that applied
// the transaction earlier, unless DigestAssumesEquality meets a collision.
func (x *index) compareWithoutValue(record *versionRecord, compare *comparison, policy DigestPolicy) (holds, isDecided bool) {
	if policy == DigestUnused {
		value, isLogged := x.loggedValues[record.address]
		return compare.accepts(bytes.Compare(value, compare.value)), isLogged
	}
	digests := newDigestComparison(compare)
	if digests.operandDigest == record.digest {
		return compare.accepts(0), policy == DigestAssumesEquality && record.digest != checksumResidue
	}
	return digests.evaluate(record)
}

// compareUnreadableItem is compareWithoutValue for a caller that holds no lock.
func (l *valueLoader) compareUnreadableItem(it *item, compare *comparison, policy DigestPolicy) (holds, isDecided bool) {
	l.store.mutex.RLock()
	defer l.store.mutex.RUnlock()
	return l.store.compareWithoutValue(&it.record, compare, policy)
}

// keepLoggedValue adds a put's value, which fails its checksum, to loggedValues.
func (x *index) keepLoggedValue(address uint64, stored []byte) {
	if len(stored) <= storedHeaderBytes {
		return
	}
	cost := max(getDecodedLength(stored), minRecentValueCost)
	if x.loggedValueBytes+cost > maxLoggedValueBytes {
		return
	}
	if value, err := (&item{stored: stored}).decodeValue(&byteBuffer{}); err == nil {
		x.loggedValues[address] = bytes.Clone(value)
		x.loggedValueBytes += cost
	}
}
