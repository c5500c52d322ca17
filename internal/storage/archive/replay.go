package archive

import (
	"bytes"
	"context"
	"fmt"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/backup"
)

// A restore reads the objects of its Plan twice. The replay verifies them, and finds the versions that the state
// retains. The second pass copies those. Neither keeps values, so the memory is about 100 bytes and the key for each key.

// keyRecord is what a replay knows of one key.
type keyRecord struct {
	// hash is mvcc.Version.ComputeHash of the latest version.
	hash uint64
	// oldestHash is that of the latest version below the replay's compact revision, or 0.
	oldestHash uint64
}

// replay is the state of a Plan, without values.
type replay struct {
	plan *Plan
	// Versions below compactRevision are dropped, except the latest put of each key.
	compactRevision int64
	keys            map[string]keyRecord
	// keyHash is the sum of keyRecord.hash.
	keyHash uint64
	// point is the end of the last object.
	point   backup.Point
	capture *state.Capture
	// inexactErr is set if the metadata at plan.Revision is unknown.
	inexactErr error
	// lacksChanges is set if the metadata is known for the first states with plan.Revision, but not for later ones.
	lacksChanges bool
}

// replayPlan reads and verifies all objects of plan.
func replayPlan(ctx context.Context, plan *Plan, compactRevision int64, meter *progressMeter) (*replay, error) {
	r := &replay{plan: plan, compactRevision: compactRevision, keys: map[string]keyRecord{}}
	for index, store := range prefetchObjects(ctx, plan.store, plan.objects) {
		next := plan.objects[index]
		header, err := next.read(ctx, store, meter, r.addVersion)
		if err != nil {
			return nil, err
		}
		if err := r.finishObject(header, index); err != nil {
			return nil, next.wrapReadError(fmt.Errorf("%w: %w", backup.ErrCorrupt, err))
		}
	}
	return r, nil
}

func (r *replay) addVersion(version mvcc.Version) error {
	// An increment may overlap the full backup, or that of another Writer.
	if version.ModRevision <= r.point.Revision {
		return nil
	}
	record, hash := r.keys[string(version.Key)], version.ComputeHash()
	r.keyHash += hash - record.hash
	record.hash = hash
	if version.ModRevision < r.compactRevision {
		record.oldestHash = hash
	}
	if record == (keyRecord{}) {
		delete(r.keys, string(version.Key))
	} else {
		r.keys[string(version.Key)] = record
	}
	return nil
}

// finishObject applies the metadata of the object at index in the plan, and compares the result with the cluster's hashes.
func (r *replay) finishObject(header backup.SegmentHeader, index int) error {
	if index > 0 && (header.End.GapEnd != r.point.GapEnd || header.Start.Index == r.point.Index && header.Start != r.point) {
		return fmt.Errorf("it starts at %+v, expected %+v", header.Start, r.point)
	}
	isPartial := r.plan.isExceededBy(r.plan.objects[index])
	current := header.Capture
	if current == nil {
		current = cloneCapture(r.capture)
	} else if isPartial && r.plan.selectsRevision && r.point.Revision == r.plan.Revision {
		r.lacksChanges = true
	} else if isPartial {
		r.inexactErr = fmt.Errorf("the backup lacks the order of changes to leases and users between revisions %d and %d, "+
			"because it was interrupted then; restore one of those two, or only keys", r.point.Revision, header.End.Revision)
	}
	for _, change := range header.Changes {
		if change.Index <= r.point.Index {
			continue
		}
		current.ApplyChange(change)
		if isPartial && !r.plan.isExceededBy(object{endIndex: change.Index, revision: change.Revision}) {
			r.capture.ApplyChange(change)
		}
	}
	if r.keyHash != header.End.KeyHash || current.ComputeBackupHash() != header.End.MetadataHash {
		return fmt.Errorf("the state at revision %d has the key hash %x and the metadata hash %x, expected the cluster's %x and %x",
			header.End.Revision, r.keyHash, current.ComputeBackupHash(), header.End.KeyHash, header.End.MetadataHash)
	}
	r.point = header.End
	if !isPartial {
		r.capture = current
	}
	return nil
}

func cloneCapture(capture *state.Capture) *state.Capture {
	clone := *capture
	clone.Leases = capture.Leases.Clone()
	return &clone
}

// scanVersions is the second pass. It calls visit for the retained versions of the keys with prefix.
func (r *replay) scanVersions(ctx context.Context, prefix []byte, meter *progressMeter, visit func(mvcc.Version) error) error {
	var passedRevision int64
	for index, store := range prefetchObjects(ctx, r.plan.store, r.plan.objects) {
		next := r.plan.objects[index]
		_, err := next.read(ctx, store, meter, func(version mvcc.Version) error {
			if version.ModRevision <= passedRevision || version.ModRevision > r.plan.Revision || !bytes.HasPrefix(version.Key, prefix) {
				return nil
			}
			if version.ModRevision < r.compactRevision && (version.IsTombstone || version.ComputeHash() != r.keys[string(version.Key)].oldestHash) {
				return nil
			}
			return visit(version)
		})
		if err != nil {
			return err
		}
		passedRevision = next.revision
	}
	return nil
}
