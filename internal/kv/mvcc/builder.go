package mvcc

import (
	"cmp"
	"fmt"
	"sync"
)

const (
	// buildGroupBytes of keys, values and records pass each stage of a Builder together.
	buildGroupBytes = 4 << 20
	// compressTaskCount divides a group among the processors.
	compressTaskCount = 16
)

// builtVersion is a version in a Builder. value is first the plain value, and then the stored one.
type builtVersion struct {
	record     versionRecord
	key, value []byte
}

// buildGroup is a series of versions. It keeps its buffers when it is emptied.
type buildGroup struct {
	versions []builtVersion
	plain    []byte
	stored   [compressTaskCount][]byte
}

// Builder fills an empty store from versions with given revisions. While the caller adds to one group of them, other
// goroutines compress the previous group, write the values of the one before, and index the one before that.
type Builder struct {
	write                              ValueWriter
	highestRevision                    int64
	added, filled, compressed, written buildGroup
	// stages has the goroutines that own index and all groups but added. stageErr is their first error.
	stages   sync.WaitGroup
	stageErr error
	index    bulkIndex
}

// NewBuilder returns a builder for s, which must be empty and not shared yet.
// It persists values through write, which may be nil if Config.Values is.
// Unless Finish is called or Add fails, Close must precede the end of s and of write.
func (s *Store) NewBuilder(write ValueWriter) *Builder {
	return &Builder{write: write, index: newBulkIndex(s)}
}

// Close waits for the builder's goroutines.
func (b *Builder) Close() { b.stages.Wait() }

// Add adds version, whose slices it does not retain. An error may be that of an earlier version.
// The versions of one key must come in revision order; keys
// may come in any order and interleave. The sequences of a revision at or above
// the compact revision must count from 0 without gaps.
func (b *Builder) Add(version Version) error {
	switch {
	case len(version.Key) == 0 || version.ModRevision < 1 || version.ModRevision > maxRevision:
		return fmt.Errorf("mvcc: invalid key %q or mod revision %d", version.Key, version.ModRevision)
	case !version.IsTombstone && (version.Version < 1 || version.Version > maxRevision || version.CreateRevision < 1 || version.CreateRevision > version.ModRevision):
		return fmt.Errorf("mvcc: key %q at revision %d has invalid version %d or create revision %d",
			version.Key, version.ModRevision, version.Version, version.CreateRevision)
	}
	group := &b.added
	built := builtVersion{record: versionRecord{modRevision: version.ModRevision, sequence: version.Sequence}, key: group.copyPlain(version.Key)}
	if !version.IsTombstone {
		built.record.createRevision, built.record.version, built.record.lease = version.CreateRevision, version.Version, version.Lease
		built.value = group.copyPlain(version.Value)
	}
	group.versions = append(group.versions, built)
	b.highestRevision = max(b.highestRevision, version.ModRevision)
	if len(group.plain)+len(group.versions)*int(versionIndexBytes) < buildGroupBytes {
		return nil
	}
	return b.advanceGroups()
}

func (g *buildGroup) copyPlain(data []byte) []byte {
	g.plain = append(g.plain, data...)
	return g.plain[len(g.plain)-len(data):]
}

// advanceGroups waits for the running stages, and starts the next stage of each group.
func (b *Builder) advanceGroups() error {
	b.stages.Wait()
	if b.stageErr != nil {
		return b.stageErr
	}
	b.added, b.filled, b.compressed, b.written = b.written, b.added, b.filled, b.compressed
	b.added.versions, b.added.plain = b.added.versions[:0], b.added.plain[:0]
	b.stages.Go(b.runStages)
	return nil
}

func (b *Builder) runStages() {
	var writeErr, indexErr error
	runInParallel(compressTaskCount+1, func(index int) {
		if index == 0 {
			writeErr = b.writeValues(b.compressed.versions)
		} else {
			b.filled.compressValues(index - 1)
		}
	}, func() { indexErr = b.index.addVersions(b.written.versions) })
	b.stageErr = cmp.Or(indexErr, writeErr)
}

func (g *buildGroup) compressValues(taskIndex int) {
	versions := g.versions[taskIndex*len(g.versions)/compressTaskCount : (taskIndex+1)*len(g.versions)/compressTaskCount]
	stored := g.stored[taskIndex][:0]
	for i := range versions {
		version, start := &versions[i], len(stored)
		stored, version.record.digest = appendStoredValue(stored, version.value)
		version.value, version.record.length = stored[start:], uint32(len(stored)-start)
		version.record.setValueLength(version.value)
	}
	g.stored[taskIndex] = stored
}

func (b *Builder) writeValues(versions []builtVersion) (err error) {
	for i := 0; i < len(versions) && b.write != nil; i++ {
		version := &versions[i]
		if version.record.length == 0 {
			continue
		}
		if version.record.address, err = b.write(version.value); err != nil {
			return fmt.Errorf("mvcc: write the value of key %q: %w", version.key, err)
		}
	}
	return nil
}

// Finish sets the revisions and makes the store usable. revision may exceed
// every added one; compactRevision is -1 if there was no compaction.
func (b *Builder) Finish(revision, compactRevision int64) error {
	for len(b.added.versions)+len(b.filled.versions)+len(b.compressed.versions)+len(b.written.versions) > 0 {
		if err := b.advanceGroups(); err != nil {
			return err
		}
	}
	b.Close()
	if revision < max(b.highestRevision, compactRevision, 1) || revision > maxRevision || compactRevision < noCompaction {
		return fmt.Errorf("mvcc: revision %d is invalid with compact revision %d and highest mod revision %d",
			revision, compactRevision, b.highestRevision)
	}
	if err := b.index.finish(); err != nil {
		return err
	}
	b.index.finishLoading(revision, compactRevision)
	return nil
}
