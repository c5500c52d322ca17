package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/pool"
)

// versionOverheadBytes is the size that Stats charges for a version's metadata.
const versionOverheadBytes = 32

// changeID orders all versions of all keys.
type changeID struct {
	revision int64
	sequence uint32
}

func (c changeID) compare(other changeID) int {
	if c.revision != other.revision {
		return cmp.Compare(c.revision, other.revision)
	}
	return cmp.Compare(c.sequence, other.sequence)
}

// getHash maps consecutive revisions to consecutive buckets, for locality, and
// also the further changes of one revision.
func (c changeID) getHash() uint32 {
	if c.sequence == 0 {
		return uint32(c.revision)
	}
	return uint32(uint64(c.revision)*0x9E3779B97F4A7C15>>32) + c.sequence
}

// versionRecord is one put or delete. It is free if keyID is 0.
type versionRecord struct {
	modRevision    int64
	createRevision int64
	version        int64 // 0 in a tombstone
	lease          int64
	address        uint64
	length         uint32 // of the stored value; 0 if the value is empty
	digest         uint32 // CRC32C of the uncompressed value
	sequence       uint32
	keyID          uint32
	previousID     recordLink // the next older version of the key
	skipID         uint32     // see chain.go
	timelineNext   recordLink
	residentHigh   uint32 // see getResidentBlock
	residentLow    uint8
	valueLength    packedLength // uncompressed; 0 if that is unknown
	condition      valueCondition
	repeatCount    uint8  // see repeated_value.go
	checksum       uint16 // see computeChecksum
}

func (v *versionRecord) isTombstone() bool     { return v.version == 0 }
func (v *versionRecord) isResident() bool      { return v.residentHigh != 0 }
func (v *versionRecord) getChangeID() changeID { return changeID{v.modRevision, v.sequence} }

// getResidentBlock returns the block of the resident value, or the zero block. It takes 40 bits,
// the slab and then the offset in units of slotAlignment, so that a record has 80 bytes.
func (v *versionRecord) getResidentBlock() block {
	packed := uint64(v.residentHigh)<<8 | uint64(v.residentLow)
	return block{slab: uint32(packed / maxSlabSlots), offset: uint32(packed % maxSlabSlots * slotAlignment)}
}

func (v *versionRecord) setResidentBlock(resident block) {
	packed := uint64(resident.slab)*maxSlabSlots + uint64(resident.offset/slotAlignment)
	v.residentHigh, v.residentLow = uint32(packed>>8), uint8(packed)
}

func (v *versionRecord) needsLoad() bool { return v.length > 0 && !v.isResident() }

// isMissing reports whether this member is known to have no intact copy of the value.
func (v *versionRecord) isMissing() bool { return v.condition != conditionIntact && !v.isResident() }

// sharesValue reports whether v is other, or has its value from a put with ignore_value.
func (v *versionRecord) sharesValue(other *versionRecord) bool {
	return v.address == other.address && v.length == other.length && v.digest == other.digest
}

// computeHash covers everything that a client can observe of v.
func (v *versionRecord) computeHash(key []byte) uint64 { return v.extendHash(xxhash.Sum64(key)) }

// extendHash is computeHash, given the xxHash of the key.
func (v *versionRecord) extendHash(hash uint64) uint64 {
	for _, field := range [...]int64{v.modRevision, v.createRevision, v.version, v.lease, int64(v.digest)<<32 | int64(v.sequence)} {
		high, low := bits.Mul64(hash^uint64(field), 0x9E3779B97F4A7C15)
		hash = high ^ low
	}
	return hash
}

// keyRecord heads a chain of at least one version, newest first.
type keyRecord struct {
	bytes    block
	length   uint32
	latestID recordLink
	hash     uint32
	hashNext recordLink
	// leaseOffset is the key's index in the leaseList of its lease, if it has one.
	leaseOffset uint32
	leafID      uint32 // see keyTree
}

// recentValue is a superseded value in the queue for eviction.
type recentValue struct {
	versionID, cost uint32
}

