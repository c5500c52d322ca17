package mvcc

import (
	"hash/maphash"
	"runtime"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// A batch ends after batchKeysFactor times Config.BatchKeys keys, batchVersionsPerKey times as many versions, or maxBatchKeyBytes
	// of keys. By default that bounds one hold of Store.mutex to about 30 µs, and one of Store.layoutMutex to a few milliseconds.
	batchKeysFactor     = 4
	batchVersionsPerKey = 4
	maxBatchKeyBytes    = 512 << 10
	// The cache misses of chainGroupKeys chains overlap, for their first maxPrefetchedLevels versions.
	chainGroupKeys      = 128
	maxPrefetchedLevels = 32
	// A chain is prefetched by itself from minLongChainVersions on.
	minLongChainVersions = 16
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
// It holds Store.layoutMutex for a batch, and Store.mutex only for a short read that lists the IDs of the
// batch's keys. Afterwards it relies on these invariants:
//   - Only a holder of layoutMutex frees or moves a key or a version, or changes the address, valueLength or previousID of a published version.
//   - Of an existing version, the applier changes only the resident block, condition and timelineNext. The scan does
//     not access those. It follows skipID, whose target may be free, only in findSkipTarget.
//   - Of the fields of a key that the applier changes, the scan reads only latestID. Both access it atomically,
//     and the applier stores it after the page and the fields by which the scan passes over a new version.
//   - The applier replaces only the pages of a table that have no allocated record, and appends a page only if there is no such page.
type checkpointScan struct {
	view *View
	// The scan has the versions up to revision that are retained at the compact revision floor.
	revision, floor int64

	// cursor follows the batch, and isDone means that nothing does.
	cursor scanCursor
	isDone bool

	// versions and keyBytes are the batch, of which getNext has returned nextIndex versions.
	versions  []scannedVersion
	keyBytes  []byte
	nextIndex int

	// The other fields are valid during copyBatch. The tables and the arena share their memory with those of the store.
	versionTable table[versionRecord]
	keyTable     table[keyRecord]
	keyArena     arena
	keySeed      maphash.Seed
	keyIDs       []uint32
	// firstVersion is the first one of keyIDs[0] that the scan has not passed, or nil.
	firstVersion *versionRecord
	heads        [chainGroupKeys]chainHead
	frontier     []*versionRecord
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
	keyCount := batchKeysFactor * s.config.BatchKeys
	if c.keyIDs == nil {
		c.keyIDs = make([]uint32, keyCount)
	}
	var err error
	s.mutex.runShortRead(func() { err = c.listKeys() })
	if err == nil {
		c.isDone = c.copyChains(batchVersionsPerKey*keyCount) && len(c.keyIDs) < keyCount
	}
	return err
}

// listKeys fills c.keyIDs to its capacity with the keys from the cursor on. It requires Store.mutex.
func (c *checkpointScan) listKeys() error {
	x := session{Store: c.view.store}
	// The view may be closed later, but layoutMutex excludes a trim until the end of the batch.
	if c.view.isClosed.Load() {
		return ErrViewRevoked
	}
	if x.isClosed {
		return rpctypes.ErrGRPCStopped
	}
	c.keyIDs = c.keyIDs[:x.tree.listKeys(&x.tree.root, c.cursor.key, false, c.keyIDs[:cap(c.keyIDs)])]
	c.keyTable, c.keyArena, c.keySeed = table[keyRecord]{pages: x.keys.pages}, arena{slabs: x.keyBytes.slabs}, x.keySeed
	c.copyVersionTable()
	if len(c.keyIDs) > 0 {
		c.firstVersion = x.getFirstVersion(&c.cursor, c.keyIDs[0], c.revision, c.floor)
	}
	return nil
}

// copyVersionTable includes the pages that the applier can append without a new array. It requires Store.mutex.
func (c *checkpointScan) copyVersionTable() {
	pages := c.view.store.versions.pages
	c.versionTable.pages = pages[:cap(pages)]
}

// loadHeads returns the heads of at most chainGroupKeys keys.
func (c *checkpointScan) loadHeads(keyIDs []uint32) []chainHead {
	prefetchKeyRecords(&c.keyTable, keyIDs)
	heads := c.heads[:len(keyIDs)]
	for i, keyID := range keyIDs {
		record := c.keyTable.get(keyID)
		latestID := recordLink(atomic.LoadUint32((*uint32)(&record.latestID))).getID()
		c.view.store.memory.annotateAtomicLoad()
		if int(latestID/pageRecords) >= len(c.versionTable.pages) {
			c.view.store.mutex.runShortRead(c.copyVersionTable)
		}
		latest := c.versionTable.get(latestID)
		heads[i] = chainHead{c.keyArena.getBytes(record.bytes, record.length), keyID, record.hash, latest, latest}
	}
	if keyIDs[0] == c.keyIDs[0] {
		heads[0].version = c.firstVersion
	}
	c.prefetchChains(heads)
	return heads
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

// copyChains visits at most versionLimit versions of c.keyIDs, advances the cursor, and reports whether it has visited all.
func (c *checkpointScan) copyChains(versionLimit int) (isComplete bool) {
	c.versions, c.keyBytes, c.nextIndex = c.versions[:0], c.keyBytes[:0], 0
	var heads []chainHead
	for i := range c.keyIDs {
		if i%chainGroupKeys == 0 {
			heads = c.loadHeads(c.keyIDs[i:min(i+chainGroupKeys, len(c.keyIDs))])
		}
		head := &heads[i%chainGroupKeys]
		verifyKeyHash(c.keySeed, head.keyID, head.key, head.hash)
		keyStart := uint32(len(c.keyBytes))
		c.keyBytes = append(c.keyBytes, head.key...)
		prefetchedCount := minLongChainVersions
		for version := head.version; version != nil; version = c.getRetainedPrevious(version) {
			prefetchedCount--
			if prefetchedCount == 0 {
				prefetchedCount = max(c.prefetchLongChain(version), minLongChainVersions)
			}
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
		if isLast := i == len(c.keyIDs)-1; isLast || len(c.keyBytes) >= maxBatchKeyBytes {
			c.cursor = scanCursor{key: appendSuccessor(c.cursor.key[:0], head.key)}
			return isLast
		}
	}
	return true
}

// addCopy adds version, whose key is the end of c.keyBytes from keyStart on.
func (c *checkpointScan) addCopy(version *versionRecord, keyStart uint32, isSuperseded bool) {
	c.versions = append(c.versions, scannedVersion{keyStart: keyStart, keyEnd: uint32(len(c.keyBytes)), isSuperseded: isSuperseded})
	record := &c.versions[len(c.versions)-1].record
	record.modRevision, record.sequence, record.previousID, record.valueLength = version.modRevision, version.sequence, version.previousID, version.valueLength
	record.createRevision, record.version, record.lease = version.createRevision, version.version, version.lease
	record.address, record.length, record.digest, record.repeatCount = version.address, version.length, version.digest, version.repeatCount
}
