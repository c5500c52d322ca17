package watch

import (
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// piecesPerStep divides Config.MaxStepBytes into the size of a piece.
	piecesPerStep = 16
	// pieceOverheadBytes estimates the memory of a cached piece apart from its events and range.
	pieceOverheadBytes = 256
	// pieceGenerationDivisor limits each of the cache's two generations to this fraction of Config.MaxTotalBytes.
	pieceGenerationDivisor = 8
)

// pieceKey names the next events of an unloaded response. Equal watches have equal keys.
type pieceKey struct {
	key, rangeEnd string
	filter        eventFilter
	// revision and sequence are those of the first change to read.
	revision, lastRevision int64
	sequence               uint32
}

// piece is an immutable run of encoded events, which may be empty.
type piece struct {
	data []byte
	next pieceKey
}

// lostEventError means that an event at revision needs a value that no member has.
type lostEventError struct {
	error
	revision int64
}

// pieceCache shares pieces among streams. A sender holds none while it waits for its client.
type pieceCache struct {
	reads             stepSemaphore
	mutex             sync.Mutex
	current, previous map[pieceKey]*piece
	currentBytes      int
}

// makeFirstPieceKey requires the mutex of the response's stream.
func (h *Hub) makeFirstPieceKey(response *queuedResponse) pieceKey {
	keys, filter := h.buckets.getRange(response.watcher.bucket), response.watcher.eventFilter
	filter.nextRevision = 0
	if !filter.startsAtCompaction || filter.startRevision != response.firstRevision {
		filter.startRevision, filter.startsAtCompaction = 0, false
	}
	return pieceKey{key: string(keys.Key), rangeEnd: string(keys.End), filter: filter, revision: response.firstRevision, lastRevision: response.revision}
}

func (c *pieceCache) find(key pieceKey) *piece {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p := c.current[key]; p != nil {
		return p
	}
	return c.previous[key]
}

func (c *pieceCache) add(key pieceKey, p *piece, maxGenerationBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		c.current = map[pieceKey]*piece{}
	}
	c.current[key] = p
	c.currentBytes += pieceOverheadBytes + len(key.key) + len(key.rangeEnd) + cap(p.data)
	if c.currentBytes > maxGenerationBytes {
		c.rotate()
	}
}

// rotate drops the older generation. The caller holds mutex.
func (c *pieceCache) rotate() { c.current, c.previous, c.currentBytes = nil, c.current, 0 }

// getPiece may block on the disk or on a peer.
func (h *Hub) getPiece(key pieceKey) (p *piece, err error) {
	p = h.pieces.find(key)
	if p != nil {
		return p, nil
	}
	h.pieces.reads.run(func() {
		p = h.pieces.find(key)
		if p != nil {
			return
		}
		if p, err = h.readPiece(key); err == nil {
			h.pieces.add(key, p, h.config.MaxTotalBytes/pieceGenerationDivisor)
		}
	})
	return p, err
}

// readPieceEvents returns the unfiltered events of key from the local store, and the key of the next piece.
func (h *Hub) readPieceEvents(storage *stepStorage, key pieceKey) (page historyPage, next pieceKey, err error) {
	var lost lostValues
	next = key
	query := h.buildQuery(storage, nil, key.revision, key.lastRevision)
	keys := keyrange.Range{Key: []byte(key.key), End: []byte(key.rangeEnd)}
	query.Select = func(changedKey []byte) (isSelected, needsPrevious bool) {
		return keys.Contains(changedKey), key.filter.needsPrevious
	}
	query.Ranges, query.Sequence, query.MaxBytes = []keyrange.Range{keys}, &next.sequence, max(query.MaxBytes/piecesPerStep, 1)
	query.OnLostValue, query.WaitsForDisk = lost.add, true
	page, err = h.readChanges(query)
	page.lost, next.revision = lost, page.nextRevision
	return page, next, err
}

func (h *Hub) readPiece(key pieceKey) (*piece, error) {
	storage := stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	page, next, err := h.readPieceEvents(storage, key)
	if h.needsRemoteRead(err) {
		page, next, err = h.fetchPieceEvents(key)
	}
	if err != nil {
		return nil, err
	}
	p := &piece{next: next}
	storage.batch.reset(h, page.events)
	defer storage.batch.reset(h, nil)
	byteCount := 0
	for i, event := range page.events {
		if !key.filter.accepts(event) {
			continue
		}
		if cause := page.lost.findCause(event, &key.filter); cause != nil {
			return nil, lostEventError{cause, event.Kv.ModRevision}
		}
		byteCount += len(storage.batch.getEncoded(h, i, &key.filter).buffer.Data)
	}
	p.data = make([]byte, 0, byteCount)
	for _, e := range storage.batch.encoded {
		if e != nil {
			p.data = append(p.data, e.buffer.Data...)
		}
	}
	return p, nil
}
