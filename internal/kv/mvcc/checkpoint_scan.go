package mvcc

import (
	"hash/maphash"
	"runtime"
	"slices"
)

const (
	// A batch ends after Config.BatchKeys keys, batchVersionsPerKey times as many versions, or maxBatchKeyBytes of keys.
	// By default that bounds one hold of Store.mutex to about 0.1 ms, and one of Store.layoutMutex to a few milliseconds.
	batchVersionsPerKey = 8
	maxBatchKeyBytes    = 256 << 10
	// The cache misses of chainGroupKeys chains overlap, for their first maxPrefetchedLevels versions.
	chainGroupKeys      = 128
	maxPrefetchedLevels = 32
)

// chainHead is a key and the first version that the scan has not passed, or nil.
type chainHead struct {
	key             []byte // arena memory
	keyID, hash     uint32
	version, latest *versionRecord
}

// scannedVersion is a copy of a version that is valid without a lock.
type scannedVersion struct {
	// record has the fields that a checkpoint encodes, and previousID.
	record versionRecord
	// keyStart and keyEnd locate the key in checkpointScan.keyBytes.
	keyStart, keyEnd uint32
	isSuperseded     bool
}

// checkpointScan yields the same versions as scanVersions, but copies them beside the applier.
//
// It holds Store.layoutMutex for a batch, and Store.mutex only to list the batch's keys and to read
// the lengths of its values. In between it relies on these invariants:
//   - Only a holder of layoutMutex frees or moves a key or a version, or changes the address or previousID of a version.
//   - Of an existing version, the applier changes only resident, condition and timelineNext. The scan does
//     not access those without Store.mutex. Nor does it follow skipID, whose target may be free.
//   - The applier replaces only the pages of the version table that have no allocated record.
type checkpointScan struct {
	view *View
	// The scan has the versions up to revision that are retained at the compact revision floor.
	revision, floor int64
	needsLengths    bool

	// cursor follows the batch, and isDone means that nothing does.
	cursor scanCursor
	isDone bool

	// versions and keyBytes are the batch, of which getNext has returned nextIndex versions.
	versions  []scannedVersion
	keyBytes  []byte
	nextIndex int

	// The other fields are valid during copyBatch. sources has the original of each element of versions.
	versionTable      table[versionRecord]
	keySeed           maphash.Seed
	keyIDs            []uint32
	heads             []chainHead
	sources, frontier []*versionRecord
}

// getNext returns the next version and its key, which are valid until the next call, or nil at the end.
func (c *checkpointScan) getNext() (key []byte, version *scannedVersion, err error) {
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
	return c.keyBytes[next.keyStart:next.keyEnd], next, nil
}

// copyBatch replaces the batch, possibly with an empty one.
func (c *checkpointScan) copyBatch() error {
	// The scheduler preempts a goroutine after 10 ms, and the applier would wait for this one if it then held Store.mutex.
	runtime.Gosched()
	s := c.view.store
	s.layoutMutex.Lock()
	defer s.layoutMutex.Unlock()
	x, err := c.view.beginSession(modeInspect)
	defer x.end()
	if err != nil {
		return err
	}
	hasLastKey := c.listHeads(&x)
	x.unlock()
	c.isDone = c.copyChains(batchVersionsPerKey*s.config.BatchKeys) && hasLastKey
	if c.needsLengths {
		x.lock()
		c.copyValueLengths(&x.index)
	}
	return nil
}

// listHeads sets c.heads to the Config.BatchKeys keys from the cursor on. It loads only their key records.
func (c *checkpointScan) listHeads(x *session) (hasLastKey bool) {
	if c.keyIDs == nil {
		c.keyIDs = make([]uint32, x.config.BatchKeys)
	}
	keyIDs := c.keyIDs[:x.tree.listKeys(&x.tree.root, c.cursor.key, false, c.keyIDs)]
	x.prefetchKeyRecords(keyIDs)
	c.versionTable, c.keySeed, c.heads = table[versionRecord]{pages: x.versions.pages}, x.keySeed, c.heads[:0]
	for _, keyID := range keyIDs {
		latest := x.getLatest(keyID)
		c.heads = append(c.heads, chainHead{x.getKey(keyID), keyID, x.keys.get(keyID).hash, latest, latest})
	}
	if len(keyIDs) > 0 {
		c.heads[0].version = x.getFirstVersion(&c.cursor, keyIDs[0], c.revision, c.floor)
	}
	return len(keyIDs) < len(c.keyIDs)
}

