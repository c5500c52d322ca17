package mvcc

import (
	"bytes"
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
)

// A catch-up chunk is a kind byte, the varint revision and compact revision that
// it was read at, its start and end cursors, an is-last byte, and entries. A
// cursor is a key as a byte string and a change ID; a change ID is a uvarint
// revision and sequence. Keys and versions are encoded as in a checkpoint, and
// a version is followed by its stored value.
//
// In a chunk of current state an entry is a key, a has-version byte and
// optionally the key's latest version. A listing has every key that the source
// retains, so that the receiver can drop keys whose tombstones are compacted.
// A chunk whose end cursor precedes its start cursor only moves the cursor.
//
// In a chunk of history an entry is the change ID of a version, a has-version
// byte, and either the version directly below it or nothing, which says that no
// older version is retained.
const (
	chunkChangedKeys = iota + 1
	chunkListedKeys
	chunkHistory
)

// maxScannedBatches bounds the keys that one chunk covers, in units of Config.BatchKeys.
const maxScannedBatches = 128

// ChunkRequest describes what a receiving store lacks, and where to continue.
type ChunkRequest struct {
	// IsHistory asks for the older versions up to revision, not for current state.
	IsHistory bool
	// revision and compactRevision are the least that the source must have reached.
	revision, compactRevision int64
	ranges                    rangeMap
	cursor                    scanCursor
}

// MakeImportRequest returns the request that continues or starts an import.
func (r *Receiver) MakeImportRequest() ChunkRequest {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	t := r.getImportState()
	return ChunkRequest{revision: t.highestRevision, compactRevision: r.store.CompactRevision(), ranges: t.current, cursor: t.cursor}
}

// MakeHistoryRequest returns the request that continues a backfill, if one is pending.
func (r *Receiver) MakeHistoryRequest() (request ChunkRequest, isPending bool) {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	t := &r.transferState
	request = ChunkRequest{IsHistory: true, revision: t.getLowestGapEnd(), compactRevision: noCompaction, ranges: t.history, cursor: t.cursor}
	return request, !t.isImporting && t.history != nil
}

// IsAtStart reports whether the request covers the whole key space.
func (r *ChunkRequest) IsAtStart() bool { return len(r.cursor.key) == 0 }

// Append encodes the is-history byte, both varint revisions, the ranges and the cursor.
func (r *ChunkRequest) Append(destination []byte) []byte {
	destination = appendVarints(wire.AppendBool(destination, r.IsHistory), r.revision, r.compactRevision)
	return r.cursor.appendTo(r.ranges.appendTo(destination))
}

// ReadChunkRequest decodes the output of Append.
func ReadChunkRequest(reader *wire.Reader) ChunkRequest {
	request := ChunkRequest{
		IsHistory: reader.Bool(), revision: reader.Varint(), compactRevision: reader.Varint(),
		ranges: readRangeMap(reader), cursor: readCursor(reader),
	}
	if request.ranges == nil {
		reader.Fail("request without ranges")
	}
	return request
}

// ChunkSummary describes a chunk's share of a scan of the key space.
type ChunkSummary struct {
	IsLast bool
	// CoveredKeys and RemainingKeys count live keys in and after the chunk.
	CoveredKeys, RemainingKeys int64
	// ChangedBytes is the size of the chunk's versions, without listed keys.
	ChangedBytes int64
}

type transferHeader struct {
	kind                      byte
	revision, compactRevision int64
	startCursor, endCursor    scanCursor
	isLast                    bool
}

func (h *transferHeader) appendTo(destination []byte) []byte {
	destination = appendVarints(append(destination, h.kind), h.revision, h.compactRevision)
	return wire.AppendBool(h.endCursor.appendTo(h.startCursor.appendTo(destination)), h.isLast)
}

// chunkEntry is a decoded entry. item.record is zero if it has no version.
type chunkEntry struct {
	item
	newer       changeID
	repeatCount uint32
}

func (e *chunkEntry) hasVersion() bool { return e.record.modRevision != 0 }

// TransferChunk is a chunk whose values are not read yet.
type TransferChunk struct {
	// Summary lacks ChangedBytes until AppendEncoded.
	Summary ChunkSummary
	store   *Store
	transferHeader
	// items and newer are the two parts of each entry.
	items []item
	newer []changeID
}

// chunkBuilder collects one chunk from a view.
type chunkBuilder struct {
	*session
	*transferHeader
	chunk                         *TransferChunk
	request                       *ChunkRequest
	remainingBytes, remainingKeys int
}

// AppendTransferChunk is CollectTransferChunk and TransferChunk.AppendEncoded.
func (v *View) AppendTransferChunk(destination []byte, request *ChunkRequest, maxBytes int) ([]byte, ChunkSummary, error) {
	var chunk TransferChunk
	advanced := *request
	err := v.CollectTransferChunk(&chunk, &advanced, maxBytes)
	if err == nil {
		destination, err = chunk.AppendEncoded(destination)
	}
	if err != nil {
		return nil, ChunkSummary{}, err
	}
	*request = advanced
	return destination, chunk.Summary, nil
}

