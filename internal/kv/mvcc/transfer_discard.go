package mvcc

import (
	"bytes"
	"errors"
	"slices"
)

// The first round of an import keeps the member's earlier keys until its cursor reaches them.
// If the source has replaced them by keys that sort before them, the disk holds both sets.

// emptyRevision is the revision of a store without keys.
const emptyRevision = 1

// HasUnconfirmedKeys reports whether an import has keys from its cursor on whose latest versions the source may have freed.
func (r *Receiver) HasUnconfirmedKeys() bool {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	t := &r.transferState
	if !t.isImporting {
		return false
	}
	revision := t.current[len(t.current)-1].revision
	return revision > emptyRevision && revision < r.store.CompactRevision()
}

// DiscardUnvisitedKeys removes the keys from the import's cursor on, with their history, so that
// the source sends all that it has of them. No chunk for an earlier request may follow.
func (r *Receiver) DiscardUnvisitedKeys() error {
	x, err := r.store.beginSession(modeMaintain)
	defer x.end()
	t := &r.transferState
	if err != nil {
		return err
	} else if !t.isImporting {
		return errors.New("mvcc: keys can be discarded only during an import")
	}
	t.current, t.history, t.staged = t.current.assign(t.cursor.key, nil, emptyRevision), t.history.assign(t.cursor.key, nil, emptyRevision), nil
	t.appliedIntervals = nil
	if t.isAtFirstKey() {
		t.cutoverRevision = 0
	}
	return x.removeUnlistedKeys(&transferHeader{startCursor: t.cursor, isLast: true}, nil)
}

// GetImportedHash returns the hash that FinishImport would compare with the source's.
func (r *Receiver) GetImportedHash() uint64 {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	return r.store.liveHash
}

func (t *transferState) isAtFirstKey() bool { return bytes.Compare(t.cursor.key, lowestKey) <= 0 }

// IsImportAtFirstKey reports whether DiscardUnvisitedKeys covers every key.
func (r *Receiver) IsImportAtFirstKey() bool {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	return r.isAtFirstKey()
}

// HasOnlyImportedVersions reports whether an import is in progress that began without keys or has discarded all of them,
// and MarkImportForDiscard has not been called since.
func (r *Receiver) HasOnlyImportedVersions() bool {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	t := &r.transferState
	return t.isImporting && t.cutoverRevision == 0 && t.history[t.history.find(lowestKey):].isUniform(emptyRevision)
}

// MarkImportForDiscard makes HasOnlyImportedVersions false until the import in progress discards all keys.
// It records an earlier cutover of an empty store, which every checkpoint format can hold.
func (r *Receiver) MarkImportForDiscard() {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	r.cutoverRevision = max(r.cutoverRevision, emptyRevision)
}

// MayBeMarkedForDiscard is false if MarkImportForDiscard has not been called in the import in progress. An earlier cutover also makes it true.
func (r *Receiver) MayBeMarkedForDiscard() bool {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	return r.cutoverRevision != 0
}

// GetStagedMetadata returns the last result of StageMetadata, or nil if it has been discarded.
func (r *Receiver) GetStagedMetadata() []byte {
	r.store.mutex.RLock()
	defer r.store.mutex.RUnlock()
	return slices.Clip(r.staged)
}

// HasSkippedRevision reports whether the import in progress has a version whose revision gaps skip, or counts the history
// up to such a revision as complete. That revision belongs to another history than the one with gaps.
func (r *Receiver) HasSkippedRevision(gaps RevisionGaps) (isFound bool, err error) {
	x, err := r.store.beginSession(modeInspect)
	defer x.end()
	t := &r.transferState
	if err != nil || !t.isImporting {
		return false, err
	}
	history := t.history[t.history.find(lowestKey):]
	if slices.ContainsFunc(history, func(synced syncedRange) bool { return gaps.IsSkipped(synced.revision) }) ||
		slices.ContainsFunc(t.appliedIntervals, func(interval appliedInterval) bool { return gaps.IsSkipped(interval.lastRevision) }) {
		return true, nil
	}
	// The source has used completeRevision, and therefore every revision that this store had used before.
	completeRevision := history.getLowestRevision()
	if gaps = gaps.ListAbove(completeRevision); len(gaps) == 0 {
		return false, nil
	}
	err = x.scanKeys(makeOpenRange(nil), includeDeletedKeys, func(keyID uint32, _ []byte) bool {
		for version := x.getLatest(keyID); version != nil && version.modRevision > completeRevision && !isFound; version = x.getPrevious(version) {
			isFound = gaps.IsSkipped(version.modRevision)
		}
		return !isFound
	})
	return isFound, err
}
