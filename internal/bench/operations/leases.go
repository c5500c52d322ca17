package operations

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv/internal/bench/load"
)

const (
	// longTTL outlasts all trials, so that a lease whose revocation timed out disturbs none.
	longTTL   = time.Hour
	expiryTTL = 10 * time.Second
	// grantRoundSize is the number of grants between two checks for a due renewal.
	grantRoundSize = 512
	// maxGrantDuration bounds a trial on etcd, which grants a few hundred leases a
	// second if a sync takes milliseconds.
	maxGrantDuration = 10 * time.Second
)

// leaseSet holds t.size leases, which are revoked at the end of the trial.
type leaseSet struct {
	*trial
	// ids holds NoLease for a lease that is not granted or already gone.
	ids []clientv3.LeaseID
	// sentAt and answeredAt enclose the latest renewal of each lease.
	sentAt, answeredAt []time.Time
}

func (t *trial) newLeaseSet() *leaseSet {
	s := &leaseSet{t, make([]clientv3.LeaseID, t.size), make([]time.Time, t.size), make([]time.Time, t.size)}
	t.addFinalizer(func(ctx context.Context) error {
		return load.RunParallel(ctx, len(s.ids), concurrentRequestCount, func(ctx context.Context, i int) error {
			if err := s.revokeLease(ctx, i); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return err
			}
			return nil
		})
	})
	return s
}

func (s *leaseSet) grantLease(ctx context.Context, index int, ttl time.Duration) error {
	response, err := s.getClient(index).Grant(ctx, int64(ttl/time.Second))
	if err != nil {
		return err
	}
	s.ids[index] = response.ID
	if time.Duration(response.TTL)*time.Second != ttl {
		return newWrongAnswer("granted TTL=%d s, expected %s", response.TTL, ttl)
	}
	return nil
}

func (s *leaseSet) revokeLease(ctx context.Context, index int) error {
	if s.ids[index] == clientv3.NoLease {
		return nil
	}
	_, err := s.getClient(index).Revoke(ctx, s.ids[index])
	s.ids[index] = clientv3.NoLease
	return err
}

// grantWithKeys grants the leases and attaches one scratch key to each. If that
// takes a good part of ttl, it renews the earlier leases. After maxGrantDuration
// it reduces the trial's size to the leases that it has.
func (s *leaseSet) grantWithKeys(ctx context.Context, ttl time.Duration) error {
	startedAt, renewedAt := time.Now(), time.Now()
	for firstIndex := 0; firstIndex < s.size; firstIndex += grantRoundSize {
		endIndex := min(firstIndex+grantRoundSize, s.size)
		err := load.RunParallel(ctx, endIndex-firstIndex, concurrentRequestCount, func(ctx context.Context, i int) error {
			return s.grantLease(ctx, firstIndex+i, ttl)
		})
		if err == nil {
			err = s.attachKeys(ctx, firstIndex, endIndex)
		}
		if err == nil && time.Since(renewedAt) > ttl/3 {
			renewedAt, err = time.Now(), s.renewFirst(ctx, endIndex)
		}
		if err != nil {
			return err
		}
		if time.Since(startedAt) > maxGrantDuration {
			s.size = endIndex
		}
	}
	return nil
}

// grantAll reduces the trial's size to the grants that started within maxGrantDuration.
func (s *leaseSet) grantAll(ctx context.Context) error {
	startedAt := time.Now()
	var grantCount atomic.Int64
	err := load.RunParallel(ctx, s.size, concurrentRequestCount, func(ctx context.Context, i int) error {
		if time.Since(startedAt) > maxGrantDuration {
			return nil
		}
		grantCount.Add(1)
		return s.grantLease(ctx, i, longTTL)
	})
	s.size = int(grantCount.Load())
	return err
}

func (s *leaseSet) attachKeys(ctx context.Context, firstIndex, endIndex int) error {
	var puts []clientv3.Op
	for i := firstIndex; i < endIndex; i++ {
		puts = append(puts, clientv3.OpPut(s.formatKey(i), "alive", clientv3.WithLease(s.ids[i])))
	}
	batches := slices.Collect(slices.Chunk(puts, maxTxnPuts))
	return load.RunParallel(ctx, len(batches), clientCount, func(ctx context.Context, batch int) error {
		_, err := s.getClient(batch).Txn(ctx).Then(batches[batch]...).Commit()
		return err
	})
}

func (s *leaseSet) renewAll(ctx context.Context) error { return s.renewFirst(ctx, s.size) }

// renewFirst renews the first leaseCount leases, with one renewal in flight per stream.
func (s *leaseSet) renewFirst(ctx context.Context, leaseCount int) error {
	streamCount := min(leaseCount, concurrentRequestCount)
	return load.RunParallel(ctx, streamCount, streamCount, func(ctx context.Context, firstIndex int) error {
		stream, err := pb.NewLeaseClient(s.getClient(firstIndex).ActiveConnection()).LeaseKeepAlive(ctx, load.GetStreamOptions()...)
		if err != nil {
			return err
		}
		for i := firstIndex; i < leaseCount; i += streamCount {
			s.sentAt[i] = time.Now()
			sendErr := stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(s.ids[i])})
			response, err := stream.Recv()
			if err := errors.Join(sendErr, err); err != nil {
				return err
			}
			s.answeredAt[i] = time.Now()
			if response.ID != int64(s.ids[i]) || response.TTL <= 0 {
				return fmt.Errorf("renewal of lease %x returned lease %x with TTL=%d", s.ids[i], response.ID, response.TTL)
			}
		}
		return nil
	})
}

func prepareLeaseGrants(_ context.Context, t *trial) (timedFunction, error) {
	return measureElapsed(t.newLeaseSet().grantAll), nil
}

func prepareLeaseRenewals(ctx context.Context, t *trial) (timedFunction, error) {
	leases := t.newLeaseSet()
	return measureElapsed(leases.renewAll), leases.grantWithKeys(ctx, longTTL)
}

func prepareLeaseRevocations(ctx context.Context, t *trial) (timedFunction, error) {
	leases := t.newLeaseSet()
	err := leases.grantWithKeys(ctx, longTTL)
	return t.measureThenCount(measureParallel(t.size, concurrentRequestCount, leases.revokeLease), 0), err
}

// prepareLeaseExpiry aligns the deadlines with one burst of renewals.
func prepareLeaseExpiry(ctx context.Context, t *trial) (timedFunction, error) {
	leases := t.newLeaseSet()
	if err := leases.grantWithKeys(ctx, expiryTTL); err != nil {
		return nil, err
	}
	revision, err := t.getRevision(ctx)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (longestDelay time.Duration, err error) {
		err = t.receiveEvents(ctx, revision, mvccpb.Event_DELETE, func(i int, _ *mvccpb.Event) error {
			if age := time.Since(leases.sentAt[i]); age < expiryTTL {
				return newWrongAnswer("lease %x expired %s after its renewal, expected at least %s", leases.ids[i], age, expiryTTL)
			}
			leases.ids[i], longestDelay = clientv3.NoLease, max(longestDelay, time.Since(leases.answeredAt[i])-expiryTTL)
			return nil
		})
		return longestDelay, err
	}, leases.renewAll(ctx)
}