// CollectTransferChunk makes chunk, whose memory it reuses, the next one for request, of about
// maxBytes and at least one version. It advances request past it.
func (v *View) CollectTransferChunk(chunk *TransferChunk, request *ChunkRequest, maxBytes int) error {
	x, err := v.beginSession(modeRead)
	defer x.end()
	firstRevision := max(v.compactRevision, request.ranges.getLowestRevision()+1)
	switch {
	case err != nil:
		return err
	case v.revision < request.revision || v.compactRevision < request.compactRevision:
		return fmt.Errorf("mvcc: source at revision %d, compact revision %d is behind the receiver's %d, %d",
			v.revision, v.compactRevision, request.revision, request.compactRevision)
	case request.IsHistory && !v.transfer.hasChangesBetween(firstRevision, request.revision):
		return ErrHistoryUnavailable
	}
	*chunk = TransferChunk{
		store: v.store, items: chunk.items[:0], newer: chunk.newer[:0],
		transferHeader: transferHeader{revision: v.revision, compactRevision: v.compactRevision, startCursor: request.cursor, isLast: true},
	}
	b := chunkBuilder{
		session: &x, transferHeader: &chunk.transferHeader, chunk: chunk, request: request,
		remainingBytes: max(maxBytes, 1), remainingKeys: maxScannedBatches * x.config.BatchKeys,
	}
	if err := b.collect(); err != nil {
		return err
	}
	// This store's own backfill may have removed versions below a new floor since the view was opened.
	if request.IsHistory && !v.transfer.hasChangesFrom(firstRevision) && !x.transfer.hasChangesBetween(firstRevision, request.revision) {
		return ErrHistoryUnavailable
	}
	summary := ChunkSummary{IsLast: b.isLast}
	if !b.isLast {
		summary.RemainingKeys = x.countLatest(makeOpenRange(b.endCursor.key))
	}
	summary.CoveredKeys = x.countLatest(makeOpenRange(b.startCursor.key)) - summary.RemainingKeys
	chunk.Summary, request.cursor = summary, b.endCursor
	return nil
}

func (b *chunkBuilder) collect() error {
	ranges := b.request.ranges
	rangeIndex := ranges.find(b.startCursor.key)
	addKey := b.addLatest
	switch {
	case b.request.IsHistory:
		b.kind, b.revision, addKey = chunkHistory, b.request.revision, b.addHistory
		if b.compactRevision > b.revision {
			return nil
		}
	case ranges[rangeIndex:].getLowestRevision() < b.compactRevision:
		b.kind = chunkListedKeys
	default:
		b.kind = chunkChangedKeys
	}
	return b.scanKeys(makeOpenRange(b.startCursor.key), includeDeletedKeys, func(keyID uint32, key []byte) bool {
		b.remainingKeys--
		if b.remainingKeys < 0 || b.remainingBytes <= 0 {
			b.endCursor, b.isLast = scanCursor{key: bytes.Clone(key)}, false
			return false
		}
		for rangeIndex+1 < len(ranges) && bytes.Compare(key, ranges[rangeIndex+1].start) >= 0 {
			rangeIndex++
		}
		addKey(keyID, key, ranges[rangeIndex].revision)
		return b.endCursor.newer == changeID{}
	})
}

func (b *chunkBuilder) addEntry(entry item, newer changeID) {
	b.chunk.items, b.chunk.newer = append(b.chunk.items, entry), append(b.chunk.newer, newer)
	b.remainingBytes -= len(entry.key) + int(entry.record.length) + versionOverheadBytes
}

// addLatest adds a key whose receiver is current up to syncedRevision.
func (b *chunkBuilder) addLatest(keyID uint32, key []byte, syncedRevision int64) {
	switch version := b.seekRevision(b.getLatest(keyID), b.revision); {
	case version == nil || version.isTombstone() && version.modRevision < b.compactRevision:
	case version.modRevision > syncedRevision:
		b.addEntry(b.copyItem(version, false), changeID{})
	case b.kind == chunkListedKeys:
		b.addEntry(item{key: b.buffer.clone(key)}, changeID{})
	}
}

// addHistory adds the retained versions of a key above syncedRevision, except
// for its latest at the cutover, which the receiver has.
func (b *chunkBuilder) addHistory(keyID uint32, key []byte, syncedRevision int64) {
	var newer *versionRecord
	if b.startCursor.newer != (changeID{}) && bytes.Equal(key, b.startCursor.key) {
		newer = b.findChange(b.startCursor.newer)
	} else {
		newer = b.seekRevision(b.getLatest(keyID), b.revision)
	}
	for newer != nil && newer.modRevision > syncedRevision && newer.modRevision >= b.compactRevision {
		if b.remainingBytes <= 0 {
			b.endCursor, b.isLast = scanCursor{key: bytes.Clone(key), newer: newer.getChangeID()}, false
			return
		}
		version := b.getPrevious(newer)
		if version == nil || version.isTombstone() && version.modRevision < b.compactRevision {
			// The receiver may hold an old value from before a compacted delete.
			if syncedRevision < b.compactRevision {
				b.addEntry(item{}, newer.getChangeID())
			}
			return
		}
		if version.modRevision > syncedRevision {
			b.addEntry(b.copyItem(version, false), newer.getChangeID())
		}
		newer = version
	}
}

// AppendEncoded reads the values and appends the chunk. Call it once, on any goroutine, while the view is open.
func (c *TransferChunk) AppendEncoded(destination []byte) ([]byte, error) {
	scratch, buffer := c.store.getStepBuffer()
	defer scratch.Release()
	defer clear(c.items)
	if err := c.store.fetcher.fetchTransferValues(c.items, &buffer); err != nil {
		return nil, err
	}
	destination = c.appendTo(destination)
	var keys keyCodec
	for i := range c.items {
		it, start := &c.items[i], len(destination)
		if c.kind == chunkHistory {
			destination = appendChangeID(destination, c.newer[i])
		} else {
			destination = keys.appendKey(destination, it.key)
		}
		hasVersion := it.record.modRevision != 0
		destination = wire.AppendBool(destination, hasVersion)
		if hasVersion {
			destination = append(appendVersion(destination, &it.record, &c.store.repeatCountTable), it.stored...)
			c.Summary.ChangedBytes += int64(len(destination) - start)
		}
	}
	return destination, nil
}
