package mvcc

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
)

// The functions in this file make corrupted content readable by discarding parts of
// it. They are for offline commands, and require a store that is not shared.

// KeyGap is a range of keys that a corrupted checkpoint lacks. Both bounds are
// exclusive, and an empty one is unbounded.
type KeyGap struct{ After, Before []byte }

// CheckpointSalvager fills an empty store with the latest version of each key in
// the intact chunks of a corrupted checkpoint.
type CheckpointSalvager struct {
	store *Store
	// keys.key is empty while the previous entry's key is unknown.
	keys     keyCodec
	revision int64
	lastKey  []byte
	gaps     []KeyGap
	// isInGap is set from a corrupted chunk to the next key that is added.
	isInGap, isDone bool
}

// NewCheckpointSalvager returns a salvager for s, which must be empty.
func (s *Store) NewCheckpointSalvager() *CheckpointSalvager { return &CheckpointSalvager{store: s} }

// SkipChunks records that one or more chunks are corrupted.
func (c *CheckpointSalvager) SkipChunks() {
	if !c.isDone {
		c.isInGap, c.keys = true, keyCodec{}
	}
}

// LoadChunk loads the next intact chunk. It ignores those that hold no versions.
func (c *CheckpointSalvager) LoadChunk(chunk []byte) {
	reader := wire.NewReader(chunk)
	kind, hasLengths := readChunkKind(reader)
	if kind <= chunkStaged && c.lastKey == nil {
		c.isInGap = false // the corruption precedes all versions
	}
	if c.isDone || kind != chunkVersions && kind != chunkLast {
		return
	}
	for reader.Remaining() > 0 {
		c.loadEntry(reader, hasLengths)
	}
	if reader.Err() != nil {
		c.SkipChunks()
	}
	c.isDone = kind == chunkLast
}

func (c *CheckpointSalvager) loadEntry(reader *wire.Reader, hasLengths bool) {
	// The first key after a gap may have had newer versions in it. In a checkpoint of
	// release 0.2.0, a chunk's keys can also share a prefix with the previous chunk's.
	isLatest := len(c.keys.key) > 0 || !c.isInGap
	if lookahead := *reader; len(c.keys.key) == 0 && lookahead.Uvarint() > 0 {
		isLatest, _, _ = false, reader.Uvarint(), reader.Bytes()
	} else {
		isLatest = c.keys.readKey(reader) && isLatest
	}
	record, _ := readCheckpointVersion(reader, hasLengths)
	c.revision = max(c.revision, record.modRevision)
	if !isLatest || reader.Err() != nil || bytes.Compare(c.keys.key, c.lastKey) <= 0 {
		return
	}
	key := bytes.Clone(c.keys.key)
	if c.isInGap {
		c.gaps = append(c.gaps, KeyGap{c.lastKey, key})
	}
	c.lastKey, c.isInGap = key, false
	c.store.addKey(key, &record, true)
}

// Finish makes the store usable, compacted above minRevision and every loaded
// version, and returns the ranges that it lacks.
func (c *CheckpointSalvager) Finish(minRevision int64) []KeyGap {
	if c.isInGap || !c.isDone {
		c.gaps = append(c.gaps, KeyGap{After: c.lastKey})
	}
	revision := max(c.revision, minRevision) + 1
	c.store.finishLoading(revision, revision)
	return c.gaps
}

// AbandonImport makes the content of an unfinished import readable, without history.
// Each key is as it was at some revision from lowest to highest.
func (r *Receiver) AbandonImport() (lowest, highest int64) {
	lowest, highest = r.current.getLowestRevision(), r.highestRevision
	r.transferState = transferState{}
	r.store.finishLoading(highest+1, highest+1)
	return lowest, highest
}

// CorruptedValue is a version whose value is unreadable.
type CorruptedValue struct {
	Key      []byte
	Revision int64
	// IsCurrent means that it was the key's latest version.
	IsCurrent bool
}

// DiscardCorruptedValues reads every retained value, and calls report for each corrupted
// one. It removes the keys whose current value is corrupted, and compacts all history
// that needs a corrupted value. That can add 1 to the revision.
func (s *Store) DiscardCorruptedValues(ctx context.Context, report func(CorruptedValue)) error {
	var cursor scanCursor
	var corruptedKeys [][]byte
	compactRevision := s.CompactRevision()
	var newer item
	for isDone := false; !isDone; {
		var items []item
		x, err := s.beginSession(modeRead)
		if storedBytes := 0; err == nil {
			isDone, err = x.scanVersions(&cursor, x.baseRevision, x.baseCompactRevision, func(_ []byte, version *versionRecord) bool {
				items, storedBytes = append(items, x.copyItem(version, false)), storedBytes+int(version.length)
				return len(items) < s.config.BatchKeys && storedBytes < s.config.StepBytes
			})
		}
		x.end()
		if err != nil {
			return err
		}
		_, batchErr := s.fetcher.makeKeyValues(slices.Clone(items), true)
		for _, it := range items {
			if batchErr != nil {
				_, err = s.fetcher.makeKeyValues([]item{it}, true)
			}
			switch {
			case vfs.IsTransient(err):
				return err
			case err != nil && bytes.Equal(it.key, newer.key):
				// The event of the newer version has this one as its previous value.
				compactRevision = max(compactRevision, newer.record.modRevision+1)
				report(CorruptedValue{it.key, it.record.modRevision, false})
			case err != nil:
				compactRevision, corruptedKeys = max(compactRevision, it.record.modRevision+1), append(corruptedKeys, it.key)
				report(CorruptedValue{it.key, it.record.modRevision, true})
			}
			newer = it
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	for _, key := range corruptedKeys {
		s.removeKey(s.findKey(key))
	}
	s.finishLoading(max(s.Revision(), compactRevision), compactRevision)
	return nil
}

// ListAttachedLeases returns the IDs of the leases that have keys, in ascending order.
func (s *Store) ListAttachedLeases() []int64 { return slices.Sorted(maps.Keys(s.leases.lists)) }