// index is the store's data. Store.mutex guards all of it.
type index struct {
	// memory holds the tables. DefragmentStep moves the blocks of keyBytes and values.
	memory, keyBytes, values       arena
	limit                          *memoryLimit      // Store.memoryLimit
	repeatCounts                   *repeatCountTable // Store.repeatCountTable
	keyEvacuation, valueEvacuation evacuation
	// nextEvictedID is the version at which EvictExcessValues continues.
	nextEvictedID uint32

	keys     table[keyRecord]
	versions table[versionRecord]
	tree     keyTree
	keyIndex hashIndex
	keySeed  maphash.Seed
	// timeline finds a version by changeID. Unlike an ordered structure it takes
	// inserts in any order in constant time, which loading and catch-up need.
	timeline hashIndex
	leases   *leaseIndex // Store.leaseIndex
	// unlinkedIDs are the versions from insertPrevious that await a skip link, by ascending rank.
	unlinkedIDs []uint32

	recentValues pool.ChunkedQueue[recentValue]
	recentBytes  int64
	// maxRecentBytes is negative if values must never be evicted.
	maxRecentBytes int64

	corruptedCounter *atomic.Int64 // Store.corruptedCount
	// listedValues are at most maxListedValues of the unavailable values.
	listedValues []changeID
	// loggedValues has, by address, the values that failed their checksums when their
	// entries were applied. Release 0.2.0 evaluates compares with them.
	loggedValues     map[uint64][]byte
	loggedValueBytes int

	stats          Stats
	prefixCounters keyrange.PrefixMap[*PrefixCounter]
	// liveHash is the sum of computeHash over the live keys.
	liveHash uint64
}

func (x *index) initialize(maxRecentBytes int64, corruptedCounter *atomic.Int64, leases *leaseIndex, limit *memoryLimit, repeatCounts *repeatCountTable) {
	*x = index{keySeed: maphash.MakeSeed(), maxRecentBytes: maxRecentBytes, corruptedCounter: corruptedCounter, loggedValues: map[uint64][]byte{}}
	leases.reset()
	repeatCounts.longCounts.Clear()
	x.leases, x.limit, x.repeatCounts = leases, limit, repeatCounts
	for _, blocks := range [...]*arena{&x.memory, &x.keyBytes, &x.values} {
		blocks.hasSmallSlabs = limit.maxBytes < minBytesForHugeSlabs
	}
	x.tree.keys, x.tree.getKey, x.tree.verifyKey, x.tree.prefetch = &x.keys, x.getKey, x.verifyComparedKey, x.prefetchKeys
	x.keyIndex.getLink = func(id uint32) (uint32, *recordLink) {
		x.verifyKey(id)
		key := x.keys.get(id)
		return key.hash, &key.hashNext
	}
	x.timeline.getLink = func(id uint32) (uint32, *recordLink) {
		version := x.versions.get(id)
		version.verifyChecksum()
		return version.getChangeID().getHash(), &version.timelineNext
	}
}

// getKey returns arena memory, valid while the lock is held.
func (x *index) getKey(keyID uint32) []byte {
	key := x.keys.get(keyID)
	return x.keyBytes.getBytes(key.bytes, key.length)
}

// prefetchKeys loads the bytes and latest versions of keys into the cache. The
// loads are independent, so their misses overlap; those of a scan do not. It
// returns a sum of what it loaded, which keeps the compiler from dropping them.
func (x *index) prefetchKeys(entries []treeEntry, skipsDeletedKeys bool) (sum uint32) {
	keyIDs := make([]uint32, 0, prefetchEntries)
	for _, entry := range entries {
		if entry.liveCount > 0 || !skipsDeletedKeys {
			keyIDs = append(keyIDs, entry.keyID)
			sum += x.keys.get(entry.keyID).length
		}
	}
	for _, keyID := range keyIDs {
		key, version := x.getKey(keyID), x.getLatest(keyID)
		sum += uint32(key[0]) + uint32(key[len(key)-1]) + uint32(version.modRevision) + uint32(version.previousID)
	}
	return sum
}

// findKey returns the ID of key, or 0.
func (x *index) findKey(key []byte) uint32 {
	hash := uint32(maphash.Bytes(x.keySeed, key))
	for id := x.keyIndex.getFirst(hash); id != 0; {
		record := x.keys.get(id)
		if record.hash == hash && bytes.Equal(x.keyBytes.getBytes(record.bytes, record.length), key) {
			return id
		}
		x.verifyMismatch(id, hash)
		id = record.hashNext.getID()
	}
	return 0
}

