package mvcc

const (
	// A batch has from minBatchKeys to maxBatchKeys keys, and ends after maxBatchKeyBytes of them.
	minBatchKeys     = 8
	maxBatchKeys     = 256
	maxBatchKeyBytes = 256 << 10
	// maxBatchVersions bounds one hold of the lock to about 0.1 ms.
	maxBatchVersions = 3072
	// minLevelVersions is the number of overlapping cache misses that take as long as a single one.
	minLevelVersions = 8
)

// scannedVersion is a copy of a version that is valid without the lock.
type scannedVersion struct {
	// record is never resident, so getValueLength applies to it.
	record versionRecord
	// keyStart and keyEnd locate the key in checkpointScan.keyBytes.
	keyStart, keyEnd uint32
}

// checkpointScan yields the same versions as scanVersions, but holds the lock only to copy
// a batch. It walks the chains of a batch in parallel, so that their cache misses overlap.
type checkpointScan struct {
	view *View
	// The scan has the versions up to revision that are retained at the compact revision floor.
	revision, floor int64
	needsLengths    bool

	// cursor follows the batch, and isDone means that nothing does.
	cursor scanCursor
	isDone bool
	// keyLimit falls while chains are too long for maxBatchVersions.
	keyLimit int

	// versions and keyBytes are the batch, of which getNext has returned nextIndex versions.
	versions  []scannedVersion
	keyBytes  []byte
	nextIndex int

	// The other fields are scratch space.
	keyIDs          []uint32
	heads, frontier []*versionRecord
}

// getNext returns the next version and its key, which are valid until the next call, or nil at the end.
func (c *checkpointScan) getNext() (key []byte, version *versionRecord, err error) {
	for c.nextIndex == len(c.versions) {
		if c.isDone {
			return nil, nil, nil
		}
		if err := c.copyBatch(); err != nil {
			return nil, nil, err
		}
	}
	next := &c.versions[c.nextIndex]
	c.nextIndex++
	return c.keyBytes[next.keyStart:next.keyEnd], &next.record, nil
}

// copyBatch replaces the batch, possibly with an empty one.
func (c *checkpointScan) copyBatch() error {
	x, err := c.view.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return err
	}
	c.versions, c.keyBytes, c.nextIndex = c.versions[:0], c.keyBytes[:0], 0
	c.keyIDs, c.heads = c.keyIDs[:0], c.heads[:0]
	keyLimit := min(max(c.keyLimit, minBatchKeys), x.config.BatchKeys)
	hasLastKey := x.tree.ascend(c.cursor.key, func(keyID uint32) bool {
		c.keyIDs = append(c.keyIDs, keyID)
		return len(c.keyIDs) < keyLimit
	})
	for _, keyID := range c.keyIDs {
		c.heads = append(c.heads, x.getFirstVersion(&c.cursor, keyID, c.revision, c.floor))
	}
	if c.copyChains(&x.index, c.prefetchChains(&x.index, min(maxBatchVersions, minLevelVersions*x.config.BatchKeys))) {
		c.isDone, c.keyLimit = hasLastKey, min(2*keyLimit, maxBatchKeys)
	} else {
		c.keyLimit = keyLimit / 2
	}
	c.detachValues(&x.index)
	return nil
}

// prefetchChains loads the chains that start at c.heads, one level at a time, until it has
// loaded about versionLimit versions. It returns the number of levels, which is at least 1.
func (c *checkpointScan) prefetchChains(x *index, versionLimit int) (levelCount int) {
	c.frontier = c.frontier[:0]
	for _, head := range c.heads {
		if head != nil {
			c.frontier = append(c.frontier, head)
		}
	}
	for levelCount = 1; ; levelCount++ {
		prefetchVersions(c.frontier)
		versionLimit -= max(len(c.frontier), minLevelVersions)
		older := c.frontier[:0]
		for _, version := range c.frontier {
			if version.modRevision >= c.floor && version.previousID != 0 {
				older = append(older, x.getPrevious(version))
			}
		}
		if c.frontier = older; len(older) == 0 || versionLimit <= 0 {
			return levelCount
		}
	}
}

// copyChains copies the chains that start at c.heads, advances the cursor, and reports whether it has copied all.
// It stops in the first chain that has more than levelCount versions.
func (c *checkpointScan) copyChains(x *index, levelCount int) (isComplete bool) {
	for i, keyID := range c.keyIDs {
		key, keyStart := x.getVerifiedKey(keyID), uint32(len(c.keyBytes))
		if keyStart >= maxBatchKeyBytes {
			c.cursor = scanCursor{key: append(c.cursor.key[:0], key...)}
			return false
		}
		c.keyBytes = append(c.keyBytes, key...)
		for level, version := 1, c.heads[i]; version != nil; level, version = level+1, x.getPrevious(version) {
			version.verifyChecksum()
			isCompacted := version.modRevision < c.floor
			if !isCompacted || !version.isTombstone() {
				c.versions = append(c.versions, scannedVersion{*version, keyStart, uint32(len(c.keyBytes))})
			}
			if isCompacted {
				break
			}
			if level == levelCount && version.previousID != 0 {
				c.cursor = scanCursor{key: append(c.cursor.key[:0], key...), newer: version.getChangeID()}
				return false
			}
		}
		if i == len(c.keyIDs)-1 {
			c.cursor = scanCursor{key: appendSuccessor(c.cursor.key[:0], key)}
		}
	}
	return true
}

// detachValues replaces the block of each resident copy with the value's uncompressed length, if c.needsLengths.
func (c *checkpointScan) detachValues(x *index) {
	if c.needsLengths {
		c.prefetchValueHeaders(x)
	}
	for i := range c.versions {
		if record := &c.versions[i].record; record.isResident() && c.needsLengths {
			record.setValueLength(x.getResidentValue(record))
		} else if record.isResident() {
			record.resident = block{}
		}
	}
}

// prefetchValueHeaders is not inlined, so that its loads are not optimized away.
//
//go:noinline
func (c *checkpointScan) prefetchValueHeaders(x *index) (sum uint32) {
	for i := range c.versions {
		sum += x.prefetchValueHeader(&c.versions[i].record)
	}
	return sum
}
