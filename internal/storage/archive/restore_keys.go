package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// listPageKeys bounds one read of the running cluster, whose values can have 1.5 MiB each. It is halved if a response is too large.
const listPageKeys = 256

// KeyAction is what RestoreKeys does with one key.
type KeyAction string

const (
	// KeyUnchanged already has the value and the lease of the backup.
	KeyUnchanged KeyAction = "unchanged"
	// KeyCreated and KeyUpdated get them.
	KeyCreated KeyAction = "create"
	KeyUpdated KeyAction = "update"
	// KeyDeleted is not in the backup.
	KeyDeleted KeyAction = "delete"
	// KeySkipped had a lease that has ended. It stays as it is, because without the lease it would never expire.
	KeySkipped KeyAction = "skip"
)

// KeyRestoreOptions configures RestoreKeys.
type KeyRestoreOptions struct {
	Client   *clientv3.Client
	Prefix   string
	IsDryRun bool
	// ReportKey is called once for each key, before its change is sent.
	ReportKey      func(action KeyAction, key string)
	ReportProgress ProgressReporter
}

// keyContent is what a restore makes equal. Revisions and versions cannot go back.
type keyContent struct {
	valueDigest [sha256.Size]byte
	lease       int64
}

// currentKey is a key of the running cluster.
type currentKey struct {
	keyContent
	modRevision int64
}

type keyRestore struct {
	KeyRestoreOptions
	// remaining has the cluster's keys that the backup has not had so far.
	remaining map[string]currentKey
	// expected has the keys as the restore leaves them.
	expected map[string]keyContent
	hasLease map[int64]bool
	writer   *keyWriter
}

// RestoreKeys makes the keys with a prefix in a running cluster equal to those of plan, which it verifies first.
// It takes one write for each key, and fails if another client changes those keys meanwhile. It can be repeated.
func RestoreKeys(ctx context.Context, plan *Plan, options KeyRestoreOptions) error {
	replayed, err := plan.replayAroundDamage(func() (*replay, error) {
		return replayPlan(ctx, plan, plan.Revision+1, newProgressMeter(options.ReportProgress, "verifying", plan.objects))
	})
	if err != nil {
		return err
	}
	r := &keyRestore{KeyRestoreOptions: options, expected: map[string]keyContent{}, hasLease: map[int64]bool{0: true}}
	r.writer = newKeyWriter(options.Client, options.IsDryRun)
	err = r.applyReplay(ctx, replayed)
	if changedCount := r.writer.changedCount.Load(); err != nil && changedCount > 0 {
		return fmt.Errorf("%w. The prefix is restored in part, with up to %d keys changed; run the command again with --at-revision %d --timeline %s", err, changedCount, plan.Revision, plan.Timeline)
	}
	return err
}

func (r *keyRestore) applyReplay(ctx context.Context, replayed *replay) (err error) {
	if r.remaining, err = r.listCurrentKeys(ctx, "reading the cluster"); err != nil {
		return err
	}
	// Deletes come first, because the puts may need their share of a limit.
	if _, err := r.writer.writeKeys(ctx, func(write func(keyWrite) error) error { return r.deleteKeys(replayed, write) }); err != nil {
		return err
	}
	if err := r.putKeys(ctx, replayed); err != nil || r.IsDryRun {
		return err
	}
	final, err := r.listCurrentKeys(ctx, "checking the result")
	if err == nil && !maps.EqualFunc(final, r.expected, func(actual currentKey, expected keyContent) bool { return actual.keyContent == expected }) {
		return errConcurrentWrite
	}
	return err
}

func (r *keyRestore) deleteKeys(replayed *replay, write func(keyWrite) error) error {
	keys := slices.Sorted(maps.Keys(r.remaining))
	keys = slices.DeleteFunc(keys, func(key string) bool { return replayed.keys[key].oldestHash != 0 })
	for index, key := range keys {
		r.ReportProgress("deleting", float64(index)/float64(len(keys)))
		r.ReportKey(KeyDeleted, key)
		if err := write(keyWrite{clientv3.OpDelete(key), r.remaining[key].modRevision}); err != nil {
			return err
		}
		delete(r.remaining, key)
	}
	return nil
}

