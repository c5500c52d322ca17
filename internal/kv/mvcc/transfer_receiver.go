package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/wire"
)

// Receiver is the receiving side of catch-up: it owns the progress of an import and of the backfill that follows, which Store.mutex guards.
type Receiver struct {
	store *Store
	transferState
}

// Receiver returns the store's only Receiver.
func (s *Store) Receiver() *Receiver { return &s.transfer }

// ErrImportMismatch reports that imported keys do not hash to the source's
// value, so the state that the import built on was not the cluster's.
var ErrImportMismatch = errors.New("mvcc: imported state differs from the source's")

// entryScratch holds the entries of one chunk.
type entryScratch struct{ entries []chunkEntry }

var entryScratches = sync.Pool{New: func() any { return &entryScratch{} }}

func (s *entryScratch) release() {
	clear(s.entries)
	s.entries = s.entries[:0]
	entryScratches.Put(s)
}

// decodeChunk verifies a whole chunk, whose first byte is at address, so that a
// malformed one changes nothing. The stored values alias chunk. The entries reuse the memory of scratch.
func decodeChunk(chunk []byte, address uint64, scratch *entryScratch) (header transferHeader, entries []chunkEntry, err error) {
	reader := wire.NewReader(chunk)
	header = transferHeader{
		kind: reader.Byte(), revision: reader.Varint(), compactRevision: reader.Varint(),
		startCursor: readCursor(reader), endCursor: readCursor(reader), isLast: reader.Bool(),
	}
	isHistory := header.kind == chunkHistory
	if header.kind < chunkChangedKeys || header.kind > chunkHistory || header.revision < 1 || header.revision > maxRevision ||
		header.compactRevision > maxRevision || !isHistory && header.compactRevision > header.revision ||
		header.isLast != (len(header.endCursor.key) == 0) {
		reader.Fail("invalid chunk header")
	}
	var keys keyCodec
	var buffer byteBuffer
	var rejection ChunkValueError
	for reader.Remaining() > 0 {
		var entry chunkEntry
		if isHistory {
			entry.newer = readChangeID(reader)
		} else if !keys.readKey(reader) || !header.covers(keys.key) {
			reader.Fail("key is repeated or outside the chunk")
		}
		entry.key = buffer.clone(keys.key)
		if reader.Bool() {
			record, repeatCount := readVersion(reader)
			record.address = address + uint64(reader.Offset())
			entry.record, entry.repeatCount, entry.stored = record, repeatCount, reader.Raw(int(record.length))
			rejection.checkValue(&entry.item, reader.Remaining())
			entry.record.setValueLength(entry.stored)
			if record.modRevision > header.revision || isHistory && record.getChangeID().compare(entry.newer) >= 0 {
				reader.Fail("version is out of order")
			}
		}
		scratch.entries = append(scratch.entries, entry)
	}
	if err := reader.Finish(); err != nil {
		return header, nil, fmt.Errorf("mvcc: decode catch-up chunk: %w", err)
	}
	if len(rejection.values) > 0 {
		return header, nil, &rejection
	}
	return header, scratch.entries, nil
}

func (h *transferHeader) covers(key []byte) bool {
	return bytes.Compare(key, h.startCursor.key) >= 0 && (h.isLast || bytes.Compare(key, h.endCursor.key) < 0)
}

// getImportState returns the state of the import in progress or of a new one.
func (r *Receiver) getImportState() transferState {
	t, revision := r.transferState, r.store.Revision()
	if t.isImporting {
		return t
	}
	t.isImporting, t.current, t.highestRevision, t.cursor = true, newRangeMap(revision), revision, scanCursor{}
	// The log has extended every chain that the last backfill completed.
	t.history = slices.Clone(t.history)
	if t.history == nil {
		t.history = newRangeMap(t.cutoverRevision)
	}
	for i := range t.history {
		if t.history[i].revision == t.cutoverRevision {
			t.history[i].revision = revision
		}
	}
	return t
}

