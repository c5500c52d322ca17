package snapshot

import (
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// lastWriteTimeout bounds lastWriteCheck.elapsed, because a restart repeats the check.
	lastWriteTimeout = 10 * time.Second
	// maxCountedChunkInterval is the most that one chunk adds to lastWriteCheck.elapsed, so that one outage cannot use up the timeout.
	maxCountedChunkInterval = lastWriteTimeout / 4
)

// lastWriteCheck precedes an import across a recovery that the leader may have forgotten. If that recovery abandoned
// any applied write, it abandoned the last one. Without an answer, the import proceeds to discardAbandonedVersions.
type lastWriteCheck struct {
	// comparison is not nil while the check runs.
	comparison *mvcc.WriteComparison
	// sourceTerm is the term of the chunk that started the check, or 0 before it.
	sourceTerm uint64
	// receivedBytes is bounded by ReceiverConfig.SmallRoundBytes, because a restart repeats the check.
	receivedBytes int64
	// receivedAt is the time of the last chunk, and elapsed is the sum of the counted intervals between chunks.
	receivedAt, elapsed time.Duration
	// sourceID sent the first compared chunk. Another source's chunks show no conflict, because its history can be the abandoned one.
	sourceID          uint64
	hasSeveralSources bool
}

// beginLastWriteCheck reports whether the check must precede the record with header.
func (r *Receiver) beginLastWriteCheck(now time.Duration, header state.TransferHeader) bool {
	if r.lastWrite.sourceTerm != 0 || !r.maySpanUnrecordedRecovery(header, header.GetSourceTerm()) {
		return false
	}
	r.lastWrite = lastWriteCheck{comparison: r.config.Machine.Store().NewWriteComparison(), sourceTerm: header.GetSourceTerm(), receivedAt: now}
	return r.lastWrite.comparison != nil
}

// encodeRequest returns a request that a source from before the recovery refuses.
func (c *lastWriteCheck) encodeRequest() []byte {
	return (&request{importedTerm: c.sourceTerm, chunks: c.comparison.MakeRequest()}).encode()
}

// compareChunk reports whether chunk ends its stream.
func (c *lastWriteCheck) compareChunk(now time.Duration, chunk []byte, maxBytes int64) (isLast bool, err error) {
	result := c.comparison.CompareChunk(chunk)
	if result == mvcc.ComparisonDifferent && c.hasSeveralSources {
		result = mvcc.ComparisonUnknown
	} else if result == mvcc.ComparisonDifferent {
		return true, fmt.Errorf("%w: the source's history after a recovery lacks this member's write at revision %d",
			raft.ErrCommittedConflict, c.comparison.GetRevision())
	}
	c.receivedBytes += int64(len(chunk))
	c.elapsed += min(now-c.receivedAt, maxCountedChunkInterval)
	c.receivedAt = now
	if result == mvcc.ComparisonEqual || result == mvcc.ComparisonUnknown || c.receivedBytes > maxBytes || c.elapsed >= lastWriteTimeout {
		c.comparison = nil
	}
	return c.comparison == nil || result == mvcc.ComparisonNeedsRequest, nil
}

// SetSource names the member that serves the next stream.
func (r *Receiver) SetSource(memberID uint64) {
	if c := &r.lastWrite; c.receivedBytes == 0 {
		c.sourceID = memberID
	} else if memberID != c.sourceID {
		c.hasSeveralSources = true
	}
}
