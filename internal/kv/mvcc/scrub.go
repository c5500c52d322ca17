package mvcc

// A step of a Scrubber reads at most this many values, and ends after this many bytes.
const scrubStepValues, scrubStepBytes = 16, 256 << 10

// Scrubber is one pass over the disk's copies of all retained values, including those that are in memory too.
// It reports a corrupted copy to Config.OnCorruption, as a failed read does. The zero value is at the start.
type Scrubber struct {
	nextID uint32
	// ValueCount, ByteCount and CorruptedCount describe the values that the pass has read.
	ValueCount, ByteCount, CorruptedCount int64
}

// Step reads one batch of the values of s, with no lock held. After an error it may be called again, and skips that batch.
func (c *Scrubber) Step(s *Store) (isDone bool, err error) {
	var batch scrubBatch
	x, err := s.beginSession(modeInspect)
	if err == nil {
		isDone = x.scanTable(&c.nextID, func(_ uint32, version *versionRecord) bool {
			if batch.isFull() {
				return false
			}
			batch.addVersion(&x, version)
			return true
		})
	}
	x.end()
	if err != nil {
		return false, err
	}
	return isDone, c.checkValues(s, batch.items)
}

// scrubBatch is the values that one step reads.
type scrubBatch struct {
	items     []item
	byteCount int
}

func (b *scrubBatch) isFull() bool {
	return len(b.items) == scrubStepValues || b.byteCount >= scrubStepBytes
}

// addVersion ignores a version whose value is empty or known to be corrupted.
func (b *scrubBatch) addVersion(x *session, version *versionRecord) {
	if version.length > 0 && version.condition == conditionIntact {
		x.verifyVersion(version)
		b.items = append(b.items, item{record: *version})
		b.byteCount += int(version.length)
	}
}

func (c *Scrubber) checkValues(s *Store, items []item) (err error) {
	for i := 0; i < len(items) && err == nil; i++ {
		err = ignoreTrimmedVersion(c.checkValue(s, &items[i]))
	}
	return err
}

func (c *Scrubber) checkValue(s *Store, it *item) error {
	address, stored := it.record.address, make([]byte, it.record.length)
	c.ValueCount++
	c.ByteCount += int64(len(stored))
	cause := s.config.Values.ReadValue(address, stored)
	if cause == nil {
		cause = verifyStoredValue(stored, it.record.digest)
	}
	// The file of a value that was trimmed or moved meanwhile may be gone.
	if cause == nil || !s.fetcher.refreshItem(it) || it.record.address != address {
		return nil
	}
	if err := s.fetcher.classifyReadError(it, cause); err != nil {
		return err
	}
	c.CorruptedCount++
	s.fetcher.recordConditions([]*item{it})
	return nil
}
