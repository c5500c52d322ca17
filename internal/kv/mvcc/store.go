// Package mvcc is the multi-version key-value store behind etcd's KV and Watch
// services.
//
// The index is in memory: per key a chain of versions, newest first, found by
// hash or through a counted B+ tree, and a timeline that finds a version by
// revision. Values are written once, as part of a log record, and a version
// holds the address of its value. Current values and recently superseded ones
// are also resident in an arena, as far as they fit. A value whose stored copy is corrupted is read from
// a peer's store, until a Relocator has rewritten it.
//
// At compact revision C the store retains every version at or above C and, per
// key, the newest one below C unless it is a tombstone. That one is either the
// key's value at C or the previous value of an event at C. Trimming is
// asynchronous, so no result may depend on whether other versions still exist.
package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	defaultRecentHistoryBytes = 256 << 20
	defaultBatchKeys          = 1024
	defaultStepBytes          = 1 << 20
	noCompaction              = -1
)

// ErrHistoryUnavailable reports a read of retained history that catch-up has
// not backfilled on this member. A peer can serve the read.
var ErrHistoryUnavailable = errors.New("mvcc: history is not backfilled on this member yet")

// ErrImporting reports a read while catch-up replaces the store's content. It
// wraps ErrHistoryUnavailable. A peer can serve the read.
var ErrImporting = fmt.Errorf("%w: a state import is in progress", ErrHistoryUnavailable)

// ValueReader fills destination with the bytes at address. It is called
// concurrently. An error that does not satisfy vfs.IsTransient means corruption,
// once it recurs for a single value at its current address: the store may ask for an
// address that was relocated and recycled in the meantime, or for a span of
// several nearby values.
type ValueReader interface {
	ReadValue(address uint64, destination []byte) error
}

// ValueWriter persists a copy of stored and returns its address, which must be
// readable at once. It must not retain stored.
type ValueWriter func(stored []byte) (address uint64, err error)

// Config configures a Store. Zero sizes select the defaults.
type Config struct {
	// PinsResults keeps the values of a Result from a later compaction. A simulation must
	// not set it, because a timer ends the pin of an abandoned Result.
	PinsResults bool
	// Values reads values that are not resident. If it is nil, every value
	// stays resident and addresses are ignored.
	Values ValueReader
	// OnCorruption, unless nil, is told when the bytes at address are first found
	// corrupted. It is called concurrently, and must not block.
	OnCorruption func(address uint64, cause error)
	// RecentHistoryBytes bounds the superseded values that stay resident.
	RecentHistoryBytes int64
	// MemoryBytes bounds the index and the resident values together. Values beyond it are read
	// on demand, but the index is always in memory. The default is no limit.
	MemoryBytes int64
	// BatchKeys bounds the keys visited per lock acquisition.
	BatchKeys int
	// StepBytes bounds the bytes of one maintenance step or stream chunk.
	StepBytes int
	// ChangeRingBytes bounds the keys and values that await a ChangeQuery with IsTail.
	ChangeRingBytes int
}

// Stats is a Store's size.
type Stats struct {
	Keys          int64 // live keys
	Versions      int64 // retained versions, tombstones included
	CurrentBytes  int64 // keys, stored values and metadata of live keys
	RetainedBytes int64 // the same for all versions that are not trimmed yet
	ResidentBytes int64 // memory held by values
	// AppliedBytes sums the transactions applied since the store was created.
	AppliedBytes int64
	// PutCount, DeleteCount and RemovedVersionCount count from then too.
	PutCount, DeleteCount, RemovedVersionCount int64
	// TrimmedRevision is the compact revision of the last complete trim.
	TrimmedRevision int64
	// IndexBytes is the memory that all keys and versions need, and CurrentIndexBytes that of the live ones.
	IndexBytes, CurrentIndexBytes int64
	// CurrentValueBytes is the memory that the live keys' values need.
	CurrentValueBytes int64
	// UsedMemoryBytes is the memory of the index and the resident values. FreeMemoryBytes is mapped but unused.
	UsedMemoryBytes, FreeMemoryBytes int64
	// BoundaryBytes and BoundaryIndexBytes are the parts of RetainedBytes and IndexBytes
	// that only the events at TrimmedRevision need.
	BoundaryBytes, BoundaryIndexBytes int64
	IsLoadingValues                   bool
	// CorruptedValues counts the versions whose stored value is known to be corrupted,
	// and UnavailableValues those among them that no peer supplied at the last fetch.
	CorruptedValues, UnavailableValues int64
	// RepairedValues counts the corrupted values that a Relocator has rewritten.
	RepairedValues int64
}