// ImportChunk applies a chunk of current state, whose first byte is at address.
// The first one starts an import, which fails all reads until FinishImport. An
// error changes nothing. No transaction may be applied during an import.
// separatesGaps needs a checkpoint format of cluster version 3.
func (r *Receiver) ImportChunk(chunk []byte, address uint64, separatesGaps bool) error {
	scratch := entryScratches.Get().(*entryScratch)
	defer scratch.release()
	header, entries, err := decodeChunk(chunk, address, scratch)
	if err != nil {
		return err
	}
	x, err := r.store.beginSession(modeMaintain)
	defer x.end()
	if err != nil {
		return err
	}
	t := r.getImportState()
	if header.kind == chunkHistory || !header.startCursor.isEqual(t.cursor) ||
		header.revision < t.highestRevision || header.compactRevision < r.store.CompactRevision() {
		return fmt.Errorf("mvcc: chunk of kind %d from key %q at revision %d does not continue the import at key %q, revision %d",
			header.kind, header.startCursor.key, header.revision, t.cursor.key, t.highestRevision)
	}
	if !r.isImporting {
		r.store.epoch++
		r.store.changeRing.Load().invalidate()
		if separatesGaps {
			t.appliedIntervals = r.addAppliedInterval(r.store.Revision())
		}
	}
	t.current = t.current.assign(header.startCursor.key, header.endCursor.key, header.revision)
	t.highestRevision, t.cursor, t.staged = header.revision, header.endCursor, nil
	r.transferState = t
	// Adopting the source's compaction lets trimming free the space of
	// obsolete history while the import still runs.
	r.store.compactRevision.Store(header.compactRevision)
	r.store.retention.markDiscarded(header.compactRevision)
	if header.kind == chunkListedKeys {
		if err := x.removeUnlistedKeys(&header, entries); err != nil {
			return err
		}
	}
	for group := range slices.Chunk(entries, PrefetchGroupTxns) {
		// The keys ascend, and nothing else adds one while the lock is yielded.
		areNew := x.isAboveAllKeys(group[0].key)
		x.prefetchImport(group, areNew)
		for i := range group {
			x.importLatest(&group[i], header.compactRevision, areNew)
			if err := x.yieldIfDue(); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeUnlistedKeys drops keys that the source deleted below its compact
// revision, which makes all their versions obsolete.
func (x *session) removeUnlistedKeys(header *transferHeader, entries []chunkEntry) error {
	var unlisted []uint32
	err := x.scanKeys(makeOpenRange(header.startCursor.key), includeDeletedKeys, func(keyID uint32, key []byte) bool {
		if !header.covers(key) {
			return false
		}
		for len(entries) > 0 && bytes.Compare(entries[0].key, key) < 0 {
			entries = entries[1:]
		}
		if len(entries) == 0 || !bytes.Equal(entries[0].key, key) {
			unlisted = append(unlisted, keyID)
		}
		return true
	})
	for i := 0; i < len(unlisted) && err == nil; i++ {
		x.removeKey(unlisted[i])
		err = x.yieldIfDue()
	}
	return err
}

func (x *session) importLatest(entry *chunkEntry, compactRevision int64, isAboveAllKeys bool) {
	if !entry.hasVersion() {
		return
	}
	if isAboveAllKeys {
		x.repeatCounts.addCount(&entry.record, entry.repeatCount)
		x.setResidentValue(x.addKey(entry.key, &entry.record, true), entry.stored)
		return
	}
	keyID := x.findKey(entry.key)
	if keyID != 0 {
		latest := x.getLatest(keyID)
		if latest.getChangeID().compare(entry.record.getChangeID()) >= 0 {
			return
		}
		x.replacePlaceholder(entry, latest, nil)
	}
	x.repeatCounts.addCount(&entry.record, entry.repeatCount)
	version := x.pushVersion(keyID, entry.key, &entry.record)
	x.setResidentValue(version, entry.stored)
	for version.modRevision < compactRevision && version.previousID != 0 {
		x.removePrevious(version)
	}
}

// StageMetadata stores part at offset in an opaque buffer that checkpoints
// include and the next ImportChunk or FinishImport discards. It returns the
// buffer's content, which must not be modified.
func (r *Receiver) StageMetadata(offset uint64, part []byte) ([]byte, error) {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	t := &r.transferState
	if !t.isImporting || offset != uint64(len(t.staged)) {
		return nil, fmt.Errorf("mvcc: metadata at offset %d, expected %d (importing: %t)", offset, len(t.staged), t.isImporting)
	}
	t.staged = append(t.staged, part...)
	return slices.Clip(t.staged), nil
}

// FinishImport makes the imported state readable. It verifies that every key
// is at revision and that the keys have the source's hash, and then calls
// install, under the store's lock, before any read can see the new state.
func (r *Receiver) FinishImport(revision, compactRevision int64, hash uint64, install func()) error {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	t := &r.transferState
	if !t.isImporting || !t.current.isUniform(revision) || t.highestRevision != revision || compactRevision != r.store.CompactRevision() {
		return fmt.Errorf("mvcc: cutover at revision %d, compact revision %d does not match the imported keys", revision, compactRevision)
	}
	if hash != r.store.liveHash {
		return fmt.Errorf("%w: hash %#x at revision %d, expected %#x", ErrImportMismatch, r.store.liveHash, revision, hash)
	}
	install()
	*t = transferState{history: t.history, cutoverRevision: revision, historyFloor: t.historyFloor, appliedIntervals: t.appliedIntervals}
	r.endCompleteBackfill()
	r.store.publish(revision)
	r.store.existenceLog = existenceLog{floor: revision}
	return nil
}

func (r *Receiver) endCompleteBackfill() {
	r.skipFinishedGaps(r.store.CompactRevision())
	if t := &r.transferState; t.history.getLowestRevision() >= t.cutoverRevision {
		t.history, t.cursor = nil, scanCursor{}
		r.store.trimmer.isRequested = true
	}
}

// BackfillChunk applies a chunk of history, whose first byte is at address,
// concurrently with transactions. An error changes nothing.
func (r *Receiver) BackfillChunk(chunk []byte, address uint64) error {
	scratch := entryScratches.Get().(*entryScratch)
	defer scratch.release()
	header, entries, err := decodeChunk(chunk, address, scratch)
	if err != nil {
		return err
	}
	x, err := r.store.beginSession(modeMaintain)
	defer x.end()
	t := &r.transferState
	// A compaction may have ended the backfill, or the gap of this chunk.
	if err != nil || t.history == nil || header.revision < min(t.getLowestGapEnd(), t.historyFloor) {
		return err
	}
	if header.kind != chunkHistory || t.isImporting || header.revision != t.getLowestGapEnd() || !header.startCursor.isEqual(t.cursor) {
		return fmt.Errorf("mvcc: chunk of kind %d from key %q for revision %d does not continue the backfill at key %q, revision %d",
			header.kind, header.startCursor.key, header.revision, t.cursor.key, t.getLowestGapEnd())
	}
	// The floor rises first, because the loop yields the lock while it removes versions below it.
	t.historyFloor = max(t.historyFloor, header.compactRevision)
	for group := range slices.Chunk(entries, PrefetchGroupTxns) {
		x.prefetchBackfill(group)
		for i := range group {
			if err := x.backfillEntry(&group[i], &header); err != nil {
				return err
			}
		}
	}
	if t.history != nil && header.revision == t.getLowestGapEnd() {
		t.history = t.history.assign(nil, header.endCursor.key, header.revision)
		t.cursor = header.endCursor
		r.endCompleteBackfill()
	}
	return nil
}

// backfillEntry ignores an entry whose newer version is trimmed, because the
// entry is then obsolete too.
func (x *session) backfillEntry(entry *chunkEntry, header *transferHeader) error {
	newer := x.findChange(entry.newer)
	if newer == nil || newer.modRevision > header.revision {
		return nil
	}
	oldestRetained := entry.newer
	if entry.hasVersion() {
		oldestRetained = entry.record.getChangeID()
		if previous := x.getPrevious(newer); previous == nil || previous.getChangeID().compare(oldestRetained) < 0 {
			x.replacePlaceholder(entry, previous, newer)
			x.repeatCounts.addCount(&entry.record, entry.repeatCount)
			if version := x.insertPrevious(newer, &entry.record); x.config.Values == nil {
				x.setResidentValue(version, entry.stored)
			}
		}
		if oldestRetained.revision >= header.compactRevision {
			return x.yieldIfDue()
		}
	}
	for {
		if err := x.yieldIfDue(); err != nil {
			return err
		}
		version := x.findChange(oldestRetained)
		if version == nil || version.previousID == 0 {
			return nil
		}
		x.removePrevious(version)
	}
}
