package resume

import (
	"crypto/sha256"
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
//     the user, so a false start affects only watches of the user who sent it.
//   - A record ends at a revision that the member has applied, so a later compaction expires it.
//   - A key has one entry, which changes in place. So memory does not depend on the rate of compactions.
const (
	// RecordBytes estimates the memory of a record and its index.
	RecordBytes = 64
	// chunkLength bounds the entries that are visited under one hold of the mutex.
	chunkLength = 1024
)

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

// entry is free if its interval is zero.
type entry struct {
	key Key
	// epoch is Records.epoch at this member's last change of the entry, or 0 if it was only imported.
	epoch    uint32
	interval Interval
}

func (e *entry) isFree() bool { return e.interval.From == 0 }

type chunk struct {
	entries [chunkLength]entry
	// maxEpoch is the highest epoch that one of entries has had.
	maxEpoch uint32
}

// Records holds the idle records of a member, and those that it has imported. It is safe for concurrent use.
type Records struct {
	processID uint64
	maxCount  int

	mutex sync.Mutex
	// slots has the position of each key in chunks. Keys that are added together get adjacent slots.
	slots     map[Key]uint32
	chunks    []*chunk
	freeSlots []uint32
	// epoch ends when a peer begins to fetch its changes.
	epoch           uint32
	hasEpochChanges bool
	changeCounts    ChangeCounts
}

// ChangeCounts counts the changes of Records.
type ChangeCounts struct{ Own, Imported uint64 }

// NewRecords returns Records that hold at most maxCount keys. processID must differ in each process.
func NewRecords(processID uint64, maxCount int) *Records {
	return &Records{processID: processID, maxCount: maxCount, slots: map[Key]uint32{}, epoch: 1}
}

// GetChangeCounts returns the counts since NewRecords.
func (r *Records) GetChangeCounts() ChangeCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changeCounts
}

func (r *Records) getEntry(slot uint32) *entry {
	return &r.chunks[slot/chunkLength].entries[slot%chunkLength]
}

// Find returns the last revision of the recorded interval of key, if that contains revision.
func (r *Records) Find(key Key, revision int64) (throughRevision int64, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot, isKnown := r.slots[key]
	if !isKnown {
		return 0, false
	}
	interval := r.getEntry(slot).interval
	return interval.Through, interval.From <= revision && revision <= interval.Through
}

// Add records that interval has no change that matches key.
func (r *Records) Add(key Key, interval Interval) { r.addRecord(key, interval, false) }

// addRecord joins adjacent or overlapping intervals. Of two others, it keeps the later one.
func (r *Records) addRecord(key Key, added Interval, isImported bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot, isKnown := r.slots[key]
	if added.From < 1 || added.From > added.Through || !isKnown && len(r.slots) >= r.maxCount {
		return
	}
	if !isKnown {
		slot = r.allocateSlot(key)
	}
	target := r.getEntry(slot)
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
		target.epoch, r.chunks[slot/chunkLength].maxEpoch, r.hasEpochChanges = r.epoch, r.epoch, true
	}
}

func (r *Records) allocateSlot(key Key) (slot uint32) {
	if len(r.freeSlots) == 0 {
		for offset := range chunkLength {
			r.freeSlots = append(r.freeSlots, uint32((len(r.chunks)+1)*chunkLength-1-offset))
		}
		r.chunks = append(r.chunks, new(chunk))
	}
	slot, r.freeSlots = r.freeSlots[len(r.freeSlots)-1], r.freeSlots[:len(r.freeSlots)-1]
	r.slots[key], r.getEntry(slot).key = slot, key
	return slot
}

// visitChunk calls visit for the records of a chunk, if it has had minEpoch. It returns false after the last chunk.
func (r *Records) visitChunk(chunkIndex uint64, minEpoch uint32, visit func(*entry)) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if chunkIndex >= uint64(len(r.chunks)) {
		return false
	}
	if visited := r.chunks[chunkIndex]; visited.maxEpoch >= minEpoch {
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
			r.freeSlots = append(r.freeSlots, r.slots[e.key])
			delete(r.slots, e.key)
			*e = entry{}
		}
	}
	for chunkIndex := uint64(0); r.visitChunk(chunkIndex, 0, dropIfOutdated); {
		chunkIndex++
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.slots) == 0 {
		r.slots, r.chunks, r.freeSlots = map[Key]uint32{}, nil, nil
	}
}