// Store is safe for concurrent use. ApplyTxn, DeleteLeaseKeys and Compact must
// be called from one goroutine at a time, and so must the maintenance steps.
type Store struct {
	config           Config
	repeatCountTable repeatCountTable

	// revision, compactRevision and revisionGaps change under mutex and are read without it.
	revision        checkedRevision
	compactRevision checkedRevision
	revisionGaps    atomic.Pointer[RevisionGaps]
	// isTrimming is true during a pass of trimmer. versionCount is Stats.Versions as of the last revision or pass.
	// Both change under mutex, and spare each maintenance step a wait for it.
	isTrimming   atomic.Bool
	versionCount atomic.Int64
	// isApplyWaiting makes scans release mutex early. Without it the applier
	// would wait for one whole batch per write.
	isApplyWaiting atomic.Bool
	fetcher        valueFetcher
	loader         valueLoader
	memoryLimit    memoryLimit
	// corruptedCount is Stats.CorruptedValues. It changes under mutex and is read without it.
	corruptedCount atomic.Int64
	leaseIndex     leaseIndex
	// changeRing is nil until the first ChangeQuery with IsTail.
	changeRing atomic.Pointer[changeRing]
	// markMutex keeps a TrimStep from starting while the tree has marks. It is locked before mutex.
	markMutex sync.Mutex
	// layoutMutex is held, besides mutex, to free or move a key or a version. So checkpointScan can
	// read them under layoutMutex alone. It is locked after markMutex and before mutex.
	layoutMutex sync.Mutex

	mutex storeMutex
	index
	// pendingChanges counts the versions of revision+1. A large transaction
	// releases mutex before it publishes them; reads at revision ignore them.
	pendingChanges uint32
	publishedHash  uint64
	// appliedRevision exceeds revision only while the applier holds mutex. Only the store's writer changes it.
	appliedRevision int64
	// revisionChecksum is the complement of appliedRevision.
	revisionChecksum int64
	existenceLog     existenceLog
	// epoch changes when the content is replaced, which fails ongoing reads.
	epoch    uint64
	isClosed bool
	transfer Receiver
	trimmer  trimmer

	// plan is the applier's reusable buffer.
	plan []operation
	// keptLockWork is positive while the applier holds mutex between two calls,
	// and is the work done under it. Only the applier accesses it.
	keptLockWork int
	// keptValueBytes is the next result of TakeKeptValueBytes.
	keptValueBytes int64
	// lastApplyWork is the work of the applier's latest hold of mutex.
	lastApplyWork int

	retention retention
	// resultBytes and waitingItemBytes are the sums of all resultCopies.
	resultBytes, waitingItemBytes atomic.Int64
}

// New returns an empty store at revision 1.
func New(config Config) *Store {
	config.RecentHistoryBytes = cmp.Or(config.RecentHistoryBytes, defaultRecentHistoryBytes)
	config.BatchKeys = cmp.Or(config.BatchKeys, defaultBatchKeys)
	config.StepBytes = cmp.Or(config.StepBytes, defaultStepBytes)
	if config.Values == nil {
		config.RecentHistoryBytes, config.MemoryBytes = -1, 0
	}
	s := &Store{config: config, memoryLimit: memoryLimit{maxBytes: cmp.Or(config.MemoryBytes, math.MaxInt64)}}
	s.fetcher.store, s.loader.store, s.transfer.store = s, s, s
	s.fetcher.skipped = skippedValues{signal: make(chan struct{}, 1), isQueued: map[changeID]bool{}}
	s.config.ChangeRingBytes = cmp.Or(config.ChangeRingBytes, int(min(defaultChangeRingBytes, s.memoryLimit.maxBytes/ringMemoryDivisor+1)))
	s.initialize(config.RecentHistoryBytes, &s.corruptedCount, &s.leaseIndex, &s.memoryLimit, &s.repeatCountTable)
	s.stats.TrimmedRevision = noCompaction
	s.retention.requested.Store(latestRevision)
	s.publish(1)
	s.compactRevision.Store(noCompaction)
	return s
}

