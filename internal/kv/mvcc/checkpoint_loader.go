package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// loadGroupBytes of chunks are decoded together. Their entries take about four times as much memory.
	loadGroupBytes = 1 << 20
	// maxLoadWorkers bounds the goroutines of one load. More would wait for the one that inserts.
	maxLoadWorkers = 8
)

// runInParallel calls runTask for each index below taskCount, and also runOwnTask (unless nil) on the
// calling goroutine. It returns when all have. A single task starts no goroutine.
func runInParallel(taskCount int, runTask func(index int), runOwnTask func()) {
	var takenCount atomic.Int64
	runTasks := func() {
		for index := int(takenCount.Add(1)) - 1; index < taskCount; index = int(takenCount.Add(1)) - 1 {
			runTask(index)
		}
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(taskCount, maxLoadWorkers) - 1 {
		workers.Go(runTasks)
	}
	if runOwnTask != nil {
		runOwnTask()
	}
	runTasks()
}

// checkpointEntry is a decoded entry. Its key is sharedBytes of the previous one, and then a part of the chunk.
type checkpointEntry struct {
	record                 versionRecord
	sharedBytes            uint64
	suffixStart, suffixEnd uint32
	repeatCount            uint32
}

// versionChunk is a chunk of versions. It can be decoded without the others, because its keys stay prefix-compressed.
type versionChunk struct {
	data    []byte
	entries []checkpointEntry
	err     error
}

func (c *versionChunk) decode() {
	reader, entries := wire.NewReader(c.data), c.entries[:0]
	_, hasLengths := readChunkKind(reader)
	for reader.Remaining() > 0 {
		sharedBytes, suffix := reader.Uvarint(), reader.Bytes()
		suffixEnd := reader.Offset()
		record, repeatCount := readCheckpointVersion(reader, hasLengths)
		entries = append(entries, checkpointEntry{record, sharedBytes, uint32(suffixEnd - len(suffix)), uint32(suffixEnd), repeatCount})
	}
	c.entries, c.err = entries, reader.Err()
}

// chunkGroup is a series of chunks. It keeps their buffers when it is emptied.
type chunkGroup struct {
	chunks     []versionChunk
	totalBytes int
}

func (g *chunkGroup) addCopy(data []byte) {
	if len(g.chunks) == cap(g.chunks) {
		g.chunks = append(g.chunks, versionChunk{})
	} else {
		g.chunks = g.chunks[:len(g.chunks)+1]
	}
	added := &g.chunks[len(g.chunks)-1]
	added.data = append(added.data[:0], data...)
	g.totalBytes += len(data)
}

// CheckpointLoader fills an empty store from a checkpoint. Several goroutines decode one group of
// chunks while the caller inserts the previous group, in order. So the IDs of keys and versions
// do not depend on timing. No goroutine outlives a call, and a loader can be abandoned.
type CheckpointLoader struct {
	store                     *Store
	hasHeader, isDone         bool
	revision, compactRevision int64
	// decoded awaits its insertion, and precedes encoded.
	decoded, encoded chunkGroup
	keys             keyCodec
	newer            *versionRecord // the previous entry
}

// NewCheckpointLoader returns a loader for s, which must be empty and not shared yet.
func (s *Store) NewCheckpointLoader() *CheckpointLoader { return &CheckpointLoader{store: s} }

// LoadChunk loads the next chunk, which it does not retain. An error may be that of an earlier chunk.
// The store is usable after the last one. After an error it can only be closed.
func (l *CheckpointLoader) LoadChunk(chunk []byte) (isLast bool, err error) {
	s, reader := l.store, wire.NewReader(chunk)
	kind, _ := readChunkKind(reader)
	switch {
	case l.isDone || kind < chunkHeader || kind > chunkLast || l.hasHeader == (kind == chunkHeader):
		reader.Fail("unexpected chunk kind")
	case kind == chunkHeader:
		l.loadHeader(reader)
	case kind == chunkStaged:
		s.transfer.staged = append(s.transfer.staged, reader.Raw(reader.Remaining())...)
	default:
		l.encoded.addCopy(chunk)
		reader.Raw(reader.Remaining())
	}
	err = reader.Finish()
	if err == nil && (l.encoded.totalBytes >= loadGroupBytes || kind == chunkLast) {
		err = l.advanceGroups()
	}
	if err == nil && kind == chunkLast {
		err = l.finish()
	}
	if err != nil {
		return false, fmt.Errorf("mvcc: load checkpoint: %w", err)
	}
	return l.isDone, nil
}

func (l *CheckpointLoader) loadHeader(reader *wire.Reader) {
	s := l.store
	if reader.Byte() != checkpointFormatVersion {
		reader.Fail("unsupported checkpoint format version")
	}
	l.hasHeader, l.revision, l.compactRevision = true, reader.Varint(), reader.Varint()
	s.transfer.transferState = readTransferState(reader)
	if l.revision < 1 || l.revision > maxRevision || l.compactRevision < noCompaction {
		reader.Fail("invalid revision")
	}
	s.keyIndex.isDeferred, s.timeline.isDeferred = true, true
}

// advanceGroups inserts l.decoded, and replaces it with l.encoded, which it decodes meanwhile.
func (l *CheckpointLoader) advanceGroups() (err error) {
	chunks := l.encoded.chunks
	runInParallel(len(chunks), func(index int) { chunks[index].decode() }, func() { err = l.insertDecoded() })
	l.decoded, l.encoded = l.encoded, chunkGroup{chunks: l.decoded.chunks[:0]}
	return err
}

func (l *CheckpointLoader) insertDecoded() error {
	for _, chunk := range l.decoded.chunks {
		if chunk.err != nil {
			return chunk.err
		}
		for i := range chunk.entries {
			entry := &chunk.entries[i]
			isNewKey, isValidKey := l.keys.setKey(entry.sharedBytes, chunk.data[entry.suffixStart:entry.suffixEnd])
			switch {
			case !isValidKey:
				return fmt.Errorf("%w: %s at offset %d of %d", wire.ErrMalformed, invalidKeyReason, entry.suffixStart, len(chunk.data))
			case isNewKey:
				l.newer = l.store.addKey(l.keys.key, &entry.record, true)
			case entry.record.getChangeID().compare(l.newer.getChangeID()) >= 0:
				return fmt.Errorf("%w: versions are out of order at offset %d of %d", wire.ErrMalformed, entry.suffixEnd, len(chunk.data))
			default:
				l.newer = l.store.insertPrevious(l.newer, &entry.record)
			}
			l.store.repeatCounts.addCount(&entry.record, entry.repeatCount)
		}
	}
	return nil
}

func (l *CheckpointLoader) finish() error {
	if err := l.insertDecoded(); err != nil {
		return err
	}
	s := l.store
	s.keyIndex.linkDeferred(&s.memory)
	s.timeline.linkDeferred(&s.memory)
	s.finishLoading(l.revision, l.compactRevision)
	l.isDone, l.decoded, l.encoded = true, chunkGroup{}, chunkGroup{}
	return nil
}

// finishLoading publishes content that was loaded without its values.
func (s *Store) finishLoading(revision, compactRevision int64) {
	s.publish(revision)
	s.existenceLog = existenceLog{floor: revision}
	s.compactRevision.Store(compactRevision)
	s.retention.markDiscarded(compactRevision)
	if s.config.Values != nil && s.stats.Keys > 0 {
		s.loader.setPass(&loadPass{})
	}
}