// findChange returns the version with the given ID, or nil.
func (x *index) findChange(change changeID) *versionRecord {
	for id := x.timeline.getFirst(change.getHash()); id != 0; {
		version := x.versions.get(id)
		version.verifyChecksum()
		if version.getChangeID() == change {
			return version
		}
		id = version.timelineNext.getID()
	}
	return nil
}

func (x *index) getLatest(keyID uint32) *versionRecord {
	return x.versions.get(x.keys.get(keyID).latestID.getID())
}

// findLiveVersion returns nil if keyID is 0 or free, or the key is absent at revision.
func (x *index) findLiveVersion(keyID uint32, revision int64) *versionRecord {
	if keyID == 0 || x.keys.get(keyID).latestID == 0 {
		return nil
	}
	version := x.seekRevision(x.getLatest(keyID), revision)
	if version != nil && version.keyID != keyID {
		panic(fmt.Sprintf("mvcc: a link to a version of the key with ID %d is damaged in memory", keyID))
	}
	if version == nil || version.isTombstone() {
		return nil
	}
	return version
}

func (x *index) getVersionBytes(version *versionRecord) int64 {
	return int64(x.keys.get(version.keyID).length) + int64(version.length) + versionOverheadBytes
}

// addVersion allocates a copy of record, whose keyID and previousID are set.
func (x *index) addVersion(record *versionRecord) (uint32, *versionRecord) {
	id := x.versions.allocate(&x.memory)
	version := x.versions.get(id)
	*version = *record
	version.setResidentBlock(block{})
	version.skipID, version.checksum = 0, version.computeChecksum()
	x.timeline.insert(&x.memory, id)
	x.countCondition(version.condition, 1)
	x.stats.Versions++
	x.stats.RetainedBytes += x.getVersionBytes(version)
	return id, version
}

// addKey adds key, which must be absent, with record as its only version.
func (x *index) addKey(key []byte, record *versionRecord, isLargest bool) *versionRecord {
	keyID := x.keys.allocate(&x.memory)
	head := x.keys.get(keyID)
	*head = keyRecord{bytes: x.keyBytes.store(key), length: uint32(len(key)), hash: uint32(maphash.Bytes(x.keySeed, key))}
	x.keyIndex.insert(&x.memory, keyID)
	record.keyID, record.previousID = keyID, 0
	id, version := x.addVersion(record)
	head.latestID = makeRecordLink(id)
	x.moveLease(keyID, 0, version.lease)
	x.tree.insert(keyID, x.countLive(version, xxhash.Sum64(key), 1), isLargest)
	if version.isTombstone() {
		x.tree.recordTombstone(keyID, version.modRevision)
	}
	return version
}

// pushVersion makes record the latest version of key, whose ID is keyID or 0.
func (x *index) pushVersion(keyID uint32, key []byte, record *versionRecord) *versionRecord {
	if keyID == 0 {
		return x.addKey(key, record, false)
	}
	x.moveLease(keyID, x.getLatest(keyID).lease, record.lease)
	return x.supersedeLatest(keyID, record)
}

// supersedeLatest is pushVersion for an existing key, without the change of its lease's list.
func (x *index) supersedeLatest(keyID uint32, record *versionRecord) *versionRecord {
	head := x.keys.get(keyID)
	supersededID := head.latestID.getID()
	superseded := x.versions.get(supersededID)
	superseded.verifyChecksum()
	record.keyID, record.previousID = keyID, head.latestID
	id, version := x.addVersion(record)
	x.memory.annotateAtomicStore()
	atomic.StoreUint32((*uint32)(&head.latestID), uint32(makeRecordLink(id))) // for checkpointScan
	x.linkLatest(version)
	keyHash := xxhash.Sum64(x.getKey(keyID))
	if delta := x.countLive(superseded, keyHash, -1) + x.countLive(version, keyHash, 1); delta != 0 {
		x.tree.addLiveCount(keyID, delta)
	}
	if version.isTombstone() {
		x.tree.recordTombstone(keyID, version.modRevision)
	}
	if superseded.isResident() {
		x.queueEviction(supersededID, superseded.length)
	}
	return version
}

