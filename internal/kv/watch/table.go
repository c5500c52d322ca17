package watch

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	chunkRowCount = 512
	// poisonID is in the links of a released row, so that following one panics.
	poisonID = math.MaxUint32
)

// table stores rows in chunks, which the garbage collector does not scan if Row has
// no pointers. Rows never move, and ID 0 means none. Its methods are safe for
// concurrent use; the owner of a row guards its content.
type table[ID ~uint32, Row any] struct {
	chunks atomic.Pointer[[]*[chunkRowCount]Row]

	mutex   sync.Mutex
	lastID  ID
	freeIDs []ID
}

func (t *table[ID, Row]) get(id ID) *Row {
	return &(*t.chunks.Load())[id/chunkRowCount][id%chunkRowCount]
}

// allocate returns a row that may have the content of its previous use.
func (t *table[ID, Row]) allocate() ID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.freeIDs) - 1; last >= 0 {
		id := t.freeIDs[last]
		t.freeIDs = t.freeIDs[:last]
		return id
	}
	t.lastID++
	if t.lastID == 1 {
		t.chunks.Store(&[]*[chunkRowCount]Row{{}})
	} else if t.lastID%chunkRowCount == 0 {
		t.chunks.Store(new(append(*t.chunks.Load(), new([chunkRowCount]Row))))
	}
	return t.lastID
}

func (t *table[ID, Row]) release(id ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freeIDs = append(t.freeIDs, id)
}
