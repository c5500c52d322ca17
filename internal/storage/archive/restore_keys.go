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

const (
	// A transaction stays within the default limits of a member, unless one key and value exceed maxBatchBytes.
	maxBatchOperations, maxBatchBytes = 100, 512 << 10
	// listPageKeys bounds one read of the running cluster, whose values can have 1.5 MiB each.
	listPageKeys = 256
)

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
	// The pending transaction.
	compares   []clientv3.Cmp
	operations []clientv3.Op
	batchBytes int
	// changedCount is the number of keys in the transactions that were sent and not rejected.
	changedCount int
}

// RestoreKeys makes the keys with a prefix in a running cluster equal to those of plan, which it verifies first.
// It takes several transactions, and fails if another client changes those keys meanwhile. It can be repeated.
func RestoreKeys(ctx context.Context, plan *Plan, options KeyRestoreOptions) error {
	replayed, err := plan.replayAroundDamage(func() (*replay, error) {
		return replayPlan(ctx, plan, plan.Revision+1, newProgressMeter(options.ReportProgress, "verifying", plan.objects))
	})
	if err != nil {
		return err
	}
	r := &keyRestore{KeyRestoreOptions: options, expected: map[string]keyContent{}, hasLease: map[int64]bool{0: true}}
	err = r.applyReplay(ctx, replayed)
	if err != nil && r.changedCount > 0 {
		return fmt.Errorf("%w. The prefix is restored in part, with up to %d keys changed; run the command again with --at-revision %d --timeline %s", err, r.changedCount, plan.Revision, plan.Timeline)
	}
	return err
}

func (r *keyRestore) applyReplay(ctx context.Context, replayed *replay) (err error) {
	if r.remaining, err = r.listCurrentKeys(ctx, "reading the cluster"); err != nil {
		return err
	}
	meter := newProgressMeter(r.ReportProgress, "restoring", replayed.plan.objects)
	if err := replayed.scanVersions(ctx, []byte(r.Prefix), meter, func(version mvcc.Version) error { return r.restoreKey(ctx, version) }); err != nil {
		return err
	}
	for index, key := range slices.Sorted(maps.Keys(r.remaining)) {
		r.ReportProgress("deleting", float64(index)/float64(len(r.remaining)))
		r.ReportKey(KeyDeleted, key)
		if err := r.addOperation(ctx, clientv3.OpDelete(key), r.remaining[key].modRevision); err != nil {
			return err
		}
	}
	if err := r.commitBatch(ctx); err != nil || r.IsDryRun {
		return err
	}
	final, err := r.listCurrentKeys(ctx, "checking the result")
	if err == nil && !maps.EqualFunc(final, r.expected, func(actual currentKey, expected keyContent) bool { return actual.keyContent == expected }) {
		return errConcurrentWrite
	}
	return err
}

var errConcurrentWrite = errors.New("another client or an expiring lease changed keys with the prefix during the restore; stop their writers")

// listCurrentKeys reads the keys with the prefix at one revision.
func (r *keyRestore) listCurrentKeys(ctx context.Context, phase string) (map[string]currentKey, error) {
	keys := map[string]currentKey{}
	var revision, totalCount int64
	for start := r.Prefix; ; {
		callContext, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
		page, err := r.Client.Get(callContext, start, clientv3.WithRange(clientv3.GetPrefixRangeEnd(r.Prefix)), clientv3.WithRev(revision), clientv3.WithLimit(listPageKeys))
		cancel()
		if err != nil {
			return nil, fmt.Errorf("read the keys from %q: %w", start, err)
		}
		if revision == 0 {
			revision, totalCount = page.Header.Revision, page.Count
		}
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

func (r *keyRestore) restoreKey(ctx context.Context, version mvcc.Version) error {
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
	return r.addOperation(ctx, clientv3.OpPut(key, string(version.Value), clientv3.WithLease(clientv3.LeaseID(version.Lease))), current.modRevision)
}

// checkLease reports whether the cluster has the lease with id.
func (r *keyRestore) checkLease(ctx context.Context, id int64) (bool, error) {
	if hasLease, isKnown := r.hasLease[id]; isKnown {
		return hasLease, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	response, err := r.Client.TimeToLive(ctx, clientv3.LeaseID(id))
	if err != nil {
		return false, fmt.Errorf("look up lease %x: %w", id, err)
	}
	r.hasLease[id] = response.TTL >= 0
	return r.hasLease[id], nil
}

// addOperation queues operation, which takes effect only if its key still has modRevision.
func (r *keyRestore) addOperation(ctx context.Context, operation clientv3.Op, modRevision int64) error {
	if r.IsDryRun {
		return nil
	}
	byteCount := 2*len(operation.KeyBytes()) + len(operation.ValueBytes())
	if len(r.operations) == maxBatchOperations || r.batchBytes+byteCount > maxBatchBytes {
		if err := r.commitBatch(ctx); err != nil {
			return err
		}
	}
	r.compares = append(r.compares, clientv3.Compare(clientv3.ModRevision(string(operation.KeyBytes())), "=", modRevision))
	r.operations, r.batchBytes = append(r.operations, operation), r.batchBytes+byteCount
	return nil
}

func (r *keyRestore) commitBatch(ctx context.Context) error {
	if len(r.operations) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	response, err := r.Client.Txn(ctx).If(r.compares...).Then(r.operations...).Commit()
	if err == nil && !response.Succeeded {
		return errConcurrentWrite
	}
	r.changedCount += len(r.operations)
	r.compares, r.operations, r.batchBytes = nil, nil, 0
	return err
}
