package mvcc

import (
	"hash/crc32"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// ChangeSeries is all changes from one revision up to that of a View. It must be closed.
type ChangeSeries struct {
	RevisionOrder
	// StartHash is what Store.Hash was before the first change.
	StartHash uint64
}

// OpenChanges returns the changes after revision, which must not exceed the view's. They may be
// compacted. It fails with ErrGRPCCompacted only if this member has freed one of them.
func (v *View) OpenChanges(revision int64) (*ChangeSeries, error) {
	first, retention := revision+1, &v.store.retention
	view := &View{store: v.store, revision: v.revision, compactRevision: first, epoch: v.epoch, transfer: v.transfer, gaps: v.gaps, changesOpenTime: time.Now()}
	series := &ChangeSeries{StartHash: v.hash, RevisionOrder: RevisionOrder{view: view, compactRevision: first}}
	isRetained := retention.addPin(first)
	retention.setRevocable(view, true)
	var err error
	switch {
	case !isRetained || first < retention.bumpedRevision.Load():
		err = rpctypes.ErrGRPCCompacted
	case !v.transfer.hasChangesFrom(first):
		err = ErrHistoryUnavailable
	default:
		err = series.countChanges()
	}
	if err != nil {
		series.Close()
		return nil, err
	}
	return series, nil
}

// countChanges counts the changes, and removes their effects from StartHash.
func (c *ChangeSeries) countChanges() error {
	view := c.view
	x, err := view.beginSession(modeRead)
	defer x.end()
	for change := (changeID{revision: view.compactRevision}); err == nil && change.revision <= view.revision; err = x.yieldIfDue() {
		version := x.findChange(change)
		if version == nil {
			change = changeID{revision: view.gaps.RoundUp(change.revision + 1)}
			continue
		}
		key := x.getKey(version.keyID)
		if !version.isTombstone() {
			c.StartHash -= version.computeHash(key)
		}
		if previous := x.getPrevious(version); previous != nil && !previous.isTombstone() {
			c.StartHash += previous.computeHash(key)
		}
		c.versionCount++
		change.sequence++
	}
	return err
}

// Close releases the changes.
func (c *ChangeSeries) Close() { c.view.Close() }

// ComputeHash returns what v adds to Store.Hash while it is the latest version of its key.
func (v *Version) ComputeHash() uint64 {
	if v.IsTombstone {
		return 0
	}
	record := versionRecord{
		modRevision: v.ModRevision, createRevision: v.CreateRevision, version: v.Version, lease: v.Lease,
		sequence: v.Sequence, digest: crc32.Checksum(v.Value, castagnoli),
	}
	return record.computeHash(v.Key)
}