// insertPrevious adds record to the chain directly below newer.
func (x *index) insertPrevious(newer, record *versionRecord) *versionRecord {
	record.keyID, record.previousID = newer.keyID, newer.previousID
	id, version := x.addVersion(record)
	newer.previousID = makeRecordLink(id)
	x.linkOldest(id, version)
	return version
}

// removePrevious frees the version directly below newer, which must exist.
func (x *index) removePrevious(newer *versionRecord) {
	id := newer.previousID.getID()
	newer.previousID = x.versions.get(id).previousID
	x.freeVersion(id)
}

// removeKey frees a key and all its versions.
func (x *index) removeKey(keyID uint32) {
	head, latest := x.keys.get(keyID), x.getLatest(keyID)
	for latest.previousID != 0 {
		x.removePrevious(latest)
	}
	x.moveLease(keyID, latest.lease, 0)
	x.countLive(latest, xxhash.Sum64(x.getKey(keyID)), -1)
	x.freeVersion(head.latestID.getID())
	x.tree.remove(keyID)
	x.keyIndex.remove(keyID)
	x.keyBytes.free(head.bytes)
	x.keys.free(&x.memory, keyID)
}

func (x *index) freeVersion(id uint32) {
	version := x.versions.get(id)
	x.evictValue(version)
	if version.condition != conditionIntact {
		x.setCondition(version, conditionIntact)
	}
	x.repeatCounts.removeCount(version)
	x.stats.Versions--
	x.stats.RemovedVersionCount++
	x.stats.RetainedBytes -= x.getVersionBytes(version)
	x.timeline.remove(id)
	x.versions.free(&x.memory, id)
}

// countLive adds a latest version to the live keys if sign is 1, and removes it if sign is -1.
// keyHash is the xxHash of its key. It returns sign, or 0 for a tombstone.
func (x *index) countLive(version *versionRecord, keyHash uint64, sign int64) (delta int32) {
	if version.isTombstone() {
		return 0
	}
	x.liveHash += uint64(sign) * version.extendHash(keyHash)
	x.stats.Keys += sign
	x.stats.CurrentBytes += sign * x.getVersionBytes(version)
	x.stats.CurrentIndexBytes += sign * (x.getKeyIndexBytes(version.keyID) + versionIndexBytes)
	x.stats.CurrentValueBytes += sign * getBlockBytes(version.length)
	if !x.prefixCounters.IsEmpty() {
		x.countPrefixBytes(version, sign)
	}
	return int32(sign)
}

// getResidentValue returns the stored value in arena memory, or nil.
func (x *index) getResidentValue(version *versionRecord) []byte {
	if !version.isResident() {
		return nil
	}
	return x.values.getBytes(version.getResidentBlock(), version.length)
}

func (x *index) setResidentValue(version *versionRecord, stored []byte) {
	if len(stored) > 0 {
		version.setResidentBlock(x.values.store(stored))
		version.setValueLength(stored)
		x.stats.ResidentBytes += int64(version.length)
		if x.getExcessBytes() > 0 {
			x.limit.isExceeded.Store(true)
		}
	}
}

func (x *index) evictValue(version *versionRecord) {
	if version.isResident() {
		x.values.free(version.getResidentBlock())
		version.setResidentBlock(block{})
		x.stats.ResidentBytes -= int64(version.length)
	}
}

// minRecentValueCost bounds the length of the eviction queue for small values.
const minRecentValueCost = 256

func (x *index) queueEviction(versionID, length uint32) {
	if x.maxRecentBytes < 0 {
		return
	}
	cost := max(length, minRecentValueCost)
	x.recentValues.Push(recentValue{versionID, cost})
	for x.recentBytes += int64(cost); x.recentBytes > x.maxRecentBytes; {
		x.evictOldestRecentValue()
	}
}

func (x *index) evictOldestRecentValue() {
	oldest := x.recentValues.Get(0)
	x.recentValues.DropFirst(1)
	x.recentBytes -= int64(oldest.cost)
	// The ID may have been trimmed and reused since it was queued.
	if version := x.versions.get(oldest.versionID); version.keyID != 0 && x.keys.get(version.keyID).latestID.getID() != oldest.versionID {
		x.evictValue(version)
	}
}
