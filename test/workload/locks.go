package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/history"
)

const (
	lockName        = "lock"
	lockWorkerCount = 3
	// minLockTTL is in seconds. Each lease of a lock has another TTL above it, which identifies its grant.
	minLockTTL = 1_000_000
)

// lockState is what the workers of cycleLock share.
type lockState struct {
	grantCount, holderCount, acquisitionCount atomic.Int64
	// unknownTTLs has the TTL of each grant with an unknown outcome as a key.
	unknownTTLs sync.Map
}

// CountLockAcquisitions returns how often a Lock call has succeeded.
func (w *Workload) CountLockAcquisitions() int64 { return w.locks.acquisitionCount.Load() }

// getLeaseClient avoids clientv3's Grant and Revoke, which repeat a call with an unknown outcome.
func (w *worker) getLeaseClient() pb.LeaseClient {
	return pb.NewLeaseClient(w.client.ActiveConnection())
}

// cycleLock grants a lease, holds the lock with it briefly, and revokes it.
func (w *worker) cycleLock() {
	ctx, cancel := w.newRequestContext()
	defer cancel()
	ttl := minLockTTL + w.workload.locks.grantCount.Add(1)
	granted, err := w.getLeaseClient().LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
	if err != nil {
		if classifyError(rpctypes.Error(err)) == history.OutcomeUnknown {
			w.workload.locks.unknownTTLs.Store(ttl, true)
		}
		return
	}
	defer w.revokeLease(granted.ID)
	// The history permits this put once. It treats the key's deletion as the lease's expiry.
	key := fmt.Sprintf("%s/%x", lockName, granted.ID)
	put := newOperation(history.Request{Kind: history.KindPut, Key: key, Lease: granted.ID})
	put.Call, put.Outcome = w.workload.getTime(), history.OutcomeUnknown
	w.workload.updateRecord(func(h *history.History) { h.Operations = append(h.Operations, put) })
	locks := v3lockpb.NewLockClient(w.client.ActiveConnection())
	if _, err = locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(lockName), Lease: granted.ID}); err == nil {
		w.holdLock(key)
		_, err = locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: []byte(key)})
	}
	if err != nil && classifyError(rpctypes.Error(err)) == history.OutcomeInvalid {
		w.workload.t.Errorf("unexpected error for the lock key %q: %v", key, err)
	}
}

func (w *worker) holdLock(key string) {
	state, t := &w.workload.locks, w.workload.t
	state.acquisitionCount.Add(1)
	defer state.holderCount.Add(-1)
	if count := state.holderCount.Add(1); count > 1 {
		t.Errorf("the lock has %d holders, among them %q", count, key)
	}
	time.Sleep(time.Duration(w.random.Int64N(int64(requestInterval))))
	if read := w.execute(newOperation(newPrefixRange(lockName + "/"))); read.Outcome == history.OutcomeAcknowledged {
		waiters := slices.SortedFunc(slices.Values(read.Results[0].KeyValues), func(a, b history.KeyValue) int { return int(a.CreateRevision - b.CreateRevision) })
		if len(waiters) == 0 || waiters[0].Key != key {
			t.Errorf("the holder's key %q is not the oldest of %+v", key, waiters)
		}
	}
}

// revokeLease requires that the first call finds the lease, which a second application would not.
func (w *worker) revokeLease(id int64) {
	for isFirst := true; w.workload.ctx.Err() == nil; isFirst = false {
		ctx, cancel := w.newRequestContext()
		_, err := w.getLeaseClient().LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
		cancel()
		isNotFound := errors.Is(err, rpctypes.ErrGRPCLeaseNotFound)
		if isNotFound && isFirst {
			w.workload.t.Errorf("the first revocation of lease %x returned %v", id, err)
		}
		if err == nil || isNotFound {
			return
		}
		_ = wait.Sleep(w.workload.ctx, requestInterval) // The loop ends with ctx.
	}
}

// checkLockLeases requires that a separate grant with an unknown outcome explains each remaining lease of a lock.
func (w *Workload) checkLockLeases() error {
	if w.locks.grantCount.Load() == 0 {
		return nil
	}
	list, err := load.Retry(w.ctx, w.shared.Leases)
	if err != nil {
		return err
	}
	isSeen := map[int64]bool{}
	for _, listed := range list.Leases {
		lease, err := load.Retry(w.ctx, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) {
			return w.shared.TimeToLive(ctx, listed.ID)
		})
		if err != nil {
			return err
		}
		ttl := lease.GrantedTTL
		if _, isUnknown := w.locks.unknownTTLs.Load(ttl); ttl > minLockTTL && (!isUnknown || isSeen[ttl]) {
			return fmt.Errorf("%w: no remaining grant explains lease %x with TTL=%d", history.ErrNotExactlyOnce, listed.ID, ttl)
		}
		isSeen[ttl] = true
	}
	return nil
}
