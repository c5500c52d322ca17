package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/lease"
)

// leaseQueryGroupSize bounds the unanswered queries of one ListLeasesByExpiry.
const leaseQueryGroupSize = 4096

// leaseListing is the result of listLeaseIDs that began at startTime.
type leaseListing struct {
	startTime time.Time
	ids       []int64
}

// leaseLister runs one listing at a time, because each queries the leader for every lease. Its holder takes the latest listing out.
type leaseLister chan leaseListing

func newLeaseLister() leaseLister {
	lister := make(leaseLister, 1)
	lister <- leaseListing{}
	return lister
}

// getIDs returns the result of a call of listIDs that began after this call did. Callers share it.
func (l leaseLister) getIDs(ctx context.Context, listIDs func(context.Context) ([]int64, error)) ([]int64, error) {
	requestTime := time.Now()
	select {
	case <-ctx.Done():
		return nil, rpctypes.ErrGRPCTimeout
	case latest := <-l:
		defer func() { l <- latest }()
		if !latest.startTime.After(requestTime) {
			startTime := time.Now()
			ids, err := listIDs(ctx)
			if err != nil {
				return nil, err
			}
			latest = leaseListing{startTime, ids}
		}
		return latest.ids, nil
	}
}

// ListLeasesByExpiry returns the IDs of the leases of Machine, which must exist, in order of the
// remaining time that the leader reports. The caller must not modify them.
func (m *Member) ListLeasesByExpiry(ctx context.Context) ([]int64, error) {
	return m.leaseLister.getIDs(ctx, m.listLeaseIDs)
}

func (m *Member) listLeaseIDs(ctx context.Context) ([]int64, error) {
	n := m.node.Load()
	if n == nil {
		return nil, apierror.ErrRedirect
	}
	leases := n.machine.Leases().List()
	deadlines, startTime := make(map[int64]time.Duration, len(leases)), time.Now()
	for group := range slices.Chunk(leases, leaseQueryGroupSize) {
		responses, results, elapsed := make([]LeaseResponse, len(group)), make(chan error, len(group)), time.Since(startTime)
		for i := range group {
			n.replica.GetLeaseRemaining(group[i].ID, func(response LeaseResponse, err error) {
				responses[i] = response
				results <- err
			})
		}
		for range group {
			select {
			case err := <-results:
				if err != nil {
					return nil, err
				}
			case <-ctx.Done():
				return nil, rpctypes.ErrGRPCTimeout
			}
		}
		for i := range group {
			deadlines[group[i].ID] = elapsed + responses[i].Remaining
		}
	}
	slices.SortFunc(leases, func(a, b lease.Lease) int {
		return cmp.Or(cmp.Compare(deadlines[a.ID], deadlines[b.ID]), cmp.Compare(a.GrantIndex, b.GrantIndex), cmp.Compare(a.ID, b.ID))
	})
	ids := make([]int64, len(leases))
	for i := range leases {
		ids[i] = leases[i].ID
	}
	return ids, nil
}