// putKeys repeats the puts that a limit of size has rejected, for as long as others succeed, because those may have shortened values.
func (r *keyRestore) putKeys(ctx context.Context, replayed *replay) error {
	var previous *rejectedWrites
	for {
		meter := newProgressMeter(r.ReportProgress, "restoring", replayed.plan.objects)
		rejected, err := r.writer.writeKeys(ctx, func(write func(keyWrite) error) error {
			return replayed.scanVersions(ctx, []byte(r.Prefix), meter, func(version mvcc.Version) error {
				if previous == nil {
					return r.restoreKey(ctx, version, write)
				} else if modRevision, isRejected := previous.modRevisions[string(version.Key)]; isRejected {
					return write(newKeyPut(version, modRevision))
				}
				return nil
			})
		})
		if err != nil || len(rejected.modRevisions) == 0 {
			return err
		}
		if previous != nil && len(rejected.modRevisions) == len(previous.modRevisions) {
			return fmt.Errorf("%d keys do not fit, so raise the limit: %w", len(rejected.modRevisions), rejected.err)
		}
		previous = rejected
	}
}

var errConcurrentWrite = errors.New("another client or an expiring lease changed keys with the prefix during the restore; stop their writers")

// listCurrentKeys reads the keys with the prefix. Each page has its own revision, because a compaction may come sooner than the last one.
func (r *keyRestore) listCurrentKeys(ctx context.Context, phase string) (map[string]currentKey, error) {
	keys := map[string]currentKey{}
	var totalCount int64
	for start, pageKeys := r.Prefix, int64(listPageKeys); ; {
		response, err := r.writer.sendOperation(ctx, clientv3.OpGet(start, clientv3.WithRange(clientv3.GetPrefixRangeEnd(r.Prefix)), clientv3.WithLimit(pageKeys)))
		if isTooLarge(err) && pageKeys > 1 {
			pageKeys /= 2
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read the keys from %q: %w", start, err)
		}
		page := response.Get()
		totalCount = max(totalCount, page.Count)
		for _, listed := range page.Kvs {
			keys[string(listed.Key)] = currentKey{keyContent{sha256.Sum256(listed.Value), listed.Lease}, listed.ModRevision}
			start = string(listed.Key) + "\x00"
		}
		if !page.More {
			return keys, nil
		}
		r.ReportProgress(phase, float64(len(keys))/float64(totalCount))
	}
}

func (r *keyRestore) restoreKey(ctx context.Context, version mvcc.Version, write func(keyWrite) error) error {
	key, content := string(version.Key), keyContent{sha256.Sum256(version.Value), version.Lease}
	current, exists := r.remaining[key]
	delete(r.remaining, key)
	if exists && current.keyContent == content {
		r.expected[key] = content
		r.ReportKey(KeyUnchanged, key)
		return nil
	}
	hasLease, err := r.checkLease(ctx, version.Lease)
	switch {
	case err != nil:
		return err
	case !hasLease:
		if exists {
			r.expected[key] = current.keyContent
		}
		r.ReportKey(KeySkipped, key)
		return nil
	case exists:
		r.ReportKey(KeyUpdated, key)
	default:
		r.ReportKey(KeyCreated, key)
	}
	r.expected[key] = content
	return write(newKeyPut(version, current.modRevision))
}

// checkLease reports whether the cluster has the lease with id.
func (r *keyRestore) checkLease(ctx context.Context, id int64) (bool, error) {
	if hasLease, isKnown := r.hasLease[id]; isKnown {
		return hasLease, nil
	}
	var response *clientv3.LeaseTimeToLiveResponse
	err := r.writer.retryWhileThrottled(ctx, func(ctx context.Context) (err error) {
		response, err = r.Client.TimeToLive(ctx, clientv3.LeaseID(id))
		return err
	})
	if err != nil {
		return false, fmt.Errorf("look up lease %x: %w", id, err)
	}
	r.hasLease[id] = response.TTL >= 0
	return r.hasLease[id], nil
}
