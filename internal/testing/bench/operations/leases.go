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

	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// longTTL outlasts all probes, so that a lease that the cleanup left disturbs none.
	longTTL   = time.Hour
	expiryTTL = 10 * time.Second
	// grantRoundSize is the number of grants between two checks for a due renewal.
	grantRoundSize = 2048
	// With a sync of 2 ms, etcd ends fewer than 200 leases a second. These bounds
	// keep its probes short.
	maxRevocationDuration   = 10 * time.Second
	maxExpiryDelay          = 10 * time.Second
	maxLeaseCleanupDuration = 3 * time.Second
)

// leaseSet holds t.size leases, which are revoked at the end of the probe.
type leaseSet struct {
	*probe
	// ids holds NoLease for a lease that is not granted or already gone.
	ids []clientv3.LeaseID
	// sentAt and respondedAt enclose the latest renewal of each lease.
	sentAt, respondedAt []time.Time
}

func (t *probe) newLeaseSet() *leaseSet {
	s := &leaseSet{t, make([]clientv3.LeaseID, t.size), make([]time.Time, t.size), make([]time.Time, t.size)}
	t.addFinalizer(func(ctx context.Context) error {
		_, err := s.revokeUntil(ctx, time.Now().Add(maxLeaseCleanupDuration))
		return err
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
		return newWrongResponse("granted TTL=%d s, expected %s", response.TTL, ttl)
	}
	return nil
}

// revokeUntil revokes the remaining leases, but starts no request after deadline.
// It does not count a lease that the server no longer has.
func (s *leaseSet) revokeUntil(ctx context.Context, deadline time.Time) (int, error) {
	var revokedCount atomic.Int64
	err := load.RunParallel(ctx, len(s.ids), concurrentRequestCount, func(ctx context.Context, i int) error {
		if s.ids[i] == clientv3.NoLease || time.Now().After(deadline) {
			return nil
		}
		_, err := retryRejected(ctx, func() (*clientv3.LeaseRevokeResponse, error) { return s.getClient(i).Revoke(ctx, s.ids[i]) })
		s.ids[i] = clientv3.NoLease
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil
		}
		revokedCount.Add(1)
		return err
	})
	return int(revokedCount.Load()), err
}

// grantWithKeys grants the leases and attaches one scratch key to each. If that
// takes a good part of ttl, it renews the earlier leases.
func (s *leaseSet) grantWithKeys(ctx context.Context, ttl time.Duration) error {
	renewedAt := time.Now()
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
	}
	return nil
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
			s.respondedAt[i] = time.Now()
			if response.ID != int64(s.ids[i]) || response.TTL <= 0 {
				return fmt.Errorf("renewal of lease %x returned lease %x with TTL=%d", s.ids[i], response.ID, response.TTL)
			}
		}
		return nil
	})
}

// recordExpiry returns an error if the lease at index has expired before expiryTTL.
func (s *leaseSet) recordExpiry(index int) error {
	if age := time.Since(s.sentAt[index]); age < expiryTTL {
		return newWrongResponse("lease %x expired %s after its renewal, expected at least %s", s.ids[index], age, expiryTTL)
	}
	s.ids[index] = clientv3.NoLease
	return nil
}

func prepareLeaseGrants(_ context.Context, t *probe) (timedFunction, error) {
	leases := t.newLeaseSet()
	return measureParallel(t.size, concurrentRequestCount, func(ctx context.Context, i int) error { return leases.grantLease(ctx, i, longTTL) }), nil
}

func prepareLeaseRenewals(ctx context.Context, t *probe) (timedFunction, error) {
	leases := t.newLeaseSet()
	return measureElapsed(leases.renewAll), leases.grantWithKeys(ctx, longTTL)
}

// prepareLeaseRevocations reduces the probe's size to the revocations that start
// within maxRevocationDuration.
func prepareLeaseRevocations(ctx context.Context, t *probe) (timedFunction, error) {
	leases := t.newLeaseSet()
	return func(ctx context.Context) (duration time.Duration, err error) {
		startTime := time.Now()
		if t.size, err = leases.revokeUntil(ctx, startTime.Add(maxRevocationDuration)); err != nil {
			return 0, err
		}
		duration = time.Since(startTime)
		return duration, t.checkKeyCount(ctx, len(leases.ids)-t.size)
	}, leases.grantWithKeys(ctx, longTTL)
}

// prepareLeaseExpiry aligns the deadlines with one burst of renewals.
func prepareLeaseExpiry(ctx context.Context, t *probe) (timedFunction, error) {
	leases := t.newLeaseSet()
	if err := leases.grantWithKeys(ctx, expiryTTL); err != nil {
		return nil, err
	}
	revision, err := t.getRevision(ctx)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (longestDelay time.Duration, err error) {
		ctx, cancel := context.WithTimeout(ctx, expiryTTL+maxExpiryDelay)
		defer cancel()
		err = t.receiveEvents(ctx, revision, mvccpb.Event_DELETE, func(i int, _ *mvccpb.Event) error {
			longestDelay = max(longestDelay, time.Since(leases.respondedAt[i])-expiryTTL)
			return leases.recordExpiry(i)
		})
		return longestDelay, err
	}, leases.renewAll(ctx)
}