// getRetainedPrevious returns the next older version of the same key, unless there is none or version is the oldest at c.floor.
func (c *checkpointScan) getRetainedPrevious(version *versionRecord) *versionRecord {
	if version.modRevision < c.floor || version.previousID == 0 {
		return nil
	}
	return c.versionTable.get(version.previousID.getID())
}

// prefetchChains loads the keys and chains of heads, one level at a time.
//
//go:noinline
func (c *checkpointScan) prefetchChains(heads []chainHead) (sum uint32) {
	frontier := c.frontier[:0]
	for i := range heads {
		head := &heads[i]
		sum += uint32(head.key[0]) + uint32(head.key[len(head.key)-1])
		if head.version != nil {
			frontier = append(frontier, head.version)
		}
	}
	for level := 0; level < maxPrefetchedLevels && len(frontier) > 1; level++ {
		sum += prefetchVersions(frontier)
		older := frontier[:0]
		for _, version := range frontier {
			if previous := c.getRetainedPrevious(version); previous != nil {
				older = append(older, previous)
			}
		}
		frontier = older
	}
	c.frontier = frontier
	return sum
}

// copyChains visits at most versionLimit versions of c.heads, advances the cursor, and reports whether it has visited all.
func (c *checkpointScan) copyChains(versionLimit int) (isComplete bool) {
	c.versions, c.sources, c.keyBytes, c.nextIndex = c.versions[:0], c.sources[:0], c.keyBytes[:0], 0
	for i, head := range c.heads {
		if i%chainGroupKeys == 0 {
			c.prefetchChains(c.heads[i:min(i+chainGroupKeys, len(c.heads))])
		}
		verifyKeyHash(c.keySeed, head.keyID, head.key, head.hash)
		keyStart := uint32(len(c.keyBytes))
		c.keyBytes = append(c.keyBytes, head.key...)
		for version := head.version; version != nil; version = c.getRetainedPrevious(version) {
			version.verifyChecksum()
			if version.modRevision <= c.revision && (version.modRevision >= c.floor || !version.isTombstone()) {
				c.addCopy(version, keyStart, version != head.latest)
			}
			versionLimit--
			if versionLimit == 0 {
				c.cursor = scanCursor{key: append(c.cursor.key[:0], head.key...), newer: version.getChangeID()}
				return false
			}
		}
		if isLast := i == len(c.heads)-1; isLast || len(c.keyBytes) >= maxBatchKeyBytes {
			c.cursor = scanCursor{key: appendSuccessor(c.cursor.key[:0], head.key)}
			return isLast
		}
	}
	return true
}

// addCopy adds version, whose key is the end of c.keyBytes from keyStart on.
func (c *checkpointScan) addCopy(version *versionRecord, keyStart uint32, isSuperseded bool) {
	c.sources = append(c.sources, version)
	c.versions = append(c.versions, scannedVersion{keyStart: keyStart, keyEnd: uint32(len(c.keyBytes)), isSuperseded: isSuperseded})
	record := &c.versions[len(c.versions)-1].record
	record.modRevision, record.sequence, record.previousID = version.modRevision, version.sequence, version.previousID
	record.createRevision, record.version, record.lease = version.createRevision, version.version, version.lease
	record.address, record.length, record.digest, record.repeatCount = version.address, version.length, version.digest, version.repeatCount
}

// copyValueLengths makes getValueLength of each copy return the uncompressed length. It requires Store.mutex.
func (c *checkpointScan) copyValueLengths(x *index) {
	residentCopies := c.frontier[:0]
	for i, source := range c.sources {
		record := &c.versions[i].record
		record.resident = source.resident
		if record.isResident() {
			residentCopies = append(residentCopies, record)
		}
	}
	for group := range slices.Chunk(residentCopies, chainGroupKeys) {
		x.prefetchValueHeaders(group)
		for _, record := range group {
			record.setValueLength(x.getResidentValue(record))
		}
	}
	c.frontier = residentCopies
}
