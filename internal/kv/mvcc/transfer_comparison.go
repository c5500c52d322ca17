package mvcc

import (
	"bytes"
	"slices"
)

// comparisonGrowthFactor multiplies the revisions that successive history requests of a WriteComparison cover,
// so that the source sends few versions of a hot key.
const comparisonGrowthFactor = 8

// ComparisonResult is what a source's chunks have shown about a store's last write.
type ComparisonResult uint8

const (
	// ComparisonNeedsChunk asks for the next chunk of the same request.
	ComparisonNeedsChunk ComparisonResult = iota
	// ComparisonNeedsRequest asks for the chunks of a new WriteComparison.MakeRequest.
	ComparisonNeedsRequest
	// ComparisonEqual means that the source has the write.
	ComparisonEqual
	// ComparisonDifferent means that the source retains the write's revision, but not the write.
	ComparisonDifferent
	// ComparisonUnknown means that the source has compacted the write's revision, or sent an unusable chunk.
	ComparisonUnknown
)

// WriteComparison searches a source for a store's last write, with requests that every release serves. It changes no store.
type WriteComparison struct {
	key    []byte
	record versionRecord
	// latestRevision is that of the source's latest version of key, and endRevision ends the requested history. Both are 0 before the first chunk.
	latestRevision, endRevision int64
}

// NewWriteComparison returns nil during an import, or if the store has no change at its revision.
func (s *Store) NewWriteComparison() *WriteComparison {
	x, err := s.beginSession(modeRead)
	defer x.end()
	if err != nil || s.transfer.isImporting {
		return nil
	}
	version := x.findChange(changeID{revision: s.Revision()})
	if version == nil {
		return nil
	}
	// A transaction can change a key twice.
	return &WriteComparison{key: bytes.Clone(x.getKey(version.keyID)), record: *x.getLatest(version.keyID)}
}

// GetRevision returns the revision of the compared write.
func (c *WriteComparison) GetRevision() int64 { return c.record.modRevision }

// MakeRequest asks for the latest version of the write's key, and then for its history from the write's revision on.
func (c *WriteComparison) MakeRequest() ChunkRequest {
	return ChunkRequest{
		IsHistory: c.endRevision != 0, revision: max(c.GetRevision(), c.endRevision), compactRevision: noCompaction, cursor: scanCursor{key: c.key},
		ranges: newRangeMap(maxRevision).assign(c.key, append(slices.Clip(c.key), 0), c.GetRevision()-1),
	}
}

// CompareChunk evaluates the next chunk for the last result of MakeRequest.
func (c *WriteComparison) CompareChunk(chunk []byte) ComparisonResult {
	revision := c.GetRevision()
	header, entries, err := decodeChunk(chunk, 0)
	if err != nil || header.compactRevision >= revision {
		return ComparisonUnknown
	}
	if slices.ContainsFunc(entries, c.isSameWrite) {
		return ComparisonEqual
	}
	if bytes.Equal(header.endCursor.key, c.key) {
		return ComparisonNeedsChunk
	}
	if c.endRevision == 0 && len(entries) > 0 {
		c.latestRevision = entries[0].record.modRevision
	}
	// History omits the version that is the latest at endRevision.
	if max(c.endRevision, revision) >= c.latestRevision {
		return ComparisonDifferent
	}
	c.endRevision = min(revision+comparisonGrowthFactor*max(c.endRevision-revision, 1), c.latestRevision)
	return ComparisonNeedsRequest
}

func (c *WriteComparison) isSameWrite(entry chunkEntry) bool {
	own, other := &c.record, &entry.record
	return own.modRevision == other.modRevision && own.version == other.version &&
		(own.isTombstone() || own.createRevision == other.createRevision && own.lease == other.lease && own.digest == other.digest)
}
