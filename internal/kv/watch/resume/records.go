package resume

import (
	"crypto/sha256"
	"runtime"
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// clientv3 resumes a watch after its last response, which may be long compacted. Only a response that the
// program receives could advance that revision. So members share idle records instead: each states that no
// change from one revision through another matches a key range and its filters.
//
// Invariants:
//   - A record is a fact about history. It holds for every watch with its Key, resumed or new, and never
//     becomes false. A missing record only ends a watch as compacted.
//   - A relay supplies the start of a record, which the member cannot verify. The Key includes
//     the user, so a false start affects only watches of the user who sent it. The empty name applies
//     to every user, because its watches were created while auth was disabled.
//   - A record ends at a revision that the member has applied, so a later compaction expires it.
//   - A key has one entry, which changes in place. So memory does not depend on the rate of compactions.

// RecordBytes estimates the memory of a record and its index.
const RecordBytes = 40

// GroupLength is the largest number of records for one AddGroup.
const GroupLength = 128

// Key identifies the watches of one user that get the same events.
type Key [12]byte

// ComputeKey returns the start of a SHA-256 digest of its arguments.
func ComputeKey(user string, keys keyrange.Range, skipsPuts, skipsDeletes bool) Key {
	data := wire.AppendString(make([]byte, 0, 256), user)
	data = wire.AppendBytes(wire.AppendBytes(data, keys.Key), keys.End)
	digest := sha256.Sum256(wire.AppendBool(wire.AppendBool(data, skipsPuts), skipsDeletes))
	return Key(digest[:])
}

// Interval is a range of revisions, both inclusive, without a matching change.
type Interval struct{ From, Through int64 }

// Records holds the idle records of a member, and those that it has imported. It is safe for concurrent use.
type Records struct {
	processID uint64
	maxCount  int

	// importMutex keeps the imports from all peers, which follow each compaction, on one processor.
	importMutex sync.Mutex

	mutex sync.RWMutex
	table table
	// epoch ends when a peer begins to fetch its changes.
	epoch           uint32
	hasEpochChanges bool
	changeCounts    ChangeCounts
}

// ChangeCounts counts the changes of Records.
type ChangeCounts struct{ Own, Imported uint64 }

// NewRecords returns Records that hold at most maxCount keys. processID must differ in each process.
func NewRecords(processID uint64, maxCount int) *Records {
	return &Records{processID: processID, maxCount: maxCount, epoch: 1}
}

// GetChangeCounts returns the counts since NewRecords.
func (r *Records) GetChangeCounts() ChangeCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changeCounts
}

// Find returns the last revision of the recorded interval of key, if that contains revision.
func (r *Records) Find(key Key, revision int64) (throughRevision int64, isFound bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	position := r.table.findSlot(key)
	if position == 0 {
		return 0, false
	}
	interval := r.table.getEntry(position).interval
	return interval.Through, interval.From <= revision && revision <= interval.Through
}

// Record states that Interval has no change that matches Key.
type Record struct {
	Key      Key
	Interval Interval
}

// Add records that interval has no change that matches key.
func (r *Records) Add(key Key, interval Interval) { r.AddGroup([]Record{{key, interval}}) }

// AddGroup is Add for at most GroupLength records, whose cache misses overlap.
func (r *Records) AddGroup(group []Record) { r.addRecords(group, false) }

func (r *Records) addRecords(group []Record, isImported bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.prefetchChains(group)
	for _, record := range group {
		r.addRecord(record.Key, record.Interval, isImported)
	}
}

// addRecord joins adjacent or overlapping intervals. Of two others, it keeps the later one. The caller holds mutex.
func (r *Records) addRecord(key Key, added Interval, isImported bool) {
	position := r.table.findSlot(key)
	isKnown := position != 0
	if added.From < 1 || added.From > added.Through || !isKnown && r.table.count >= r.maxCount {
		return
	}
	if !isKnown {
		position = r.table.insertKey(key, r.maxCount)
	}
	target := r.table.getEntry(position)
	known := target.interval
	if added.Through < known.From-1 {
		return
	}
	if isKnown && added.From-1 <= known.Through {
		added = Interval{min(known.From, added.From), max(known.Through, added.Through)}
	}
	target.interval = added
	switch {
	case added == known:
	case isImported:
		r.changeCounts.Imported++
	default:
		r.changeCounts.Own++
		target.epoch, r.table.getChunk(position).maxEpoch, r.hasEpochChanges = r.epoch, r.epoch, true
	}
}

// visitChunk calls visit for the records of a chunk, if it has had minEpoch. It returns false after the last chunk.
func (r *Records) visitChunk(chunkIndex uint64, minEpoch uint32, visit func(*entry)) bool {
	if chunkIndex%chunksPerYield == chunksPerYield-1 {
		runtime.Gosched()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if chunkIndex >= uint64(len(r.table.chunks)) {
		return false
	}
	if visited := r.table.chunks[chunkIndex]; visited.maxEpoch >= minEpoch {
		for index := range visited.entries {
			if e := &visited.entries[index]; !e.isFree() && e.epoch >= minEpoch {
				visit(e)
			}
		}
	}
	return true
}

// DropBelow removes the records after which a watch would need a revision below trimmedRevision.
func (r *Records) DropBelow(trimmedRevision int64) {
	dropIfOutdated := func(e *entry) {
		if e.interval.Through < trimmedRevision-1 {
			r.table.removeKey(e.key)
		}
	}
	for chunkIndex := uint64(0); r.visitChunk(chunkIndex, 0, dropIfOutdated); {
		chunkIndex++
	}
}