// Close releases the store's memory. Later calls fail with ErrGRPCStopped.
func (s *Store) Close() {
	x, _ := s.beginSession(modeMaintain) // The store may be closed already.
	defer x.end()
	s.isClosed, s.loader.needsReload = true, false
	s.isTrimming.Store(false)
	s.changeRing.Load().invalidate()
	s.memory.release()
	s.keyBytes.release()
	s.values.release()
	s.initialize(s.maxRecentBytes, &s.corruptedCount, &s.leaseIndex, &s.memoryLimit, &s.repeatCountTable)
	s.loader.setPass(nil)
}

// Revision returns the current revision. It does not lock.
func (s *Store) Revision() int64 { return s.revision.Load() }

// GetAppliedRevision is Revision for the goroutine that applies transactions. It includes those that have kept the lock.
func (s *Store) GetAppliedRevision() int64 {
	if s.appliedRevision != ^s.revisionChecksum {
		panic("mvcc: the revision is damaged in memory")
	}
	return s.appliedRevision
}

// CompactRevision returns the revision of the last Compact, or -1. It does not lock.
func (s *Store) CompactRevision() int64 { return s.compactRevision.Load() }

// EstimateVersionCount returns a recent Stats.Versions. It does not lock.
func (s *Store) EstimateVersionCount() int64 { return s.versionCount.Load() }

// Stats returns the store's size in constant time.
func (s *Store) Stats() (stats Stats) {
	s.mutex.runShortRead(func() { stats = s.computeStats() })
	return stats
}

func (s *Store) computeStats() Stats {
	stats := s.stats
	stats.IsLoadingValues, stats.CorruptedValues = s.loader.pass != nil, s.corruptedCount.Load()
	stats.IndexBytes = stats.Versions*versionIndexBytes + int64(s.keyIndex.count)*keyIndexBytes + s.keyBytes.getUsedBytes()
	stats.UsedMemoryBytes = s.getAllocatedIndexBytes() + s.values.getUsedBytes()
	stats.FreeMemoryBytes = s.memory.getFreeBytes() + s.keyBytes.getFreeBytes() + s.values.getFreeBytes()
	return stats
}

// Hash returns a hash of the live keys in constant time. It is the same on all
// members at one revision.
func (s *Store) Hash() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.publishedHash
}

// Compact makes revisions below revision unreadable, in constant time. For a
// skipped revision it compacts at the end of the gap, so the compact revision stays readable.
func (s *Store) Compact(revision int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision <= s.CompactRevision() {
		return rpctypes.ErrGRPCCompacted
	}
	if revision > s.Revision() {
		return rpctypes.ErrGRPCFutureRev
	}
	s.compactRevision.Store(s.RevisionGaps().RoundUp(revision))
	s.transfer.discardCompactedGap()
	return nil
}

// RetainHistory delays the trimming of revisions from fromRevision on, so that
// a ChangeQuery with IncludesCompacted can read them. It replaces the last call
// and has no effect if part of that history is gone.
func (s *Store) RetainHistory(fromRevision int64) { s.retention.requested.Store(fromRevision) }

// publish makes the index's content visible as revision.
func (s *Store) publish(revision int64) {
	s.finishRevision(revision)
	s.versionCount.Store(s.stats.Versions)
	s.publishApplied()
}

// finishRevision is publish for the applier's own reads. publishApplied must precede the release of the lock.
func (s *Store) finishRevision(revision int64) {
	s.changeRing.Load().endRevision(s.pendingChanges)
	s.pendingChanges, s.publishedHash, s.appliedRevision, s.revisionChecksum = 0, s.liveHash, revision, ^revision
}

// publishApplied runs once for a series of transactions, because an atomic store waits for the cache misses of all earlier stores.
func (s *Store) publishApplied() {
	if s.appliedRevision != s.Revision() {
		s.changeRing.Load().publishEntries()
		s.versionCount.Store(s.stats.Versions)
		s.revision.Store(s.GetAppliedRevision())
	}
}
