package watch

import (
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// chunksPerStep divides Config.MaxStepBytes into the size of a chunk.
	chunksPerStep = 16
	// chunkOverheadBytes estimates the memory of a cached chunk apart from its events and range.
	chunkOverheadBytes = 256
	// chunkGenerationDivisor limits each of the cache's two generations to this fraction of Config.MaxTotalBytes.
	chunkGenerationDivisor = 8
)

// chunkKey names the next events of an unloaded response. Equal watches have equal keys.
type chunkKey struct {
	key, rangeEnd string
	filter        eventFilter
	// revision and sequence are those of the first change to read.
	revision, lastRevision int64
	sequence               uint32
}

// chunk is an immutable run of encoded events, which may be empty.
type chunk struct {
	data []byte
	next chunkKey
}

// lostEventError means that an event at revision needs a value that no member has.
type lostEventError struct {
	error
	revision int64
}

// chunkCache shares chunks among streams. A sender holds none while it waits for its client.
type chunkCache struct {
	reads             stepSemaphore
	mutex             sync.Mutex
	current, previous map[chunkKey]*chunk
	currentBytes      int
}

// makeFirstChunkKey requires the mutex of the response's stream.
func (h *Hub) makeFirstChunkKey(response *queuedResponse) chunkKey {
	keys, filter := h.buckets.getRange(response.watcher.bucket), response.watcher.eventFilter
	filter.nextRevision = 0
	if !filter.startsAtCompaction || filter.startRevision != response.firstRevision {
		filter.startRevision, filter.startsAtCompaction = 0, false
	}
	return chunkKey{key: string(keys.Key), rangeEnd: string(keys.End), filter: filter, revision: response.firstRevision, lastRevision: response.revision}
}

func (c *chunkCache) find(key chunkKey) *chunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p := c.current[key]; p != nil {
		return p
	}
	return c.previous[key]
}

func (c *chunkCache) add(key chunkKey, p *chunk, maxGenerationBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		c.current = map[chunkKey]*chunk{}
	}
	c.current[key] = p
	c.currentBytes += chunkOverheadBytes + len(key.key) + len(key.rangeEnd) + cap(p.data)
	if c.currentBytes > maxGenerationBytes {
		c.rotate()
	}
}

// rotate drops the older generation. The caller holds mutex.
func (c *chunkCache) rotate() { c.current, c.previous, c.currentBytes = nil, c.current, 0 }

// getChunk may block on the disk or on a peer.
func (h *Hub) getChunk(key chunkKey) (p *chunk, err error) {
	p = h.chunks.find(key)
	if p != nil {
		return p, nil
	}
	h.chunks.reads.run(func() {
		p = h.chunks.find(key)
		if p != nil {
			return
		}
		if p, err = h.readChunk(key); err == nil {
			h.chunks.add(key, p, h.config.MaxTotalBytes/chunkGenerationDivisor)
		}
	})
	return p, err
}

// readChunkEvents returns the unfiltered events of key from the local store, and the key of the next chunk.
func (h *Hub) readChunkEvents(storage *stepStorage, key chunkKey) (page historyPage, next chunkKey, err error) {
	var lost lostValues
	next = key
	query := h.buildQuery(storage, nil, key.revision, key.lastRevision)
	keys := keyrange.Range{Key: []byte(key.key), End: []byte(key.rangeEnd)}
	query.Select = func(changedKey []byte) (isSelected, needsPrevious bool) {
		return keys.Contains(changedKey), key.filter.needsPrevious
	}
	query.Ranges, query.Sequence, query.MaxBytes = []keyrange.Range{keys}, &next.sequence, max(query.MaxBytes/chunksPerStep, 1)
	query.OnLostValue, query.WaitsForDisk = lost.add, true
	page, err = h.readChanges(query)
	page.lost, next.revision = lost, page.nextRevision
	return page, next, err
}

func (h *Hub) readChunk(key chunkKey) (*chunk, error) {
	storage := stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	page, next, err := h.readChunkEvents(storage, key)
	if h.needsRemoteRead(err) {
		page, next, err = h.fetchChunkEvents(key)
	}
	if err != nil {
		return nil, err
	}
	p := &chunk{next: next}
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
